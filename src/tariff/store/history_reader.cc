#include "tariff/store/history_reader.h"

#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

constexpr size_t kPageBytes = 4 << 20;
// Entries further on may be far larger.
constexpr size_t kLongestPage = 32;

}  // namespace

void HistoryReader::List(Version at_most, int limit,
                         const std::function<void(absl::StatusOr<Listing>)>& done) {
  const auto on_keys = [done](const absl::StatusOr<etcd::TxnResponse>& response) {
    const absl::StatusOr<etcd::RangeResponse> listed = RangeIn(response);
    if (!listed.ok()) return done(listed.status());
    Listing listing{response->header().cluster_id(), {}};
    for (const etcd::KeyValue& entry : listed->kvs())
      listing.versions.push_back(NumberIn(entry.key(), kHistoryPrefix).value_or(0));
    done(std::move(listing));
  };
  pool_.Ask(kTxn, Logged(ListHistory(at_most, std::min(limit, kHistoryLength))), on_keys,
            MemberPool::kAwaited, CheckLogged<CheckHistoryKeys>);
}

void HistoryReader::Continue(const std::shared_ptr<Fetch>& fetch) {
  if (fetch->versions.empty()) return fetch->done(absl::OkStatus());
  if (Now() > fetch->deadline) return fetch->done(absl::UnavailableError("the history is still being read"));
  const size_t count = std::min(fetch->page, fetch->versions.size());
  const auto on_page = [this, fetch, count](const absl::StatusOr<etcd::RangeResponse>& page) {
    if (!page.ok()) return fetch->done(page.status());
    size_t largest = 1;
    for (const etcd::KeyValue& entry : page->kvs()) {
      fetch->take(NumberIn(entry.key(), kHistoryPrefix).value_or(0), entry.value());
      largest = std::max(largest, entry.value().size());
    }
    fetch->page = std::clamp<size_t>(kPageBytes / largest, 1, kLongestPage);
    fetch->versions.erase(fetch->versions.begin(), fetch->versions.begin() + static_cast<ptrdiff_t>(count));
    Continue(fetch);
  };
  pool_.Ask(
      kTxn, Logged(ReadHistory(Version{fetch->versions[count - 1]}, Version{fetch->versions[0]})),
      [on_page](const auto& response) { on_page(RangeIn(response)); }, MemberPool::kHeavy,
      CheckLogged<CheckHistory>);
}

void HistoryReader::Values(Version at_most, int limit, const Done<std::string>& done) {
  List(at_most, limit, [this, done](const absl::StatusOr<Listing>& listing) {
    if (!listing.ok()) return done(listing.status());
    const auto values = std::make_shared<std::vector<std::string>>();
    Continue(std::make_shared<Fetch>(
        Fetch{{listing->versions.begin(), listing->versions.end()},
              [values](uint64_t, const std::string& value) { values->push_back(value); },
              [values, done](const absl::Status& status) {
                status.ok() ? done(std::move(*values)) : done(status);
              }}));
  });
}

void HistoryReader::Changes(Version at_most, int limit, const Done<wire::Change>& done) {
  List(at_most, limit, [this, done](const absl::StatusOr<Listing>& listing) {
    if (!listing.ok()) return done(listing.status());
    if (changes_.size() > size_t{4} * kHistoryLength) changes_.clear();
    const auto found = std::make_shared<std::map<uint64_t, wire::Change, std::greater<>>>();
    const auto fetch = std::make_shared<Fetch>();
    for (const uint64_t version : listing->versions) {
      const auto known = changes_.find({listing->cluster, version});
      known == changes_.end() ? fetch->versions.push_back(version)
                              : void(found->emplace(version, known->second));
    }
    fetch->take = [this, found, cluster = listing->cluster](uint64_t version, const std::string& value) {
      if (const absl::StatusOr<wire::State> outline = OutlineOf(value); outline.ok())
        (*found)[version] = changes_[{cluster, version}] = outline->change();
    };
    fetch->done = [found, done](const absl::Status& status) {
      if (!status.ok()) return done(status);
      std::vector<wire::Change> changes;
      for (auto& [version, change] : *found) changes.push_back(std::move(change));
      done(std::move(changes));
    };
    Continue(fetch);
  });
}

}  // namespace tariff::store
