#include "tariff/store/etcd_store.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "absl/random/random.h"
#include "absl/strings/str_cat.h"
#include "tariff/net/loop.h"
#include "tariff/net/metrics.h"
#include "tariff/store/backup_challenge.h"
#include "tariff/store/checksum.h"
#include "tariff/store/guard_api.h"
#include "tariff/store/history_reader.h"
#include "tariff/store/member_pool.h"
#include "tariff/store/pair_rescue.h"
#include "tariff/store/schema.h"
#include "tariff/store/tombstone.h"

namespace tariff {
namespace store {
namespace {

constexpr int kMaxCalls = 256;
constexpr Duration kEchoesEnd = FromMillis(250);
constexpr Duration kEndPeriod = std::chrono::seconds(10);

Version VersionOf(const SnapshotPtr& snapshot) { return snapshot ? snapshot->version() : Version{}; }

class EtcdStore final : public MeteredStore {
 public:
  EtcdStore(const StoreAccess& access, PostToRole post)
      : members_(access.members),
        prefix_sum_(Checksum(access.prefix)),
        ends_(members_.size()),
        client_ends_(members_.size()),
        post_(std::move(post)),
        pool_(
            access, [this](const std::string& bytes) { OnState(bytes); },
            [this](uint64_t nonce) { OnChallenge(nonce); }) {
    thread_ = std::thread([this] { Run(); });
  }

  ~EtcdStore() override {
    *alive_ = false;
    pool_.Wake();
    thread_.join();
  }

  void Collect(MetricSink& sink) const override {
    for (size_t member = 0; member < members_.size(); ++member) {
      sink.Gauge("tariff_store_member_up", "1 if the member answers this coordinator, and has a leader.",
                 pool_.Serves(member) ? 1 : 0, {{"member", members_[member]}});
    }
    for (const auto& [name, ends] : {std::pair("store", &ends_), {"store-member-client", &client_ends_}}) {
      int64_t first_end = INT64_MAX;
      for (const int64_t end : *ends) first_end = end == 0 ? first_end : std::min(first_end, end);
      if (first_end != INT64_MAX) CollectExpiry(sink, name, first_end);
    }
  }

  uint64_t identity() const override { return identity_; }
  Generation generation() const override { return generation_; }

  void MarkComplete(uint64_t generation) override {
    if (generation == 0) return;
    Enqueue([this, generation] {
      pool_.Ask(
          kTxn, WriteComplete(generation), [](const auto& /*response*/) {}, MemberPool::kPeriodic);
    });
  }

  // An etcd without guards needs no tombstone. Its one empty address tells its versions from earlier
  // releases'.
  std::vector<std::string> members() const override {
    return pool_.guarded() ? members_ : std::vector<std::string>{""};
  }

  void MarkFormer(const std::vector<std::string>& members, uint64_t fleet, Version moved_at,
                  Callback<absl::Status> done) override {
    Call(std::move(done), [=, this](const auto& finish) {
      LeaveTombstone(pool_.rpc(), members, {fleet, moved_at, identity_ ^ prefix_sum_}, finish);
    });
  }

  void Read(Callback<absl::StatusOr<SnapshotPtr>> done) override {
    Call(std::move(done),
         [this](const auto& finish) { ReadLogged<CheckNewest>(ReadState(), ToState(finish)); });
  }

  void Probe(Callback<absl::StatusOr<SnapshotPtr>> done) override {
    Call(std::move(done), [this](const auto& finish) {
      pool_.Ask(kRange, ReadState(), ToState(finish), MemberPool::kPeriodic, CheckNewest);
    });
  }

  void Swap(VersionId expected, SnapshotPtr next, Callback<absl::Status> done) override {
    Call(std::move(done), [this, expected, next](const auto& finish) { Write(expected, next, finish); });
  }

  void History(Version at_most, int limit, Callback<absl::StatusOr<std::vector<SnapshotPtr>>> done) override {
    Call(std::move(done), [this, at_most, limit](const auto& finish) {
      if (limit <= 0) return finish(std::vector<SnapshotPtr>());
      history_.Values(at_most, limit, [this, finish](const absl::StatusOr<std::vector<std::string>>& values) {
        if (!values.ok()) return finish(values.status());
        std::vector<SnapshotPtr> history;
        for (const std::string& value : *values) {
          absl::StatusOr<SnapshotPtr> snapshot =
              ParseStored(value, history.empty() ? newest_ : history.back());
          if (!snapshot.ok()) return finish(snapshot.status());
          history.push_back(*std::move(snapshot));
        }
        finish(std::move(history));
      });
    });
  }

  void Changes(Version at_most, int limit,
               Callback<absl::StatusOr<std::vector<wire::Change>>> done) override {
    Call(std::move(done), [this, at_most, limit](const auto& finish) {
      limit <= 0 ? finish(std::vector<wire::Change>()) : history_.Changes(at_most, limit, finish);
    });
  }

