#include "lab/sim/store.h"

#include <algorithm>
#include <ranges>

#include "tariff/policy/succession.h"

namespace tariff::lab::sim {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kTick = 100ms;
constexpr Duration kElectionTimeout = 600ms;  // etcd waits once to twice this long
constexpr Duration kSync = 2ms;
constexpr Duration kCallTimeout = 2000ms;
constexpr Duration kCatchUp = 2000ms;
constexpr Duration kRewatch = 1000ms;

}  // namespace

// Calls travel as tasks: to the cluster's machine, which decides their fate, and back.
class StoreCluster::Client final : public Store {
 public:
  Client(StoreCluster& cluster, Machine& machine) : cluster_(cluster), machine_(machine) {}

  void Read(Callback<absl::StatusOr<SnapshotPtr>> done) override {
    const auto found = std::make_shared<Generation>();
    const auto read = [&cluster = cluster_, found] {
      *found = {cluster.generation_.id, cluster.generation_.complete || cluster.ordered_};
      return cluster.newest();
    };
    Call<absl::StatusOr<SnapshotPtr>>(read, [this, found, done = std::move(done)](Time now, auto newest) {
      if (newest.ok()) generation_ = *found;
      done(now, std::move(newest));
    });
  }

  Generation generation() const override { return generation_; }

  void MarkComplete(uint64_t generation) override {
    const auto mark = [&present = cluster_.generation_, generation] {
      present.complete = present.complete || present.id == generation;
      return absl::OkStatus();
    };
    Call<absl::Status>(mark, [](Time, const absl::Status&) {});
  }

  void Swap(VersionId expected, SnapshotPtr next, Callback<absl::Status> done) override {
    const Write write{expected, std::move(next)};
    Call<absl::Status>([&cluster = cluster_, write] { return cluster.Commit(write); }, std::move(done),
                       write);
  }

  void History(Version at_most, int limit, Callback<absl::StatusOr<std::vector<SnapshotPtr>>> done) override {
    Call<absl::StatusOr<std::vector<SnapshotPtr>>>(
        [&cluster = cluster_, at_most, limit] { return cluster.History(at_most, limit); }, std::move(done));
  }

  void Watch(Callback<SnapshotPtr> on_version) override {
    const Watcher watcher{machine_.id(), machine_.life(), std::move(on_version)};
    machine_.Post(cluster_.self_.id(), kLeastDelay,
                  [&cluster = cluster_, watcher](Time) { cluster.watchers_.push_back(watcher); });
  }

  void SaveModel(const std::string& product, uint64_t number, std::string bytes, uint64_t oldest_kept,
                 Callback<absl::Status> done) override {
    const auto save = [&all = cluster_.models_, product, number, oldest_kept, bytes = std::move(bytes)] {
      auto& models = all[product];
      if (!models.emplace(number, bytes).second) return absl::AlreadyExistsError("the number is taken");
      models.erase(models.begin(), models.lower_bound(oldest_kept));
      return absl::OkStatus();
    };
    Call<absl::Status>(save, std::move(done));
  }

  void ReadModels(const std::string& product,
                  Callback<absl::StatusOr<std::vector<std::string>>> done) override {
    const auto read = [&all = cluster_.models_, product] {
      std::vector<std::string> list;
      for (const auto& [number, bytes] : all[product]) list.insert(list.begin(), bytes);
      return list;
    };
    Call<absl::StatusOr<std::vector<std::string>>>(read, std::move(done));
  }

 private:
  // Sends a task to the process that made this client, if it still lives.
  struct WayBack {
    const Machine& client;
    uint32_t life;

    void Send(Machine& from, Duration delay, Machine::Task task) const {
      from.Post(client.id(), delay, [*this, task = std::move(task)](Time now) {
        if (client.life() == life) task(now);
      });
    }
  };

  template <class Result>
  void Call(std::function<Result()> apply, Callback<Result> done,
            const std::optional<Write>& write = std::nullopt) {
    const auto once = [pending = std::make_shared<Callback<Result>>(std::move(done))](Time now,
                                                                                      Result result) {
      if (const Callback<Result> callback = std::exchange(*pending, nullptr))
        callback(now, std::move(result));
    };
    machine_.After(kCallTimeout,
                   [once](Time now) { once(now, absl::UnavailableError("the store is silent")); });

    StoreCluster& cluster = cluster_;
    const WayBack back{machine_, machine_.life()};
    const auto commit = [&cluster, back, apply, once, write](Time) {
      if (!cluster.Quorum(cluster.leader_)) {
        if (write) cluster.in_doubt_.push_back(*write);
        return;
      }
      const Result result = apply();
      if (const std::optional<Duration> way = cluster.Route(back.client.id())) {
        back.Send(cluster.self_, *way, [once, result](Time now) { once(now, result); });
      }
    };
    machine_.Post(cluster.self_.id(), kLeastDelay, [&cluster, back, commit](Time) {
      const std::optional<Duration> way = cluster.Route(back.client.id());
      if (way) cluster.self_.After(*way + cluster.Quorum(cluster.leader_).value_or(kTick) + kSync, commit);
    });
  }

  friend class StoreCluster;

  StoreCluster& cluster_;
  Machine& machine_;
  Generation generation_;
};

StoreCluster::StoreCluster(Engine& engine, std::vector<MachineId> members)
    : engine_(engine), self_(engine.machine(engine.Add({.noisy = false}))) {
  for (const MachineId member : members) members_.push_back({member});
  leader_ = members[self_.random().Next() % members.size()];
  engine.Start(self_.id());
  engine.Call(self_.id(), [this](Time) { Tick(); });
}

