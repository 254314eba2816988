#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "tariff/control/change_turns.h"
#include "tariff/control/coordinator.h"
#include "tariff/control/learning_desk.h"
#include "tariff/control/quorum.h"
#include "tariff/control/report_book.h"
#include "tariff/control/store_link.h"
#include "tariff/mesh/role.h"

namespace tariff {

// Answers the operators' requests that need the store. Changes are made one at a time, by compare-and-swap,
// and acknowledged only once stored and released.
class OperatorDesk {
 public:
  OperatorDesk(const CoordinatorConfig& config, Network& network, Store& store, StoreLink& link,
               Quorum& quorum, const LearningDesk& learning, const ReportBook& reports)
      : config_(config),
        network_(network),
        store_(store),
        link_(link),
        quorum_(quorum),
        learning_(learning),
        reports_(reports) {}

  // `time` replaces the sender's own, so that no operator's clock begins or ends a cap.
  void OnRequest(Time now, LinkId caller, const Credential& author, const wire::AdminRequest& request,
                 const wire::FleetTime& time);
  // Its changes are dropped, unless one is being stored. It has given up, or is asking elsewhere.
  void OnCallerGone(LinkId caller);
  // The link knows a newer version. If that is a plan, the write under way has lost, and is made again now.
  void OnVersion(Time now);
  void Respond(LinkId caller, uint64_t tag, wire::AdminResponse response);
  bool changing() const { return !changes_.empty(); }
  bool HoldsPlannersChange() const;
  ChangeTurns& turns() { return turns_; }

 private:
  struct Change {
    LinkId caller{};
    uint64_t tag = 0;
    Credential author;
    wire::ChangeRequest request;
    Time give_up_at;
    // See PromptFor.
    Time prompt_until;
    // The version that its write under way is to replace.
    std::optional<Version> replacing{};
    // By product, a model that the store was seen to hold.
    std::map<std::string, uint64_t> found_models{};

    uint64_t Ticket() const {
      return ChangeTurns::Ticket(request, author.kind == Credential::Kind::kOperator);
    }
  };
  using Answer = absl::StatusOr<wire::AdminResponse>;

  absl::StatusOr<SnapshotPtr> Stored(Time now, const absl::StatusOr<SnapshotPtr>& read) const;
  absl::Status CheckSure(Time now) const;
  void Read(Time now, bool with_arriving, std::function<void(Answer)> done);
  void Models(const std::string& product, Store::Callback<Answer> done);
  void History(const wire::AdminRequest::History& request, std::function<void(Answer)> done);
  // These work on the first change. `fresh` means that `current` was read after the request arrived.
  void Begin(Time now);
  void Attempt(Time now, const SnapshotPtr& current, bool fresh);
  void ReadAndAttempt(Time now);
  bool MustYield(Time now, const Snapshot& current);
  void FindModelAndAttempt(const SnapshotPtr& current, const std::string& product, uint64_t origin);
  // Stores the rejection first, if another copy of the change may still arrive.
  void Reject(Time now, const Snapshot& current, const absl::Status& why);
  // Finishes with `result` once `next` is stored, and begins again if another version has come first.
  void Write(Time now, wire::State next, const absl::StatusOr<wire::ChangeResult>& result);
  // `settled` means that no other copy of the request can be stored any more.
  void Finish(Time now, const absl::StatusOr<wire::ChangeResult>& result, bool settled = false);

  const CoordinatorConfig& config_;
  Network& network_;
  Store& store_;
  StoreLink& link_;
  Quorum& quorum_;
  const LearningDesk& learning_;
  const ReportBook& reports_;
  std::deque<Change> changes_;
  ChangeTurns turns_;
  // Only the latest write is heeded.
  uint64_t writes_ = 0;
  int queries_ = 0;
};

}  // namespace tariff
