#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tariff/budget/apportion.h"
#include "tariff/budget/lenders.h"
#include "tariff/budget/spender.h"
#include "tariff/economy/meter.h"
#include "tariff/membership/attachment.h"

namespace tariff::budget {

// Planners, matchers and hosts that are made of this library and little else, on clocks that drift and links
// that fail. A host that is sent work spends all that its meter allows. Hosts have one lane, so budgets are
// in hosts.
class Fleet {
 public:
  static constexpr Duration kTick = FromMillis(10);
  static constexpr double kHostBudget = 0.9;

  struct Options {
    uint64_t seed = 1;
    int regions = 1;
    // In each region.
    int matchers = 3;
    int hosts = 24;
    std::optional<double> region_cap;
    std::optional<double> fleet_cap;
    // What each region's baselines take.
    double need = 4;
    // Hosts are sent work in spells, and their subleases lapse in between.
    bool bursty = false;
    // All of a region's hosts prefer the same matchers, as those of a small region do.
    bool one_shard = false;
  };
  enum class Kind { kCoordinator, kMatcher, kHost, kStore };
  using Nodes = std::vector<size_t>;
  // Over a span of time.
  struct Figures {
    // Of what running hosts could spend within the caps: the part that they were leased.
    double leased = 0;
    // Of the baselines that would fit in that: the part that fits in what they were leased.
    double baselines = 0;
    // Of the first again: the part that their meters let them spend, which can be 1.046.
    double spent = 0;
  };

  explicit Fleet(const Options& options);

  const Options& options() const { return options_; }
  void Steady() { options_.bursty = false; }
  Figures Run(Duration length);
  // The highest second of any cap so far, over the loosest budget that a matcher held then or just before.
  double peak_spend() const { return peak_spend_; }
  // The same, for the sum of running subleases at any tick.
  double peak_leased() const { return peak_leased_; }
  // In lanes, at the last tick.
  double Leased(int region) const { return leased_[region]; }
  int writes() const { return static_cast<int>(Number(store_->version)); }
  int64_t lease_messages() const { return lease_messages_; }

  // Region -1 is all of them.
  Nodes All(Kind kind, int region = -1) const;
  Nodes Region(int region) const;
  Nodes Everyone() const;
  Nodes Pick(Nodes nodes, double fraction);
  // The matcher that feeds a running host.
  size_t MatcherOf(size_t host) const { return *nodes_[host].host->matcher; }
  size_t planner() const { return store_->planner; }

  void Kill(const Nodes& nodes);
  // Under the same names, with no memory.
  void Start(const Nodes& nodes);
  // The same, but a host's machine has kept its session.
  void Resume(const Nodes& nodes);
  void Pause(const Nodes& nodes, bool paused = true);
  // What the first send to the second is lost. Returns a name for Heal.
  int Cut(const Nodes& from, const Nodes& to, bool both_ways = true);
  int Isolate(const Nodes& nodes);
  void Heal(int cut) { cuts_.erase(cut); }
  // What they send takes this much longer.
  void Delay(const Nodes& nodes, Duration delay);
  void SetStoreUp(bool up) { store_up_ = up; }
  // Under a new name.
  size_t Add(Kind kind, int region);
  // Names another planner, whether or not the last one is well.
  void Depose(size_t successor);
  // An operator's changes. Region -1 is the fleet.
  void SetCap(int region, std::optional<double> lanes);
  void FreeFloors(int region);

 private:
  struct Budget {
    Version since{};
    double lanes = 0;
    wire::Floors floors;
    // The loosest of its former figures, as a census stores it.
    double loosest = 0;
    Version changed{};
  };
  struct State {
    Version version{};
    size_t planner = 0;
    Version epoch{};
    // Whether that planner keeps to its rolls.
    bool keeps_rolls = true;
    // By region, and -1 for the fleet.
    std::map<int, Budget> caps;
  };
  using StatePtr = std::shared_ptr<const State>;

