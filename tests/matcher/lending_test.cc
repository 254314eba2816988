#include "tariff/matcher/lending.h"

#include <gmock/gmock.h>

#include <array>
#include <deque>
#include <memory>
#include <numeric>

#include "policy/sample_policy.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using ::testing::DoubleEq;
using ::testing::ElementsAre;

constexpr int kHosts = 10;
constexpr int kCell = 2;

// Two matchers of ten hosts, a link that stalls and breaks, clocks that drift, and a planner that moves the
// allowance about. It keeps every lease, in true time. If matchers `forget`, a restarted one has only a firm
// version until its read, so the planner may count only on what is settled, and not on all that is agreed.
class Pair {
 public:
  Pair(uint64_t seed, bool forget) : random_(Random::Mix(seed)), forget_(forget) {
    Plan();
    for (const int seat : {0, 1}) Restart(seat);
  }

  void Step() {
    now_ += 5ms;
    if (Chance(0.004)) Plan();
    if (forget_ && Chance(0.02)) firm_ = versions_.size();
    if (Chance(0.002)) Restart(Below(2));
    if (Chance(0.003)) Reconnect();
    for (const int index : {0, 1}) {
      Seat& seat = seats_[index];
      if (Chance(0.003)) seat.paused_until = now_ + Below(900) * 1ms;
      if (Chance(0.003)) seat.deaf_until = now_ + Below(1200) * 1ms;
      if (now_ >= seat.paused_until) Run(seat, seats_[1 - index]);
    }
    std::erase_if(leases_, [&](const Lease& lease) { return lease.ends_at <= now_; });
  }

  // What the hosts may count on now.
  double Leased() const {
    std::array<double, kHosts> most{};
    for (const Lease& lease : leases_) most[lease.host] = std::max(most[lease.host], lease.share);
    return std::accumulate(most.begin(), most.end(), 0.0);
  }
  // What the plan counts for them: each one's most under any version that is not settled.
  double Counted() const {
    double sum = 0;
    for (uint32_t host = 0; host < kHosts; ++host) {
      double most = 0;
      for (const SnapshotPtr& version : std::span(versions_).subspan(settled_ - 1))
        most = std::max(most, version->Allowance({kCell, 0}, host));
      sum += most;
    }
    return sum;
  }
  int loans() const { return loans_; }
  size_t settled() const { return settled_; }

 private:
  struct Letter {
    size_t version = 0;
    wire::Shares shares;
  };
  struct Seat {
    std::unique_ptr<Lending> lending;
    size_t version = 0;
    double drift = 0;
    Duration offset{};
    Duration paused_until{};
    Duration deaf_until{};
    std::deque<Letter> inbox;
    bool relinks = false;
  };
  struct Lease {
    int host = 0;
    double share = 0;
    Duration ends_at{};
  };

  int Below(int limit) { return static_cast<int>(random_.Next() % limit); }
  bool Chance(double share) { return random_.Uniform() < share; }
  Time Clock(const Seat& seat) const {
    return Time(seat.offset + FromSeconds(Seconds(now_) * (1 + seat.drift)));
  }

  void Plan() {
    wire::State state = FirstState(SamplePolicy());
    state.set_version(versions_.size() + 1);
    wire::Plan::Pool& pool = *state.mutable_plan()->mutable_cells(kCell)->mutable_pools(0);
    pool.set_allowance(Chance(0.15) ? state.policy().host_budget() : 0.1 * (1 + Below(6)));
    for (int host = 0, every = 2 + Below(12); host < kHosts; ++host) {
      if (host % every == every - 1) pool.add_excluded(host);
    }
    versions_.push_back(Snapshot::Make(state).value());
  }
  // A link that has closed at one end may still hold letters at the other.
  void Reconnect() {
    for (Seat& seat : seats_) seat.relinks = true;
  }
  void Restart(int index) {
    Seat& seat = seats_[index];
    const size_t version = forget_ ? firm_ : std::max<size_t>(seat.version, 1);
    seat = {std::make_unique<Lending>(index == 0), 0, Chance(0.5) ? 0.001 : -0.001, Below(100) * 1s};
    seat.lending->Start(Clock(seat));
    if (!forget_) seat.lending->OnRead();
    Adopt(seat, version);
    Reconnect();
  }
  void Adopt(Seat& seat, size_t version) {
    if (version <= seat.version) return;
    seat.version = version;
    seat.lending->Adopt(Clock(seat), *versions_[version - 1], kCell);
  }

