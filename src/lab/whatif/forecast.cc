#include "lab/whatif/forecast.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "absl/functional/function_ref.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "lab/check/optimum.h"
#include "tariff/admin/figures.h"
#include "tariff/admin/text.h"
#include "tariff/control/offers.h"
#include "tariff/policy/budgets.h"
#include "tariff/policy/lane_weights.h"
#include "tariff/policy/named.h"

namespace tariff::lab::whatif {
namespace {

using check::Market;

// For all products together. It keeps a case to seconds, at a sampling error of a few percent.
constexpr size_t kMostBuyers = 4000;
// A refusal costs this many times the mean request's best depth, so baselines come first.
constexpr double kRefusalCost = 100;
constexpr double kPrecision = 1e-3;
// A fleet is large enough if it falls short by no more than this, which is a few times the solver's error.
constexpr double kShortfall = 3 * kPrecision;
// Queues cost a full fleet some depth, so one that is to match a fleet with time to spare needs this much
// more. journal/accelerators.md has the runs.
constexpr double kRoomForQueues = 1.1;
constexpr double kMostTraffic = 1e4;
constexpr int kMostDoublings = 8;

struct Variant {
  std::string title;
  // By pool, which is region * classes + class.
  std::vector<double> hosts;
  // PRODUCT/SCORER or SCORER, if one is bigger.
  std::string scorer{};
  double cost = 1;
  double gain = 1;
  double traffic = 1;
};

std::optional<int> ScorerNamed(const Catalog& catalog, const std::string& name) {
  const std::string own = catalog.product() + "/";
  return catalog.FindScorer(name.starts_with(own) ? name.substr(own.size()) : name);
}

// One variant as a linear program. Costs are in lane-milliseconds, and the last pool is that of refusals.
class Program {
 public:
  Program(const Decisions& decisions, const Variant& variant)
      : policy_(decisions.policy), variant_(variant), classes_(policy_.classes_size()) {
    market_.pools = static_cast<int>(variant.hosts.size()) + 1;
    AddLimits();
    double rate = 0;
    for (const Decisions::Product& product : decisions.products) {
      const size_t count = product.requests.size();
      const size_t buyers = std::min(count, kMostBuyers / decisions.products.size());
      for (size_t at = 0; at < buyers; ++at) {
        const Decisions::Request& request = product.requests[at * count / buyers];
        const double weight = variant.traffic * product.rate / static_cast<double>(buyers);
        AddBuyer(product, request, weight);
        scale_ += weight * request.value * std::ranges::max(request.gain);
        rate += weight;
      }
    }
    scale_ = scale_ > 0 ? scale_ / rate : 1;
    for (const Market::Buyer& buyer : market_.buyers)
      market_.offers[buyer.begin].worth = static_cast<float>(-kRefusalCost * scale_);
  }

  Forecast::Result Solve(std::vector<double>& prices) const {
    if (market_.limits.empty()) return {.title = variant_.title, .refused_share = 1};
    const check::Optimum best = check::Solve(market_, scale_, kPrecision);
    // A further host adds nothing where only a budget binds.
    prices.assign(variant_.hosts.size(), 0);
    for (size_t limit = 0; limit < host_limits_; ++limit)
      prices[market_.limits[limit].pools.front()] = best.limit_prices[limit];
    Forecast::Result result{variant_.title};
    double all = 0;
    for (size_t at = 0; at < market_.offers.size(); ++at) {
      const Market::Offer& offer = market_.offers[at];
      all += best.taken[at];
      result.lanes += 1e-3 * best.taken[at] * (offer.cost + offer.first_cost);
      const bool refusal = offer.pool == market_.pools - 1;
      (refusal ? result.refused_share : result.worth) += best.taken[at] * (refusal ? 1 : offer.worth);
    }
    result.refused_share /= all;
    return result;
  }

 private:
  void AddLimits() {
    std::vector<std::vector<int>> pools(policy_.regions_size() + 1);
    for (int pool = 0; pool < std::ssize(variant_.hosts); ++pool) {
      const double own = variant_.hosts[pool] * policy_.classes(pool % classes_).lanes();
      if (own == 0) continue;
      market_.limits.push_back({1e3 * own * policy_.host_budget(), {pool}});
      pools[pool / classes_].push_back(pool);
      pools.back().push_back(pool);
    }
    host_limits_ = market_.limits.size();
    std::vector<double> weights(variant_.hosts.size());
    for (int pool = 0; pool < std::ssize(weights); ++pool)
      weights[pool] = LaneWeight(policy_, pool % classes_);
    // A cap stays as it is when hosts come or go.
    for (size_t scope = 0; const std::optional<double>& cap : CapLanes(policy_)) {
      if (cap.value_or(0) > 0 && !pools[scope].empty())
        market_.limits.push_back({1e3 * *cap, pools[scope], weights});
      ++scope;
    }
  }

