#include "lab/whatif/decisions.h"

#include <cmath>
#include <functional>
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

// What one class's hosts say of a scorer.
struct Calls {
  void Add(const Json& line, const std::string& scorer, double item_cost_us) {
    if (!line.contains("pace") || !line["pace"].contains(scorer) || item_cost_us <= 0) return;
    items.Add(item_cost_us);
    paced_items.Add(item_cost_us * std::max(line["pace"][scorer].get<double>(), 0.0));
    call_us.Add(std::max(line.at("call_us").value(scorer, 0.0), 0.0));
  }
  Decisions::Hardware Or(double stated_pace) const {
    if (items.count == 0) return {stated_pace};
    return {paced_items.sum / items.sum, 1e-3 * call_us.sum / call_us.count};
  }

  Mean items;
  Mean paced_items;
  Mean call_us;
};

// An experiment's estimates were made to steer it, so it counts only as traffic.
bool IsSteered(const Json& line) { return line.value("holdout", false) || line.value("explored", false); }

class ProductReader {
 public:
  ProductReader(const PipelinePtr& pipeline, const wire::Policy& policy)
      : policy_(policy), catalog_(pipeline->catalog()), product_{pipeline} {
    product_.held.resize(policy.classes_size());
    calls_.resize(policy.classes_size());
  }

  // Notes what an answer shows of hosts and models. Returns its region, or nothing if the line names what the
  // policy lacks.
  std::optional<int> AddAnswer(const Json& line) {
    const auto host = PlaceOfHost(line.at("host"));
    const auto first = PlaceOfHost(line.value("first_host", line.at("host")));
    const std::optional<int> depth = catalog_.FindDepth(line.at("depth").get<std::string>());
    if (!host || !first) return std::nullopt;
    if (IsSteered(line)) return host->first;
    if (!depth) return std::nullopt;
    const int first_stages = line.value("first_stages", 0);
    const Decisions::Request request = RequestOf(line, host->first);
    for (int at = 0; const Stage& stage : catalog_.depths()[*depth].stages) {
      const int hardware = at++ < first_stages ? first->second : host->second;
      product_.held[hardware] |= ScorerSet{1} << stage.scorer;
      calls_[hardware][stage.scorer].Add(line, catalog_.scorers()[stage.scorer].name,
                                         request.item_cost_us[stage.scorer]);
    }
    if (first_stages > 0) product_.handoffs.insert({*depth, first_stages, first->second, host->second});

    for (int scorer = 0; scorer < catalog_.scorer_count(); ++scorer) {
      if (request.item_cost_us[scorer] > 0) costs_[scorer].Add(request.item_cost_us[scorer]);
    }
    if (line.contains("quality") && line.contains("baseline_quality")) {
      observed_[*depth].Add(line["quality"].get<double>() - line["baseline_quality"].get<double>());
      expected_[*depth].Add(request.gain[*depth]);
    }
    return host->first;
  }

  // Counts a request, whether it was answered or refused.
  void AddDemand(const Json& line, std::optional<int> region) {
    ++traffic_;
    if (region && !IsSteered(line)) product_.requests.push_back(RequestOf(line, *region));
  }

  // None unless some host was seen to serve the product.
  size_t usable() const {
    return std::ranges::any_of(product_.held, std::identity()) ? product_.requests.size() : 0;
  }

  Decisions::Product Take(double rate_per_line, std::vector<std::string>& assumptions) {
    product_.rate = rate_per_line * traffic_;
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
    bool paced = false;
    for (int hardware = 0; hardware < policy_.classes_size(); ++hardware) {
      auto& scorers = product_.hardware.emplace_back();
      for (int scorer = 0; scorer < catalog_.scorer_count(); ++scorer) {
        scorers[scorer] = calls_[hardware][scorer].Or(1 / product_.pipeline->Speed(hardware, scorer));
        paced = paced || calls_[hardware][scorer].items.count > 0;
      }
    }
    if (!paced)
      assumptions.push_back("The log has no costs of " + catalog_.product() +
                            "'s calls, so they count as free, and more hosts may be needed than this says.");
    if (std::ranges::none_of(observed_, &Mean::count))
      assumptions.push_back("The log has no qualities of " + catalog_.product() +
                            ", so its estimates are believed.");
    if (std::ranges::none_of(costs_, &Mean::count))
      assumptions.push_back("The log has no costs of " + catalog_.product() +
                            ", so the policy's are believed.");
    return std::move(product_);
  }

