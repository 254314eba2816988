#pragma once

#include <map>
#include <optional>

#include "absl/status/statusor.h"
#include "tariff/net/operator_call.h"
#include "tariff/wire/admin.pb.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// What an operator can ask of a fleet. Each call blocks, and tries one coordinator after another until
// `OperatorCall::timeout` has passed; then it fails with Unavailable. Any thread may call.
class Operator {
 public:
  explicit Operator(OperatorCall call) : call_(std::move(call)) {}
  const OperatorCall& call() const { return call_; }

  // Makes the change once, however many attempts that takes; it draws the request's id and time if they are
  // 0. Unknown means that the change may have been stored, and a call with the same id will tell. After any
  // other failure it was not. Only `BaseOn` keeps a late attempt from undoing a later change.
  absl::StatusOr<wire::ChangeResult> Change(wire::ChangeRequest request) const;

  // What the coordinator hears of the fleet, as in `AdminResponse`.
  struct Present {
    std::map<std::string, double> arriving;
    wire::FleetTime time;
  };
  // Stores the policy of that version, from a coordinator's copy, above all versions. It needs the
  // `history`, as status names it, if two have that number.
  absl::StatusOr<wire::ChangeResult> Restore(Version version, const std::string& history = "") const;
  // The newest version, by a linearizable read.
  absl::StatusOr<wire::State> Read(Present* present = nullptr) const;
  absl::StatusOr<wire::ChangeHistory> History(const wire::AdminRequest::History& request) const;
  // The policy that `version` held, with the change that made it.
  absl::StatusOr<wire::ChangeHistory::Entry> PolicyAt(Version version) const;
  // The learned models that the store holds.
  absl::StatusOr<wire::Models> Models(const std::string& product = "") const;

  // The view of a coordinator that reaches the store, if one answers.
  absl::StatusOr<wire::FleetStatus> Status(const std::string& product = "", bool with_nodes = false) const;
  // DeadlineExceeded names the regions and nodes that still lack the version or, `with_model`, the frozen
  // model.
  absl::Status AwaitInForce(Version version, Duration timeout, bool with_model,
                            const std::string& product = "") const;

 private:
  absl::StatusOr<wire::AdminResponse> Ask(const wire::AdminRequest& request) const;

  OperatorCall call_;
};

}  // namespace tariff