  double RoundTripMs(int from, int to) const {
    for (const auto& [a, b] : {std::pair(from, to), {to, from}}) {
      const auto& stated = policy_.regions(a).rtt_ms();
      if (const auto found = stated.find(policy_.regions(b).name()); found != stated.end())
        return found->second;
    }
    return from == to ? 0 : HUGE_VAL;
  }

  void AddBuyer(const Decisions::Product& product, const Decisions::Request& request, double weight) {
    const auto begin = static_cast<uint32_t>(market_.offers.size());
    market_.offers.push_back({.pool = static_cast<uint16_t>(market_.pools - 1)});
    const Catalog& catalog = product.pipeline->catalog();
    for (int hardware = 0; hardware < classes_; ++hardware) {
      const DepthSet held = catalog.DepthsWith(product.held[hardware]);
      for (int depth = 0; depth < catalog.depth_count(); ++depth) {
        if (Has(held, depth)) AddOffers(product, request, {depth, 0, hardware, hardware});
      }
    }
    for (const Decisions::Handoff& way : product.handoffs) {
      if (Has(catalog.enabled(), way.depth)) AddOffers(product, request, way);
    }
    market_.buyers.push_back({weight, begin, static_cast<uint32_t>(market_.offers.size())});
  }

  // One for each region in which it fits the deadline.
  void AddOffers(const Decisions::Product& product, const Decisions::Request& request,
                 const Decisions::Handoff& way) {
    const Pipeline& pipeline = *product.pipeline;
    const Catalog& catalog = pipeline.catalog();
    const int bigger = ScorerNamed(catalog, variant_.scorer).value_or(-1);
    Market::Offer offer{.depth = static_cast<uint16_t>(way.depth)};
    double time_ms = 0;
    const Stage& baseline = catalog.depths()[kBaseline].stages.front();
    for (int at = 0; const Stage& stage : catalog.depths()[way.depth].stages) {
      // The baseline runs first, so a wider first stage takes a second call.
      const int calls = at == 0 && stage.scorer == baseline.scorer && stage.items > baseline.items ? 2 : 1;
      const bool first = at++ < way.first_stages;
      const int hardware = first ? way.first_class : way.second_class;
      const auto [pace, call_ms] = product.hardware[hardware][stage.scorer];
      const double ms = (1e-3 * stage.items * request.item_cost_us[stage.scorer] * pace + calls * call_ms) *
                        (stage.scorer == bigger ? variant_.cost : 1);
      (first ? offer.first_cost : offer.cost) += static_cast<float>(ms);
      time_ms += ms / policy_.classes(hardware).lanes();
    }
    int without = way.depth;
    while (bigger >= 0 && without != kBaseline && Has(catalog.Using(bigger), without))
      without = catalog.depths()[without].parent;
    offer.worth = request.value * std::lerp(request.gain[without], request.gain[way.depth],
                                            static_cast<float>(variant_.gain));
    for (int region = 0; region < policy_.regions_size(); ++region) {
      offer.first_pool = region * classes_ + way.first_class;
      offer.pool = region * classes_ + way.second_class;
      const double left_ms = Millis(pipeline.deadline()) - RoundTripMs(request.region, region);
      if (variant_.hosts[offer.pool] > 0 && variant_.hosts[offer.first_pool] > 0 &&
          time_ms <= kUsableTime * left_ms)
        market_.offers.push_back(offer);
    }
  }