 private:
  Decisions::Request RequestOf(const Json& line, int region) const {
    Decisions::Request request;
    request.region = region;
    const auto weight = policy_.surface_weights().find(line.value("surface", ""));
    request.value = line.at("value").get<float>() * product_.pipeline->weight() *
                    static_cast<float>(weight == policy_.surface_weights().end() ? 1 : weight->second);
    for (const Depth& each : catalog_.depths())
      request.gain.push_back(line.at("estimated_gain").value(each.name, 0.F));
    const Json costs = line.value("item_cost_us", Json::object());
    for (const Scorer& scorer : catalog_.scorers())
      request.item_cost_us.push_back(costs.value(scorer.name, 0.F));
    return request;
  }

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
  double traffic_ = 0;
  std::array<Mean, kMaxScorers> costs_{};
  // By class and scorer.
  std::vector<std::array<Calls, kMaxScorers>> calls_;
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

class LogReader {
 public:
  explicit LogReader(const wire::Policy& policy) : policy_(policy), pipelines_(policy, nullptr) {}

  void Add(const Json& line) {
    const PipelinePtr& pipeline = pipelines_.Named(line.value("product", ""));
    if (!pipeline) {
      ++unknown_;
      return;
    }
    ProductReader& reader = readers_.try_emplace(pipeline->name(), pipeline, policy_).first->second;
    const bool refused = line.contains("refused");
    if (!refused) {
      region_ = reader.AddAnswer(line);
      if (!region_) {
        ++unknown_;
        return;
      }
    }
    if (refused && !line.contains("retry")) ++unmarked_refusals_;
    // A request can leave a line at each matcher that it tries, and counts at the first.
    if (line.value("retry", refused)) return;
    reader.AddDemand(line, region_);
    times_.push_back(line.at("unix_ms"));
    refusals_ += refused ? 1 : 0;
  }

  absl::StatusOr<Decisions> Finish(const std::string& source) {
    size_t used = 0;
    for (const auto& [name, reader] : readers_) used += reader.usable();
    const std::string lacking =
        absl::StrCat(unknown_, " lines name a product, depth, region or class that the policy lacks.");
    if (used < kFewestLines)
      return absl::InvalidArgumentError(absl::StrCat(source, " has ", used, " usable decisions, and ",
                                                     kFewestLines, " are needed. ",
                                                     unknown_ > 0 ? lacking : ""));
    const double rate = LineRate(times_) / policy_.sample_share();
    if (!std::isfinite(rate))
      return absl::InvalidArgumentError(
          "the rate cannot be told, since the log spans no time or the policy's sample_share is 0");
    Decisions decisions{.policy = policy_};
    std::vector<std::string>& assumptions = decisions.assumptions;
    assumptions.push_back(absl::StrFormat(
        "At the policy's sample_share of %g, the log stands for a steady %.0f requests a second.",
        policy_.sample_share(), rate));
    if (unknown_ > 0) assumptions.push_back(lacking + " They are left out.");
    if (refusals_ > 0)
      assumptions.emplace_back(
          "That includes what matchers refused, but no request that was refused before it reached one.");
    if (unmarked_refusals_ > 0)
      assumptions.push_back(absl::StrCat(unmarked_refusals_,
                                         " refusals by an earlier release cannot be told from their retries, "
                                         "and are left out. So more hosts are needed than this says."));
    for (auto& [name, reader] : readers_) {
      if (reader.usable() == 0) {
        assumptions.push_back("The log has no ordinary answer of " + name + ", so its traffic is left out.");
      } else {
        decisions.products.push_back(reader.Take(rate / static_cast<double>(times_.size()), assumptions));
      }
    }
    return decisions;
  }

 private:
  const wire::Policy& policy_;
  const Pipelines pipelines_;
  std::map<std::string, ProductReader> readers_;
  // Of the last answer. A refusal names no host, but a matcher's lines are all of one region.
  std::optional<int> region_;
  std::vector<double> times_;
  size_t unknown_ = 0;
  size_t refusals_ = 0;
  size_t unmarked_refusals_ = 0;
};

}  // namespace

absl::StatusOr<Decisions> ParseDecisions(std::string_view text, const std::string& source,
                                         const wire::Policy& policy) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF"))
    return absl::InvalidArgumentError(source + ":1: the log is in UTF-16; save it as UTF-8");
  LogReader reader(policy);
  const std::vector<absl::string_view> lines =
      absl::StrSplit(absl::string_view(text.data(), text.size()), '\n');
  for (size_t at = 0; at < lines.size(); ++at) {
    // A matcher may still be writing the last.
    if (absl::StripAsciiWhitespace(lines[at]).empty() ||
        (at > 0 && at + 1 == lines.size() && !Json::accept(lines[at])))
      continue;
    try {
      reader.Add(Json::parse(lines[at]));
    } catch (const Json::exception& error) {
      return absl::InvalidArgumentError(
          absl::StrCat(source, ":", at + 1, ": not a line of a decision log: ", error.what()));
    }
  }
  return reader.Finish(source);
}

}  // namespace tariff::lab::whatif