  void Watch(Callback<SnapshotPtr> on_version) override {
    Enqueue([this, watcher = std::move(on_version)] {
      watchers_.push_back(watcher);
      if (newest_) Reply(watcher, newest_);
    });
  }

  void OnDoubt(const Callback<Assurance>& ask) override {
    Enqueue([this, ask] { on_doubt_ = ask; });
  }

  void SaveModel(const std::string& product, uint64_t number, std::string bytes, uint64_t oldest_kept,
                 Callback<absl::Status> done) override {
    Call(std::move(done), [this,
                           write = WriteModel({product, number}, bytes, oldest_kept)](const auto& finish) {
      pool_.Ask(kTxn, write, [finish](const auto& response) {
        if (!response.ok()) return finish(response.status());
        finish(response->succeeded() ? absl::OkStatus() : absl::AlreadyExistsError("the number is taken"));
      });
    });
  }

  void ReadModels(const std::string& product,
                  Callback<absl::StatusOr<std::vector<std::string>>> done) override {
    Call(std::move(done), [this, product](const auto& finish) {
      ReadLogged<CheckModels>(ListModels(product), [finish](const auto& response) {
        response.ok() ? finish(ModelsIn(*response)) : finish(response.status());
      });
    });
  }

 private:
  template <class T>
  using Finish = std::function<void(T)>;

  template <class T, class Work>
  void Call(Callback<T> done, Work work) {
    if (calls_ >= kMaxCalls)
      return Reply(done, T(absl::ResourceExhaustedError("too many calls to the store")));
    ++calls_;
    Enqueue([this, done = std::move(done), work = std::move(work)] {
      work(Finish<T>([this, done](T result) {
        --calls_;
        Reply(done, std::move(result));
      }));
    });
  }

  template <class T>
  void Reply(const Callback<T>& callback, T result) {
    post_([alive = alive_, callback, result = std::move(result)] {
      if (*alive) callback(Now(), result);
    });
  }

  void Enqueue(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    pool_.Wake();
  }

  // The rest runs on the store's own thread.

  void Run() {
    while (*alive_) {
      std::unique_lock lock(mutex_);
      const auto tasks = std::exchange(tasks_, {});
      lock.unlock();
      for (const auto& task : tasks) task();
      if (pool_.guarded()) AskForEnds();
      if (pool_.guarded() && on_doubt_) LookForPair();
      pool_.Turn();
    }
  }

  void LookForPair() {
    for (size_t member = 0; member < members_.size(); ++member) {
      if (pool_.Serves(member)) return;
    }
    rescue_.Look(Now(), [this](const PairRescue::Reports& pair) {
      Reply(on_doubt_, Assurance([this, pair](uint64_t /*fleet*/, const wire::LineageTip& newest) {
              Enqueue([this, pair, newest] { rescue_.Order(pair, newest); });
            }));
    });
  }

  void OnChallenge(uint64_t nonce) {
    // Each member shows it.
    if (!on_doubt_ || (nonce == last_nonce_ && Now() < challenged_at_ + kEchoesEnd)) return;
    last_nonce_ = nonce;
    challenged_at_ = Now();
    Reply(on_doubt_, Assurance([this, nonce](uint64_t fleet, const wire::LineageTip& newest) {
            Enqueue([this, fleet, write = WriteCountersignature(nonce, {fleet, newest})] {
              // A stray coordinator must not fail another fleet's backups.
              if (newest_ && newest_->state().fleet() != fleet) return;
              pool_.Ask(
                  kTxn, write, [](const auto& /*response*/) {}, MemberPool::kPeriodic);
            });
          }));
  }

  // Members have no metrics of their own.
  void AskForEnds() {
    for (size_t member = 0; member < members_.size(); ++member) {
      if (!pool_.Serves(member) || Now() < ask_end_at_[member]) continue;
      ask_end_at_[member] = Now() + kEndPeriod;
      pool_.rpc().Start(UrlOf(members_[member], Port::kGuard), kReport, {}, MemberPool::kCallLimit,
                        [this, member](const auto& report) {
                          if (!report.ok()) return;
                          ends_[member] = report->expires_at();
                          client_ends_[member] = report->client_expires_at();
                        });
    }
  }

  void OnState(const std::string& bytes) {
    if (newest_ && Stores(bytes, *newest_)) return;
    const absl::StatusOr<SnapshotPtr> snapshot = ParseStored(bytes, newest_);
    if (snapshot.ok()) return Learn(*snapshot);
    spdlog::error("the store holds a version that cannot be used: {}", snapshot.status().ToString());
  }

  void Learn(const SnapshotPtr& snapshot) {
    if (VersionOf(snapshot) <= VersionOf(newest_)) return;
    newest_ = snapshot;
    for (const auto& watcher : watchers_) Reply(watcher, snapshot);
  }

