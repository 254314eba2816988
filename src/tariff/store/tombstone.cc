#include "tariff/store/tombstone.h"

#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/store/access.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

constexpr Duration kSilence = std::chrono::seconds(2);

using Done = std::function<void(absl::Status)>;

void LeaveThrough(Rpc& rpc, const std::string& url, const Move& move, const Done& done) {
  const auto on_state = [&rpc, url, move, done](const absl::StatusOr<etcd::TxnResponse>& response) {
    const absl::StatusOr<etcd::RangeResponse> range = RangeIn(response);
    const absl::StatusOr<SnapshotPtr> stored = range.ok() ? StateIn(*range) : range.status();
    if (!stored.ok()) return done(stored.status());
    if (!*stored || (*stored)->state().fleet() != move.fleet ||
        range->header().cluster_id() == move.new_cluster)
      return done(absl::OkStatus());
    rpc.Start(url, kTxn, WriteMoved(move.moved_at), kSilence,
              [done](const auto& written) { done(written.status()); });
  };
  rpc.Start(url, kTxn, Logged(ReadState()), kSilence, on_state, /*require_leader=*/true);
}

}  // namespace

void LeaveTombstone(Rpc& rpc, const std::vector<std::string>& members, const Move& move, Done done) {
  struct Tally {
    size_t open = 0;
    absl::Status failure;
    bool any_worked = false;
    Done done;
  };
  // All are asked, since one of the addresses may have passed to a member of another store.
  const auto tally = std::make_shared<Tally>(Tally{members.size(), {}, false, std::move(done)});
  for (const std::string& member : members) {
    LeaveThrough(rpc, UrlOf(member, Port::kClient), move, [tally, member](const absl::Status& status) {
      tally->any_worked = tally->any_worked || status.ok();
      if (!status.ok())
        tally->failure.Update(absl::UnavailableError(absl::StrCat(member, ": ", status.message())));
      if (--tally->open == 0) tally->done(tally->any_worked ? absl::OkStatus() : tally->failure);
    });
  }
}

}  // namespace tariff::store