std::unique_ptr<Store> StoreCluster::Connect(Machine& machine) {
  return std::make_unique<Client>(*this, machine);
}

void StoreCluster::LoseDisk(MachineId member) {
  *std::ranges::find(members_, member, &Member::id) = {.id = member, .votes = false};
}

void StoreCluster::Restore(SnapshotPtr restored) {
  ordered_ = IsBareRestore(restored->state());
  versions_.push_back(std::move(restored));
}

std::optional<MachineId> StoreCluster::leader() const {
  return Quorum(leader_) ? std::optional(leader_) : std::nullopt;
}

void StoreCluster::Tick() {
  Seat();
  Readmit();
  Elect();
  Notify();
  self_.After(kTick, [this](Time) { Tick(); });
}

void StoreCluster::Seat() {
  const auto keeps_seat = [this](const Member& member) {
    const Machine& machine = engine_.machine(member.id);
    return machine.alive() && (!seated_ || machine.life() == member.life);
  };
  const bool majority = 2 * std::ranges::count_if(members_, keeps_seat) > std::ssize(members_);
  if (std::exchange(seated_, majority) && !majority) BeginGeneration();
  for (Member& member : members_) member.life = engine_.machine(member.id).life();
}

void StoreCluster::Elect() {
  Random& random = self_.random();
  if (!Quorum(leader_)) {
    if (election_at_ == kEndOfTime) {
      election_at_ = self_.now() + FromSeconds(Seconds(kElectionTimeout) * (1 + random.Uniform()));
    }
    if (self_.now() < election_at_) return;
    std::vector<MachineId> candidates;
    for (const Member& member : members_) {
      if (Quorum(member.id)) candidates.push_back(member.id);
    }
    if (candidates.empty()) return;
    leader_ = candidates[random.Next() % candidates.size()];
  }
  election_at_ = kEndOfTime;
  for (const Write& write : std::exchange(in_doubt_, {})) {
    if (random.Uniform() < 0.5) Commit(write).IgnoreError();
  }
}

void StoreCluster::Readmit() {
  // Without a quorum to catch up from, the guards wait for every member and compare their logs.
  const bool has_quorum = leader().has_value();
  for (Member& member : members_) {
    if (member.votes) continue;
    const auto hears = [&](const Member& other) { return Hears(member.id, other.id); };
    if (!(has_quorum ? Hears(member.id, leader_) : std::ranges::all_of(members_, hears))) {
      member.catching_up_since = kEndOfTime;
      continue;
    }
    member.catching_up_since = std::min(member.catching_up_since, self_.now());
    member.votes = self_.now() - member.catching_up_since >= kCatchUp;
  }
}

void StoreCluster::Notify() {
  std::erase_if(watchers_, [this](const Watcher& w) { return engine_.machine(w.machine).life() != w.life; });
  const SnapshotPtr version = newest();
  for (Watcher& watcher : watchers_) {
    const std::optional<Duration> way = Route(watcher.machine);
    if (!way) watcher.deaf_until = self_.now() + kRewatch;
    if (!way || self_.now() < watcher.deaf_until || !version || version->version() <= watcher.told) continue;
    watcher.told = version->version();
    const Client::WayBack back{engine_.machine(watcher.machine), watcher.life};
    back.Send(self_, *way,
              [on_version = watcher.on_version, version](Time now) { on_version(now, version); });
  }
}

bool StoreCluster::Runs(MachineId member) const {
  return engine_.machine(member).alive() && !engine_.machine(member).paused();
}

bool StoreCluster::Hears(MachineId a, MachineId b) const {
  return Runs(a) && Runs(b) && self_.paths().Connects(a, b);
}

std::optional<Duration> StoreCluster::Quorum(MachineId member) const {
  if (!std::ranges::find(members_, member, &Member::id)->votes) return std::nullopt;
  std::vector<Duration> trips;
  for (const Member& other : members_) {
    if (other.votes && Hears(member, other.id)) trips.push_back(2 * self_.paths().OneWay(member, other.id));
  }
  if (trips.size() <= members_.size() / 2) return std::nullopt;
  std::ranges::sort(trips);
  return trips[members_.size() / 2];
}

std::optional<Duration> StoreCluster::Route(MachineId client) const {
  const Paths& paths = self_.paths();
  std::optional<Duration> nearest;
  for (const Member& member : members_) {
    if (!member.votes || !Hears(member.id, leader_) || !paths.Connects(client, member.id)) continue;
    const Duration way = paths.OneWay(client, member.id) + paths.OneWay(member.id, leader_);
    nearest = std::min(way, nearest.value_or(way));
  }
  return nearest;
}

absl::Status StoreCluster::Commit(const Write& write) {
  if (write.expected != IdOf(newest())) return absl::AbortedError("another version came first");
  versions_.push_back(write.next);
  if (std::exchange(ordered_, false)) generation_.complete = true;
  Notify();
  return absl::OkStatus();
}

std::vector<SnapshotPtr> StoreCluster::History(Version at_most, int limit) const {
  std::vector<SnapshotPtr> history;
  for (const SnapshotPtr& version : std::views::reverse(versions_)) {
    if (std::ssize(history) == limit) break;
    const wire::State& state = version->state();
    if (Version{state.version()} <= at_most && state.change().version() == state.version()) {
      history.push_back(version);
    }
  }
  return history;
}

}  // namespace tariff::lab::sim