  template <auto kCheck>
  void ReadLogged(const etcd::RangeRequest& read, const Rpc::Done<etcd::RangeResponse>& done) {
    pool_.Ask(
        kTxn, Logged(read), [done](const auto& response) { done(RangeIn(response)); }, MemberPool::kAwaited,
        CheckLogged<kCheck>);
  }

  Rpc::Done<etcd::RangeResponse> ToState(const Finish<absl::StatusOr<SnapshotPtr>>& finish) {
    return [this, finish, known = newest_](const auto& response) {
      if (!response.ok()) return finish(response.status());
      identity_ = response->header().cluster_id() ^ prefix_sum_;
      // Without guards, nothing tells a restarted or restored etcd from one that has run all along.
      Reply<Generation>([this](Time, Generation found) { generation_ = found; },
                        pool_.guarded() ? GenerationIn(*response) : Generation{.complete = false});
      if (known && !response->kvs().empty() && Stores(response->kvs(0).value(), *known)) return finish(known);
      const absl::StatusOr<SnapshotPtr> stored = StateIn(*response, known);
      if (stored.ok()) Learn(*stored);
      finish(stored);
    };
  }

  void Write(VersionId expected, const SnapshotPtr& next, const Finish<absl::Status>& finish) {
    if (VersionOf(next) <= expected.number) return finish(absl::InvalidArgumentError("versions must rise"));
    for (const auto& [size, limit] : {std::pair(next->Record().size(), kMaxStateBytes),
                                      std::pair(next->state().ByteSizeLong(), kMaxUnpackedBytes)}) {
      if (size <= limit) continue;
      return finish(absl::InvalidArgumentError(
          absl::StrCat("a version of ", size, " bytes is over the limit of ", limit)));
    }
    // Every later version is made from this one, so one that its readers refuse would end the store's use.
    const auto read = Snapshot::Unpack(next->packing().abridged() + next->packing().tables(), newest_);
    if (!read.ok()) {
      return finish(absl::InvalidArgumentError(absl::StrCat(
          "the version could not be read again, as when a name is not UTF-8: ", read.status().message())));
    }
    const auto token = absl::Uniform<uint64_t>(random_);
    const auto on_outcome = [=, this](const auto& response) {
      if (!response.ok()) return finish(response.status());
      if (LacksMarkInFront(*response, expected)) return Write({expected.number}, next, finish);
      const absl::Status outcome = OutcomeIn(*response, expected.number, next->version(), token);
      finish(outcome);
      if (!outcome.ok()) return;
      Learn(next);
      if (!pool_.guarded() && Version{next->state().change().version()} == next->version())
        TrimHistory(next->version(), HistoryLength(next->state().change()));
    };
    pool_.Ask(kTxn, WriteVersion(expected, *next, token), on_outcome, MemberPool::kAwaited, CheckOutcome);
  }

  // Guards do this where there are any. After a failure, the next change tries again.
  void TrimHistory(Version newest, int length) {
    pool_.Ask(
        kRange, ListHistory(newest, length + 1),
        [this, length](const auto& listed) {
          if (!listed.ok() || listed->kvs_size() <= length) return;
          etcd::TxnRequest trim;
          *trim.add_success()->mutable_delete_range() =
              ForgetHistory(Version{NumberIn(listed->kvs(length).key(), kHistoryPrefix).value_or(0)});
          pool_.Ask(
              kTxn, trim, [](const auto& /*response*/) {}, MemberPool::kPeriodic);
        },
        MemberPool::kPeriodic);
  }

  std::vector<std::string> members_;
  uint64_t prefix_sum_;
  std::atomic<uint64_t> identity_ = 0;
  // For the role's thread.
  Generation generation_;
  // When each member's certificate ends, or 0.
  std::vector<std::atomic<int64_t>> ends_;
  std::vector<std::atomic<int64_t>> client_ends_;
  std::vector<Time> ask_end_at_ = std::vector<Time>(members_.size(), kLongAgo);
  PostToRole post_;
  std::shared_ptr<std::atomic<bool>> alive_ = std::make_shared<std::atomic<bool>>(true);
  std::atomic<int> calls_ = 0;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;

  SnapshotPtr newest_;
  std::vector<Callback<SnapshotPtr>> watchers_;
  absl::BitGen random_;
  MemberPool pool_;
  HistoryReader history_{pool_};
  Callback<Assurance> on_doubt_;
  uint64_t last_nonce_ = 0;
  Time challenged_at_ = kLongAgo;
  PairRescue rescue_{pool_.rpc(), members_};
  std::thread thread_;
};

}  // namespace
}  // namespace store

absl::StatusOr<std::unique_ptr<MeteredStore>> MakeEtcdStore(const StoreAccess& access, PostToRole post) {
  if (absl::Status valid = Validate(access); !valid.ok()) return valid;
  return std::make_unique<store::EtcdStore>(access, std::move(post));
}

}  // namespace tariff
