#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "policy/sample_policy.h"
#include "tariff/admin/change.h"
#include "tariff/admin/history.h"
#include "tariff/admin/response.h"

namespace tariff {

inline wire::ChangeRequest ParseRequest(const std::string& text) {
  wire::ChangeRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request)) << text;
  return request;
}

// A newest version and a history, which take changes as a coordinator's store does.
struct PaperStore {
  PaperStore() {
    EnterInHistory(state, "c0", "the first policy");
    Record();
  }

  absl::StatusOr<wire::ChangeResult> Submit(wire::ChangeRequest request, const std::string& author = "ada") {
    *request.mutable_time() = Clock();
    const absl::StatusOr<Proposal> proposal = Propose(*Snapshot::Make(state).value(), request, author);
    if (!proposal.ok()) return proposal.status();
    if (const std::optional<wire::Policy>& policy = proposal->policy) {
      state = WithPolicy(state, *policy);
      *state.mutable_change() = proposal->change;
      if (state.change().version() == state.version()) Record();
    }
    return proposal->result;
  }
  uint64_t Plan() {
    state.set_version(state.version() + 1);
    return state.version();
  }
  // The newest state is stored again over a history that has only its first `kept` entries.
  void Refill(size_t kept) {
    entries.resize(kept);
    state = RestoredState(state, Version{state.version() + 1000});
    EnterInHistory(state, "c0", "refilled");
    Record();
  }
  void Record() { entries.push_back(Snapshot::Make(state).value()); }

  wire::FleetTime Clock() const {
    wire::FleetTime time;
    time.set_reached_ms(1000 * unix_seconds);
    time.set_passed_ms(1000 * unix_seconds);
    time.set_latest_ms(1000 * unix_seconds);
    return time;
  }
  HistoryReader Reader() const {
    return [this](const wire::AdminRequest::History& request) {
      std::vector<SnapshotPtr> found;
      std::copy_if(entries.rbegin(), entries.rend(), std::back_inserter(found),
                   [&](const SnapshotPtr& entry) { return entry->version() <= HistoryStart(request); });
      found.resize(std::min<size_t>(found.size(), HistoryLimit(request)));
      return MakeHistory(request, found);
    };
  }

  wire::State state = FirstState(SamplePolicy());
  std::vector<SnapshotPtr> entries;
  int64_t unix_seconds = 1000;
};

}  // namespace tariff
