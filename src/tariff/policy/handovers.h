#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "tariff/wire/state.pb.h"

// A host's name belongs to one cell at a time, whatever mix of versions is in force. Its two matchers can
// then vouch for its version, know what it has spent, and grant its number.
namespace tariff {

// Sets the handovers and former homes of `after`, whose policy has replaced that of `before`.
void HandOver(const wire::State& before, wire::State& after);

// Whether it waits only for the cell that lists the hosts.
bool IsGivenUp(const wire::Plan::Handover& handover);

// Notes which handovers are given up, removes those that both of their cells are ready for, and returns how
// many it changed. `settled` gives the version up to which a cell has let its former hosts go, and `runs`
// whether it is heard.
int EndHandovers(const wire::Policy& policy, absl::FunctionRef<uint64_t(const std::string& cell)> settled,
                 absl::FunctionRef<bool(const std::string& cell)> runs, wire::Plan& plan);

// A restore forgets the handovers after its backup. So it lists all cells as unaware, until they have given
// up what it took from them. This returns the rest of that list, if it has shrunk. `parted` is as `settled`
// above.
std::optional<google::protobuf::RepeatedPtrField<std::string>> StillUnaware(
    const wire::State& state, absl::FunctionRef<uint64_t(const std::string& cell)> parted);

// Makes that the list of `state`, which then keeps only those cells' strays.
void SetUnaware(google::protobuf::RepeatedPtrField<std::string> cells, wire::State& state);

// Sets the strays of `state`, which follows a restore, by a version that this has lost.
void RecallStrays(const wire::State& lost, wire::State& state);

bool Includes(const wire::Plan::Handover& handover, std::string_view region, std::string_view hardware,
              uint32_t number);
// What keeps the cell that lists this host from having it, or null.
const wire::Plan::Handover* HandoverOf(const wire::Plan& plan, std::string_view region,
                                       std::string_view hardware, uint32_t number);
// If a version that does not list this host in `cell` may yet be restored, or may have been lost: where that
// has it. Null otherwise.
const wire::Plan::Handover* OtherHomeOf(const wire::State& state, std::string_view cell,
                                        std::string_view region, std::string_view hardware, uint32_t number);

}  // namespace tariff
