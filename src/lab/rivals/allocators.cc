#include "lab/rivals/allocators.h"

#include <algorithm>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "fmt/format.h"
#include "lab/rivals/markets.h"
#include "lab/rivals/naive.h"
#include "lab/rivals/reference.h"

namespace tariff::lab {
namespace {

struct Settings {
  std::vector<double> numbers;

  double operator[](size_t index) const { return numbers[index]; }
};
using MarketMaker = std::function<std::unique_ptr<Market>(uint64_t seed)>;

// Serves at home, or in the nearest region that is left.
class NearestRouter final : public RegionRouter {
 public:
  void Adopt(Time /*now*/, const SnapshotPtr& snapshot, int home) override {
    order_ = rivals::ByDistance(*snapshot, home);
  }
  int Route(Time /*now*/, frame::Work& /*work*/, RegionSet usable, RegionSet /*lost*/) override {
    return *std::ranges::find_if(order_, [usable](int region) { return ((usable >> region) & 1) != 0; });
  }

 private:
  std::vector<int> order_;
};

Parts WithoutAffinity(Parts parts = {}) {
  parts.abilities.affinity = false;
  parts.host = [](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes, Ledger* ledger) {
    config.tells_warm_from_cold = false;
    return MakeHost(std::move(config), network, ranker, lanes, ledger);
  };
  return parts;
}

Parts WithMarket(MarketMaker make, Parts parts = {}) {
  parts = WithoutAffinity(std::move(parts));
  parts.matcher = [make = std::move(make)](MatcherConfig config, Network& network) {
    config.make_market = [make, seed = config.seed] { return make(Random::Mix(seed)); };
    return MakeMatcher(std::move(config), network);
  };
  return parts;
}

Parts WithRouter(decltype(GatewayConfig::make_router) make) {
  Parts parts;
  parts.gateway = [make = std::move(make)](GatewayConfig config, Network& network, ValueModel* model) {
    config.make_router = make;
    return MakeGateway(std::move(config), network, model);
  };
  return parts;
}

Parts AtHome() {
  Parts parts = WithRouter([](uint64_t /*seed*/) { return std::make_unique<NearestRouter>(); });
  // So that the planner divides the budgets for traffic that stays at home.
  parts.coordinator = [](CoordinatorConfig config, Network& network, Store& store) {
    if (config.first_policy) config.first_policy->set_max_abroad_share(0);
    return MakeCoordinator(std::move(config), network, store);
  };
  return parts;
}

Parts Unlearning(const Settings& /*settings*/) {
  Parts parts;
  parts.coordinator = [](CoordinatorConfig config, Network& network, Store& store) {
    if (config.first_policy) config.first_policy->mutable_learning()->set_off(true);
    return MakeCoordinator(std::move(config), network, store);
  };
  return parts;
}

Parts Fixed(const Settings& s) {
  return WithMarket([s](uint64_t seed) { return rivals::MakeFixed(seed, s[0]); }, AtHome());
}
Parts Brownout(const Settings& s) {
  return WithMarket([s](uint64_t seed) { return rivals::MakeBrownout(seed, s[0]); }, AtHome());
}
template <rivals::DcafCosts kCosts>
Parts Dcaf(const Settings& s) {
  return WithMarket([s](uint64_t seed) { return rivals::MakeDcaf(seed, s[0], s[1], kCosts); }, AtHome());
}
Parts Simple(const Settings& s) {
  rivals::SimpleSettings settings{s[0], s[1], s[2], s.numbers.size() > 3 ? s[3] : 0};
  Parts parts = WithMarket([settings](uint64_t /*seed*/) { return rivals::MakeSimple(settings); }, AtHome());
  parts.abilities.affinity = settings.spill > 0;
  return parts;
}
template <bool kHandoffs, bool kAffinity>
Parts Reference(const Settings& s) {
  Parts parts;
  parts.abilities = {.handoffs = kHandoffs, .affinity = kAffinity};
  parts.play = [abilities = parts.abilities, backlog = s[0]](const Scenario& scenario, bool score,
                                                             const std::vector<RunSink*>& sinks) {
    return rivals::PlayReference(scenario, abilities, backlog, score, sinks);
  };
  return parts;
}
template <auto kMakeRouter>
Parts Stale(const Settings& /*s*/) {
  return WithMarket(rivals::MakeStaleMarket, WithRouter(kMakeRouter));
}
Parts Naive(const Settings& s) {
  Parts parts;
  parts.abilities.affinity = false;
  parts.needs_cells = true;
  parts.coordinator = rivals::MakeNaiveCoordinator;
  parts.matcher = rivals::MakeNaiveBalancer;
  parts.host = rivals::MakeNaiveHost;
  parts.gateway = [s](const GatewayConfig& config, Network& network, ValueModel* model) {
    return rivals::MakeNaiveGateway(config, network, model, s[0]);
  };
  return parts;
}

struct Allocator {
  std::string_view name;
  std::string_view usage;
  std::vector<double> defaults;
  Parts (*make)(const Settings&);
};

// journal/rival-allocators.md says how the defaults were tuned.
std::vector<Allocator> Allocators() {
  return {
      {kOwnAllocator, "", {}, [](const Settings&) { return Parts{}; }},
      {"simple", "[:BACKLOG[:GAIN[:SLOPE]]]", {0.3, 8, 1}, Simple},
      {"simple-hashed", "[:BACKLOG[:GAIN[:SLOPE[:SPILL]]]]", {0.3, 8, 1, 0.5}, Simple},
      {"fixed", "[:UTILISATION]", {1.2}, Fixed},
      {"brownout", "[:LATENCY]", {0.85}, Brownout},
      {"dcaf", "[:UTILISATION[:LATENCY]]", {1.0, 0.9}, Dcaf<rivals::DcafCosts::kOwn>},
      {"dcaf-mean-cost", "[:UTILISATION[:LATENCY]]", {1.05, 0.9}, Dcaf<rivals::DcafCosts::kMean>},
      {"naive", "[:SHIFT]", {0.2}, Naive},
      {"no-routing", "", {}, [](const Settings&) { return AtHome(); }},
      {"no-matching", "", {}, [](const Settings&) { return WithMarket(rivals::MakeUnmatched); }},
      {"no-host-choice", "", {}, [](const Settings&) { return WithMarket(rivals::MakeBinding); }},
      {"no-affinity", "", {}, [](const Settings&) { return WithoutAffinity(); }},
      {"no-learning", "", {}, Unlearning},
      {"stale-prices", "", {}, Stale<rivals::MakeStaleRouter>},
      {"stale-everything", "", {}, Stale<rivals::MakeWhollyStaleRouter>},
      {"reference", "[:BACKLOG]", {0.25}, Reference<true, true>},
      {"reference-no-handoffs", "[:BACKLOG]", {0.25}, Reference<false, true>},
      {"reference-no-affinity", "[:BACKLOG]", {0.25}, Reference<true, false>},
  };
}

}  // namespace

absl::StatusOr<Parts> MakeParts(std::string_view spec, const Scenario* simulated) {
  constexpr double kHighestSetting = 20;
  const std::vector<std::string> words = absl::StrSplit(std::string(spec), ':');
  for (Allocator& allocator : Allocators()) {
    if (allocator.name != words.front() || words.size() > allocator.defaults.size() + 1) continue;
    for (size_t i = 1; i < words.size(); ++i) {
      double& setting = allocator.defaults[i - 1];
      if (absl::SimpleAtod(words[i], &setting) && setting > 0 && setting <= kHighestSetting) continue;
      return absl::InvalidArgumentError(
          fmt::format("allocator {}: '{}' is not a number above 0 and at most {}", allocator.name, words[i],
                      kHighestSetting));
    }
    Parts parts = allocator.make({allocator.defaults});
    const bool own_market =
        allocator.name == kOwnAllocator || allocator.name == "no-routing" || allocator.name == "no-affinity";
    parts.abilities.products = own_market || parts.play || allocator.make == Simple;
    if (!parts.play) parts.abilities.handoffs = own_market || allocator.name == "no-learning";
    if (!parts.play || simulated != nullptr) return parts;
    return absl::InvalidArgumentError(
        fmt::format("allocator {} has no processes; only `lab simulate` runs it", allocator.name));
  }
  return absl::InvalidArgumentError(
      fmt::format("no allocator '{}'; there are {}", spec, DescribeAllocators()));
}

std::string DescribeAllocators() {
  std::string text;
  for (const Allocator& allocator : Allocators()) {
    text += fmt::format("{}{}{}", text.empty() ? "" : ", ", allocator.name, allocator.usage);
  }
  return text;
}

}  // namespace tariff::lab