  struct Coordinator {
    std::optional<Office> office;
    std::map<int, Giver> givers;
    Time planner_heard_at;
    // By epoch, the last rolls that it was sent.
    std::map<Version, wire::Rolls> kept{};
    // Of a planner: its last rolls, who has them, since when too few do, and whose it has yet to find.
    wire::Rolls rolls{};
    std::set<size_t> keepers{};
    Time proposed_at = kNever;
    std::optional<Version> predecessor{};
  };
  struct Matcher {
    Lenders lender;
    // Of its last read.
    std::optional<Version> read_version;
    Time read_at = kLongAgo;
    struct Link {
      uint64_t session = 0;
      Time heard_at;
    };
    std::map<size_t, Link> hosts;
  };
  struct Host {
    Spender spender;
    WindowMeter meter;
    membership::Attachment attachment;
    std::optional<size_t> matcher;
    std::optional<size_t> left;
    int matcher_life = 0;
    bool capped = false;
    Time matcher_heard_at = kLongAgo;
    Time show_at = kLongAgo;
    Time work_until = kLongAgo;
    double lanes = 0;
  };
  struct Node {
    Kind kind;
    int region = 0;
    std::string name;
    double rate = 1;
    Duration offset{};
    // Counts its starts and ends.
    int life = 0;
    bool up = false;
    bool paused = false;
    Duration delay{};
    std::multimap<Duration, std::function<void()>> inbox;
    std::map<size_t, Duration> last_due;
    StatePtr state;
    // Of a host: its region's, best first.
    Nodes matchers;
    std::optional<Coordinator> coordinator;
    std::optional<Matcher> matcher;
    std::optional<Host> host;
    // The newest that it has had, through restarts.
    Version seen{};
    std::shared_ptr<SessionMemory> memory{};
  };
  struct Partition {
    std::set<size_t> from;
    std::set<size_t> to;
    bool both_ways = true;
  };
  // One cap's last second.
  struct Window {
    std::deque<double> spent;
    std::deque<double> loosest;
  };

  Time Clock(size_t node) const;
  bool Runs(size_t node) const { return nodes_[node].up && !nodes_[node].paused; }
  bool Passes(size_t from, size_t to) const;
  bool Hears(size_t node, size_t peer) const;
  bool Reachable(size_t host) const;
  // Whether it is the node's turn, of one in each `period`.
  bool Every(Duration period, size_t node) const;
  // The sender's version goes first.
  void Send(size_t from, size_t to, std::function<void()> deliver);
  void Adopt(size_t id, const StatePtr& state);
  void Write(const std::function<void(State&)>& change);
  bool ReachesStore(size_t coordinator) const;
  // Makes each host's order of matchers anew.
  void Place();
  bool CanRead(size_t coordinator) const;

  void StepCoordinator(size_t id);
  // Whether all of its matchers have had its last change.
  bool Confirmed(int scope, const Budget& budget) const;
  void Plan(size_t id);
  void InheritRolls(size_t id);
  void KeepRolls(size_t id);
  void StepMatcher(size_t id);
  void Feed(size_t id, size_t to, uint64_t session, Duration length);
  void ChooseMatcher(size_t id);
  void Show(size_t id, size_t to, wire::Session session);
  void StepHost(size_t id);
  void Audit();

  Options options_;
  Random random_;
  Duration now_{};
  std::deque<Node> nodes_;
  bool placed_ = false;
  std::map<int, Partition> cuts_;
  int next_cut_ = 0;
  StatePtr store_;
  size_t store_node_ = 0;
  bool store_up_ = true;

  // By region, in this tick.
  std::vector<double> spent_;
  std::vector<double> leased_;
  std::map<int, Window> windows_;
  double peak_spend_ = 0;
  double peak_leased_ = 0;
  int64_t lease_messages_ = 0;
};

}  // namespace tariff::budget