  void Run(Seat& seat, Seat& partner) {
    Lending& lending = *seat.lending;
    const Time now = Clock(seat);
    if (seat.relinks && Chance(0.2)) {
      seat.relinks = false;
      seat.inbox.clear();
      lending.OnPartnerChange(now);
    }
    if (Chance(0.02)) {
      Adopt(seat, versions_.size());
      lending.OnRead();
    }
    if (forget_ && Chance(0.1)) lending.OnFirm(Version{firm_});
    if (Chance(0.1))
      lending.SetFitness(now, {0, Below(kHosts)},
                         Chance(0.7) ? Fitness::kFit : static_cast<Fitness>(Below(2)));
    for (; now_ >= seat.deaf_until && !seat.inbox.empty(); seat.inbox.pop_front()) {
      Adopt(seat, seat.inbox.front().version);
      lending.OnPartnerMessage(now, seat.inbox.front().shares);
    }
    if (now >= lending.NextUpdate()) {
      lending.Update(now);
      const std::optional<wire::Shares> message = lending.TakeMessage(now);
      if (message && !seat.relinks && !partner.relinks) partner.inbox.push_back({seat.version, *message});
      if (message && !seat.relinks && partner.relinks) lending.OnPartnerChange(now);
    }
    settled_ = std::max<size_t>(settled_, Number(forget_ ? lending.settled() : lending.agreed()));
    Feed(seat, now);
  }

  // A host may be fed though it is thought to be out.
  void Feed(Seat& seat, Time now) {
    const int host = Below(kHosts);
    if (!Chance(&seat == seats_.data() ? 0.9 : 0.2)) return;
    Duration length = seat.lending->lease();
    if (Chance(0.05)) {
      length = seat.lending->Grant(now, {0, host}, Below(900) * 1ms);
    } else {
      seat.lending->OnWork(now, {0, host});
    }
    const double share = seat.lending->Share({0, host});
    leases_.push_back({host, share, now_ + length * 1001 / 1000});
    loans_ += share > versions_[seat.version - 1]->Allowance({kCell, 0}, host) ? 1 : 0;
  }

  Random random_;
  bool forget_;
  Duration now_{};
  std::vector<SnapshotPtr> versions_;
  size_t firm_ = 1;
  size_t settled_ = 1;
  std::array<Seat, 2> seats_;
  std::vector<Lease> leases_;
  int loans_ = 0;
};

void ExpectNoExcess(bool forget) {
  int loans = 0;
  size_t settled = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Pair pair(seed, forget);
    for (int step = 0; step < 6000; ++step) {
      pair.Step();
      ASSERT_LE(pair.Leased(), pair.Counted() + 1e-6) << "seed " << seed << ", step " << step;
    }
    loans += pair.loans();
    settled += pair.settled();
  }
  EXPECT_GT(loans, 5000);
  EXPECT_GT(settled, 60 * 15);
}

TEST(Lending, NeverLeasesMoreThanThePlanCounts) { ExpectNoExcess(/*forget=*/false); }
TEST(Lending, KeepsASettledVersionThoughRestartsForgetOthers) { ExpectNoExcess(/*forget=*/true); }

Candidate Host(int pool, double planned, Fitness fitness) { return {pool, planned, planned, 0.9, fitness}; }

TEST(FormCrew, CallsOnRestingHostsThenOnThePoolAndThenOnTheDearestOther) {
  std::vector<Candidate> hosts = {Host(0, 0.5, Fitness::kFit), Host(0, 0.5, Fitness::kFit),
                                  Host(0, 0, Fitness::kFit), Host(1, 0, Fitness::kFit),
                                  Host(2, 0, Fitness::kFit)};
  const std::vector<double> prices = {3, 1, 2};
  EXPECT_THAT(FormCrew(hosts, prices), ElementsAre(0.5, 0.5, 0, 0, 0));
  hosts[0].fitness = Fitness::kOut;
  EXPECT_THAT(FormCrew(hosts, prices), ElementsAre(0, 0.5, 0.5, 0, 0));
  hosts[2].fitness = Fitness::kOut;
  EXPECT_THAT(FormCrew(hosts, prices), ElementsAre(0, 0.9, 0, 0, DoubleEq(1 - 0.9)));
  for (Candidate& host : hosts) host.fitness = Fitness::kOut;
  EXPECT_THAT(FormCrew(hosts, prices), ElementsAre(0.5, 0.5, 0, 0, 0));
}

TEST(FormCrew, PassesOnWhatAHostWithFewerLanesCannotSpend) {
  std::vector<Candidate> hosts = {Host(0, 0.5, Fitness::kFit), Host(0, 0.5, Fitness::kFit)};
  hosts[0].most = 0.25;
  EXPECT_THAT(FormCrew(hosts, std::array{1.0}), ElementsAre(0.25, 0.75));
}

TEST(FormCrew, CallsOnAnotherPoolsSlowHostsLast) {
  const std::vector<Candidate> hosts = {Host(0, 0.9, Fitness::kOut), Host(1, 0.5, Fitness::kFit),
                                        Host(1, 0, Fitness::kSlow)};
  EXPECT_THAT(FormCrew(hosts, std::array{1.0, 1.0}), ElementsAre(0, 0.9, DoubleEq(1.4 - 0.9)));
}

TEST(FormCrew, TakesNothingFromAHostThatMayOnlyHaveStalled) {
  std::vector<Candidate> hosts = {Host(0, 0.4, Fitness::kOut), Host(0, 0.4, Fitness::kFit)};
  hosts[0].leased = true;
  EXPECT_THAT(FormCrew(hosts, std::array{1.0}), ElementsAre(0.4, 0.4));
}

}  // namespace
}  // namespace tariff
