#include "lab/whatif/decisions.h"

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "tariff/policy/named.h"

namespace tariff::lab::whatif {
namespace {

using Json = nlohmann::json;

constexpr size_t kFewestLines = 100;
// An estimate counts as so many outcomes that agree with it.
constexpr double kPriorOutcomes = 10;

struct Mean {
  void Add(double number) {
    sum += number;
    ++count;
  }
  double sum = 0;
  double count = 0;
};

class ProductReader {
 public:
  ProductReader(const PipelinePtr& pipeline, const wire::Policy& policy)
      : policy_(policy), catalog_(pipeline->catalog()), product_{pipeline} {
    product_.held.resize(policy.classes_size());
  }

  // False if the line names what the policy lacks.
  bool Add(const Json& line) {
    const auto host = PlaceOfHost(line.at("host"));
    const auto first = PlaceOfHost(line.value("first_host", line.at("host")));
    const std::optional<int> depth = catalog_.FindDepth(line.at("depth").get<std::string>());
    if (!host || !first || !depth) return false;
    const int first_stages = line.value("first_stages", 0);
    for (int at = 0; const Stage& stage : catalog_.depths()[*depth].stages)
      product_.held[at++ < first_stages ? first->second : host->second] |= ScorerSet{1} << stage.scorer;
    if (first_stages > 0) product_.handoffs.insert({*depth, first_stages, first->second, host->second});

    Decisions::Request& request = product_.requests.emplace_back();
    request.region = host->first;
    const auto weight = policy_.surface_weights().find(line.value("surface", ""));
    request.value = line.at("value").get<float>() * product_.pipeline->weight() *
                    static_cast<float>(weight == policy_.surface_weights().end() ? 1 : weight->second);
    for (const Depth& each : catalog_.depths())
      request.gain.push_back(line.at("estimated_gain").value(each.name, 0.F));
    const Json costs = line.value("item_cost_us", Json::object());
    for (int scorer = 0; scorer < catalog_.scorer_count(); ++scorer) {
      const float cost = request.item_cost_us.emplace_back(costs.value(catalog_.scorers()[scorer].name, 0.F));
      if (cost > 0) costs_[scorer].Add(cost);
    }
    if (line.contains("quality") && line.contains("baseline_quality")) {
      observed_[*depth].Add(line["quality"].get<double>() - line["baseline_quality"].get<double>());
      expected_[*depth].Add(request.gain[*depth]);
    }
    return true;
  }

  Decisions::Product Take(std::vector<std::string>& assumptions) {
    std::vector<float> factors(catalog_.depth_count(), 1);
    for (int depth = 0; depth < catalog_.depth_count(); ++depth) {
      if (expected_[depth].sum <= 0) continue;
      const double prior = kPriorOutcomes * expected_[depth].sum / expected_[depth].count;
      factors[depth] = static_cast<float>((observed_[depth].sum + prior) / (expected_[depth].sum + prior));
    }
    for (Decisions::Request& request : product_.requests) {
      for (int depth = 0; depth < catalog_.depth_count(); ++depth) request.gain[depth] *= factors[depth];
      for (int scorer = 0; scorer < catalog_.scorer_count(); ++scorer) {
        if (request.item_cost_us[scorer] > 0) continue;
        const Mean& mean = costs_[scorer];
        request.item_cost_us[scorer] = mean.count > 0 ? static_cast<float>(mean.sum / mean.count)
                                                      : catalog_.scorers()[scorer].item_cost_us;
      }
    }
    if (std::ranges::none_of(observed_, &Mean::count))
      assumptions.push_back("The log has no qualities of " + catalog_.product() +
                            ", so its estimates are believed.");
    if (std::ranges::none_of(costs_, &Mean::count))
      assumptions.push_back("The log has no costs of " + catalog_.product() +
                            ", so the policy's are believed.");
    return std::move(product_);
  }

 private:
  // Its region and class.
  std::optional<std::pair<int, int>> PlaceOfHost(const Json& name) const {
    const std::pair<std::string, std::string> parts = absl::StrSplit(name.get<std::string>(), '/');
    const std::optional<int> region = PlaceOf(policy_.regions(), parts.first);
    const std::optional<int> hardware = PlaceOf(policy_.classes(), parts.second);
    return region && hardware ? std::optional(std::pair(*region, *hardware)) : std::nullopt;
  }

  const wire::Policy& policy_;
  const Catalog& catalog_;
  Decisions::Product product_;
  std::array<Mean, kMaxScorers> costs_{};
  std::array<Mean, kMaxDepths> observed_{};
  std::array<Mean, kMaxDepths> expected_{};
};

// Lines a second between the 5th and the 95th percentile, so that a stray one changes nothing.
double LineRate(std::vector<double> unix_ms) {
  std::ranges::sort(unix_ms);
  const size_t first = unix_ms.size() / 20;
  const size_t last = unix_ms.size() - 1 - first;
  return 1e3 * static_cast<double>(last - first) / (unix_ms[last] - unix_ms[first]);
}

}  // namespace

absl::StatusOr<Decisions> ParseDecisions(std::string_view text, const std::string& source,
                                         const wire::Policy& policy) {
  const Pipelines pipelines(policy, nullptr);
  std::map<std::string, ProductReader> readers;
  std::vector<double> times;
  size_t used = 0;
  size_t unknown = 0;
  const std::vector<absl::string_view> lines =
      absl::StrSplit(absl::string_view(text.data(), text.size()), '\n');
  for (size_t at = 0; at < lines.size(); ++at) {
    // A matcher may still be writing the last.
    if (absl::StripAsciiWhitespace(lines[at]).empty() ||
        (at > 0 && at + 1 == lines.size() && !Json::accept(lines[at])))
      continue;
    try {
      const Json line = Json::parse(lines[at]);
      if (line.contains("refused")) continue;
      const PipelinePtr& pipeline = pipelines.Named(line.value("product", ""));
      // An experiment's estimates were made to steer it, so it counts only as traffic.
      const bool steered = line.value("holdout", false) || line.value("explored", false);
      const bool known =
          pipeline &&
          (steered || readers.try_emplace(pipeline->name(), pipeline, policy).first->second.Add(line));
      if (known) times.push_back(line.at("unix_ms"));
      used += known && !steered ? 1 : 0;
      unknown += known ? 0 : 1;
    } catch (const Json::exception& error) {
      return absl::InvalidArgumentError(
          absl::StrCat(source, ":", at + 1, ": not a line of a decision log: ", error.what()));
    }
  }
  const std::string lacking =
      absl::StrCat(unknown, " lines name a product, depth, region or class that the policy lacks.");
  if (used < kFewestLines)
    return absl::InvalidArgumentError(absl::StrCat(source, " has ", used, " usable decisions, and ",
                                                   kFewestLines, " are needed. ", lacking));
  const double rate = LineRate(std::move(times)) / policy.sample_share();
  if (!std::isfinite(rate))
    return absl::InvalidArgumentError(
        "the rate cannot be told, since the log spans no time or the policy's sample_share is 0");
  Decisions decisions{.policy = policy, .rate = rate / static_cast<double>(used)};
  decisions.assumptions.push_back(absl::StrFormat(
      "At the policy's sample_share of %g, the log stands for a steady %.0f requests a second.",
      policy.sample_share(), rate));
  if (unknown > 0) decisions.assumptions.push_back(lacking + " They are left out.");
  for (auto& [name, reader] : readers) decisions.products.push_back(reader.Take(decisions.assumptions));
  return decisions;
}

}  // namespace tariff::lab::whatif
