#include "budget/faults.h"

namespace tariff::budget {
namespace {

using namespace std::chrono_literals;
using enum Fleet::Kind;
using Undo = std::function<void()>;

// Runs a fleet, and takes the mean of its figures over time.
class Timeline {
 public:
  explicit Timeline(Fleet& fleet) : fleet_(fleet) {}

  void Run(Duration length) {
    const Fleet::Figures figures = fleet_.Run(length);
    sum_ = {sum_.leased + figures.leased * Seconds(length),
            sum_.baselines + figures.baselines * Seconds(length),
            sum_.spent + figures.spent * Seconds(length)};
    seconds_ += Seconds(length);
  }
  Fleet::Figures Mean() const {
    return {sum_.leased / seconds_, sum_.baselines / seconds_, sum_.spent / seconds_};
  }

 private:
  Fleet& fleet_;
  Fleet::Figures sum_;
  double seconds_ = 0;
};

// Kills, pauses or isolates them.
Undo Silence(Fleet& fleet, const Fleet::Nodes& nodes, uint64_t how) {
  if (how % 3 == 0) {
    fleet.Kill(nodes);
    return [&fleet, nodes] { fleet.Start(nodes); };
  }
  if (how % 3 == 1) {
    fleet.Pause(nodes);
    return [&fleet, nodes] { fleet.Pause(nodes, false); };
  }
  return [&fleet, cut = fleet.Isolate(nodes)] { fleet.Heal(cut); };
}

Undo RandomFault(Fleet& fleet, Random& random) {
  const Fleet::Options& options = fleet.options();
  const int region = static_cast<int>(random.Next() % (options.regions + 1)) - 1;
  const auto some = [&] {
    const uint64_t kind = random.Next() % 4;
    const Fleet::Nodes nodes =
        kind == 3 ? fleet.Region(region) : fleet.All(static_cast<Fleet::Kind>(kind), region);
    return fleet.Pick(nodes, std::min(1.0, 0.1 + 1.2 * random.Uniform()));
  };
  const Fleet::Nodes nodes = some();
  switch (random.Next() % 12) {
    case 0:
    case 1:
      return [&fleet, cut = fleet.Cut(nodes, some(), random.Next() % 2 == 0)] { fleet.Heal(cut); };
    case 2:
      fleet.Delay(nodes, FromSeconds(3 * random.Uniform() * random.Uniform()));
      return [&fleet, nodes] { fleet.Delay(nodes, {}); };
    case 3:
      fleet.SetStoreUp(false);
      return [&fleet] { fleet.SetStoreUp(true); };
    case 4:
      fleet.Depose(fleet.Pick(fleet.All(kCoordinator), 1).front());
      return [] {};
    case 5: {
      // A cut, a raise or a restore.
      const double lanes =
          options.hosts * (region < 0 ? options.regions : 1) * (0.05 + 0.6 * random.Uniform());
      fleet.SetCap(region, random.Next() % 6 == 0 ? std::nullopt : std::optional(lanes));
      return [] {};
    }
    case 6:
      for (int i = 0; i < 4; ++i) fleet.Add(random.Next() % 5 == 0 ? kMatcher : kHost, std::max(region, 0));
      return [] {};
    default:
      return Silence(fleet, nodes, random.Next());
  }
}

}  // namespace

Fleet::Figures Churn(Fleet& fleet) {
  Timeline timeline(fleet);
  for (uint64_t round = 0; round < 10; ++round) {
    const Undo undo = Silence(fleet, fleet.Pick(fleet.All(kHost), 0.5), round);
    timeline.Run(1s);
    undo();
    timeline.Run(1s);
  }
  return timeline.Mean();
}

Fleet::Figures Darkness(Fleet& fleet) {
  Timeline timeline(fleet);
  fleet.SetStoreUp(false);
  fleet.Kill(fleet.All(kCoordinator));
  const Fleet::Nodes matchers = fleet.All(kMatcher);
  for (size_t turn = 0; turn < 2 * matchers.size(); ++turn) {
    timeline.Run(Duration(10min) / (2 * matchers.size()) - 3s);
    if (turn == matchers.size()) fleet.Kill(fleet.Pick(fleet.All(kHost), 0.33));
    const Undo undo = Silence(fleet, {matchers[turn % matchers.size()]}, 0);
    timeline.Run(1s);
    undo();
    timeline.Run(2s);
  }
  return timeline.Mean();
}

Fleet::Options RandomOptions(uint64_t seed) {
  Random random(seed);
  Fleet::Options options{.seed = seed, .bursty = true};
  options.regions = 1 + static_cast<int>(random.Next() % 3);
  options.matchers = 2 + static_cast<int>(random.Next() % 2);
  options.hosts = 6 + static_cast<int>(random.Next() % 7);
  const double lanes = options.hosts * (0.1 + 0.4 * random.Uniform());
  options.need = lanes * (0.2 + 0.8 * random.Uniform());
  const uint64_t caps = random.Next() % 3;
  if (caps != 0) options.region_cap = 1.2 * lanes;
  if (caps != 1) options.fleet_cap = lanes * options.regions;
  return options;
}

void RandomSplits(Fleet& fleet, uint64_t seed) {
  Random random(Random::Mix(seed));
  std::multimap<Duration, Undo> undos;
  const auto some = [&](Fleet::Kind kind) {
    return fleet.Pick(fleet.All(kind), std::clamp(1.8 * random.Uniform() - 0.2, 0.0, 1.0));
  };
  const auto one = [&](Fleet::Kind kind) { return Fleet::Nodes{fleet.Pick(fleet.All(kind), 1).front()}; };
  const auto fault = [&]() -> Undo {
    switch (const uint64_t kind = random.Next() % 12) {
      case 0:
      case 1:
      case 2: {
        Fleet::Nodes island = some(kHost);
        island.push_back(one(kMatcher).front());
        return [&fleet, cut = fleet.Isolate(island)] { fleet.Heal(cut); };
      }
      case 3: {
        const Fleet::Nodes hosts = some(kHost);
        return [&fleet, cut = fleet.Cut(hosts, one(kMatcher))] { fleet.Heal(cut); };
      }
      case 4:
        return Silence(fleet, fleet.All(kCoordinator), random.Next());
      case 5:
        fleet.SetStoreUp(false);
        return [&fleet] { fleet.SetStoreUp(true); };
      case 6:
        return Silence(fleet, one(kMatcher), random.Next());
      case 7:
        for (int i = 0; i < 4; ++i) fleet.Add(kHost, 0);
        return [] {};
      default:
        const Fleet::Nodes nodes = kind < 10 ? some(kHost) : kind == 10 ? one(kMatcher) : some(kCoordinator);
        fleet.Kill(nodes);
        kind == 8 ? fleet.Start(nodes) : fleet.Resume(nodes);
        return [] {};
    }
  };
  constexpr Duration kStep = 50ms;
  fleet.Run(FromSeconds(2 + 6 * random.Uniform()));
  for (Duration at{}; at < 40s; at += kStep) {
    for (double chance = 0.4 * Seconds(kStep); random.Uniform() < chance; chance = 0.4) {
      const Duration length = FromSeconds(25 * random.Uniform() * random.Uniform());
      undos.emplace(at + length, fault());
    }
    while (!undos.empty() && undos.begin()->first <= at) undos.extract(undos.begin()).mapped()();
    fleet.Run(kStep);
  }
  for (const auto& [at, undo] : undos) undo();
  fleet.Steady();
}

Fleet::Figures RandomFaults(Fleet& fleet, uint64_t seed) {
  Random random(Random::Mix(seed));
  Timeline timeline(fleet);
  std::multimap<Duration, Undo> undos;
  constexpr Duration kStep = 50ms;
  fleet.Run(FromSeconds(2 + 6 * random.Uniform()));
  for (Duration at{}; at < 40s; at += kStep) {
    if (random.Uniform() < 0.7 * Seconds(kStep))
      undos.emplace(at + FromSeconds(12 * random.Uniform() * random.Uniform()), RandomFault(fleet, random));
    while (!undos.empty() && undos.begin()->first <= at) undos.extract(undos.begin()).mapped()();
    timeline.Run(kStep);
  }
  for (const auto& [at, undo] : undos) undo();
  fleet.Steady();
  return timeline.Mean();
}

}  // namespace tariff::budget