  const wire::Policy& policy_;
  const Variant& variant_;
  int classes_;
  Market market_;
  size_t host_limits_ = 0;
  double scale_ = 0;
};

absl::Status Bad(const char* flag, const std::string& question, const char* form) {
  return absl::InvalidArgumentError(
      absl::StrCat(flag, " ", question, ": give ", form, ", with the policy's names and numbers above 0"));
}

bool ReadFactor(const std::string& text, double& factor) {
  return absl::SimpleAtod(text, &factor) && factor > 0 && factor <= 1e9;
}

absl::StatusOr<std::vector<Variant>> Variants(const Decisions& decisions, const Variant& today,
                                              const Questions& questions) {
  const wire::Policy& policy = decisions.policy;
  const int classes = policy.classes_size();
  std::vector<Variant> all = {today};
  const auto add = [&](std::string title) -> Variant& {
    return all.emplace_back(Variant{std::move(title), today.hosts});
  };
  for (const std::string& question : questions.bigger_models) {
    std::vector<std::string> parts = absl::StrSplit(question, ':');
    if (parts.size() == 2) parts.emplace_back("1");
    Variant& it = add("model " + question);
    it.scorer = parts[0];
    const auto has_it = [&](const auto& product) {
      return ScorerNamed(product.pipeline->catalog(), it.scorer).has_value();
    };
    if (parts.size() != 3 || !ReadFactor(parts[1], it.cost) || !ReadFactor(parts[2], it.gain) ||
        std::ranges::none_of(decisions.products, has_it))
      return Bad("--bigger-model", question, "[PRODUCT/]SCORER:COST[:GAIN]");
  }
  for (const std::string& question : questions.hosts) {
    const std::vector<std::string> parts = absl::StrSplit(question, ':');
    const std::optional<int> hardware =
        parts.size() == 2 ? PlaceOf(policy.classes(), parts[0]) : std::nullopt;
    double factor = 0;
    if ((parts.size() > 1 && !hardware) || (parts.back() != "0" && !ReadFactor(parts.back(), factor)))
      return Bad("--hosts", question, "[CLASS:]FACTOR");
    for (int pool = 0; double& hosts : add("hosts " + question).hosts)
      hosts *= pool++ % classes == hardware || !hardware ? factor : 1;
  }
  for (const std::string& question : questions.lost_regions) {
    const std::optional<int> region = PlaceOf(policy.regions(), question);
    if (!region) return absl::InvalidArgumentError("--lose: the policy has no region " + question);
    for (int pool = 0; double& hosts : add(question + " lost").hosts)
      hosts *= pool++ / classes == region ? 0 : 1;
  }
  for (const std::string& question : questions.traffic) {
    if (!ReadFactor(question, add("traffic " + question).traffic) || all.back().traffic > kMostTraffic)
      return absl::InvalidArgumentError(
          absl::StrCat("--traffic ", question, ": give a factor above 0, and up to ", kMostTraffic));
  }
  return all;
}

int64_t HostsInStep(const Variant& variant) {
  return static_cast<int64_t>(
      std::ceil(std::reduce(variant.hosts.begin(), variant.hosts.end()) * variant.traffic));
}

// The fewest hosts that are `enough`, to within half a percent.
std::optional<int64_t> FewestHosts(const Decisions& decisions, const Variant& variant,
                                   absl::FunctionRef<bool(const Forecast::Result&)> enough) {
  const double today = std::reduce(variant.hosts.begin(), variant.hosts.end());
  const auto suffice = [&](int64_t hosts) {
    Variant scaled = variant;
    for (double& of_pool : scaled.hosts) of_pool *= static_cast<double>(hosts) / today;
    std::vector<double> prices;
    return enough(Program(decisions, scaled).Solve(prices));
  };
  int64_t too_few = 0;
  int64_t hosts = HostsInStep(variant);
  for (int doublings = 0; !suffice(hosts); ++doublings) {
    if (doublings == kMostDoublings) return std::nullopt;
    too_few = std::exchange(hosts, 2 * hosts);
  }
  while (hosts - too_few > 1 + hosts / 200) {
    const int64_t middle = std::midpoint(too_few, hosts);
    (suffice(middle) ? hosts : too_few) = middle;
  }
  return hosts;
}

Forecast::Size SizeFor(const Decisions& decisions, const Variant& variant, const Forecast::Result& today) {
  const auto serves_all = [](const Forecast::Result& it) { return it.refused_share <= kShortfall; };
  const auto as_today = [&](const Forecast::Result& it) {
    return serves_all(it) && it.worth >= (1 - kShortfall) * variant.traffic * today.worth;
  };
  std::optional<int64_t> hosts = FewestHosts(decisions, variant, as_today);
  // Hosts that grow with the traffic are as full as today's, whose queues are in the comparison already.
  if (const int64_t in_step = HostsInStep(variant); hosts && *hosts < in_step)
    hosts = std::min<int64_t>(std::llround(static_cast<double>(*hosts) * kRoomForQueues), in_step);
  return {variant.traffic, hosts, FewestHosts(decisions, variant, serves_all)};
}

absl::Status AddPurchases(const wire::Policy& policy, const Variant& today, std::span<const double> prices,
                          const Questions& questions, Forecast& forecast) {
  std::vector<double> costs(policy.classes_size(), questions.host_costs.empty() ? 1 : 0);
  for (const std::string& question : questions.host_costs) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(question, absl::MaxSplits(':', 1));
    const std::optional<int> hardware = PlaceOf(policy.classes(), parts.first);
    if (!hardware || !ReadFactor(parts.second, costs[*hardware]))
      return Bad("--host-cost", question, "CLASS:AMOUNT");
  }
  for (int pool = 0; pool < std::ssize(prices); ++pool) {
    if (today.hosts[pool] == 0) continue;
    const auto& hardware = policy.classes(pool % policy.classes_size());
    const double cost = costs[pool % policy.classes_size()];
    if (cost == 0) return absl::InvalidArgumentError("--host-cost lacks the class " + hardware.name());
    forecast.purchases.push_back(
        {.hardware = hardware.name(),
         .region = policy.regions(pool / policy.classes_size()).name(),
         .price = prices[pool],
         .worth_by_price = 1e3 * prices[pool] * hardware.lanes() * policy.host_budget(),
         .cost = cost});
  }
  std::ranges::stable_sort(forecast.purchases, std::greater(), &Purchase::WorthPerCost);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Forecast> MakeForecast(const Decisions& decisions, Questions questions) {
  const wire::Policy& policy = decisions.policy;
  Variant today{"today", {}};
  for (int region = 0; region < policy.regions_size(); ++region) {
    for (int hardware = 0; hardware < policy.classes_size(); ++hardware)
      today.hosts.push_back(ExpectedHosts(policy, region, hardware));
  }
  if (std::ranges::max(today.hosts) == 0)
    return absl::InvalidArgumentError("the policy expects no hosts; give each region its `hosts`");
  if (questions.bigger_models.empty() && questions.hosts.empty() && questions.lost_regions.empty() &&
      questions.traffic.empty())
    questions.hosts = {"0.8", "1.2"};
  const absl::StatusOr<std::vector<Variant>> variants = Variants(decisions, today, questions);
  if (!variants.ok()) return variants.status();
  Forecast forecast{decisions.assumptions};
  forecast.assumptions.emplace_back("A class holds only the scorers that the log shows it running.");
  forecast.assumptions.emplace_back(
      "Each case is the best allocation, without queues. A fleet gets a few percent less.");
  for (const Variant& variant : *variants) {
    std::vector<double> prices;
    forecast.cases.push_back(Program(decisions, variant).Solve(prices));
    if (forecast.cases.size() > 1) continue;
    if (absl::Status priced = AddPurchases(policy, today, prices, questions, forecast); !priced.ok())
      return priced;
  }
  for (const Variant& variant : std::span(*variants).last(questions.traffic.size()))
    forecast.sizes.push_back(SizeFor(decisions, variant, forecast.cases.front()));
  return forecast;
}

std::string ToText(const Forecast& forecast) {
  using figures::Figure;
  std::vector<figures::Row> cases = {{"CASE", "WORTH/S", "OF TODAY'S", "LANES", "REFUSED"}};
  for (const Forecast::Result& it : forecast.cases) {
    cases.push_back({it.title, absl::StrCat(it.worth),
                     figures::Percent(it.worth, forecast.cases.front().worth), figures::Lanes(it.lanes),
                     figures::Percent(it.refused_share, 1)});
  }
  std::vector<figures::Row> sizes = {{"TRAFFIC", "HOSTS FOR TODAY'S DEPTH", "FOR BASELINES ALONE"}};
  const auto count = [](std::optional<int64_t> hosts) {
    return hosts ? absl::StrCat(*hosts) : "none suffice";
  };
  for (const Forecast::Size& it : forecast.sizes)
    sizes.push_back(
        {absl::StrCat(it.traffic, " times"), count(it.for_todays_worth), count(it.for_baselines)});
  std::vector<figures::Row> purchases = {{"ONE MORE HOST", "WORTH/S", "FOR ITS COST"}};
  for (const Purchase& it : forecast.purchases)
    purchases.push_back(
        {it.region + "/" + it.hardware, Figure(it.worth_by_price), Figure(it.WorthPerCost())});
  return absl::StrCat(Table("lrrrr", cases), "\n", forecast.sizes.empty() ? "" : Table("lrr", sizes) + "\n",
                      Table("lrr", purchases), "\n", absl::StrJoin(forecast.assumptions, "\n"), "\n");
}

std::string ToJson(const Forecast& forecast) {
  nlohmann::ordered_json json = {{"assumptions", forecast.assumptions}};
  for (const Forecast::Result& it : forecast.cases)
    json["cases"].push_back(
        {{"title", it.title}, {"worth", it.worth}, {"lanes", it.lanes}, {"refused_share", it.refused_share}});
  const auto count = [](std::optional<int64_t> hosts) {
    return hosts ? nlohmann::ordered_json(*hosts) : nlohmann::ordered_json();
  };
  for (const Forecast::Size& it : forecast.sizes)
    json["sizes"].push_back({{"traffic", it.traffic},
                             {"hosts_for_todays_depth", count(it.for_todays_worth)},
                             {"hosts_for_baselines", count(it.for_baselines)}});
  for (const Purchase& it : forecast.purchases)
    json["purchases"].push_back(
        {{"class", it.hardware}, {"region", it.region}, {"worth", it.worth_by_price}, {"cost", it.cost}});
  return json.dump() + "\n";
}

}  // namespace tariff::lab::whatif
