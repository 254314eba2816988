#include "lab/whatif/study.h"

#include <algorithm>
#include <numeric>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "fmt/format.h"
#include "lab/scaling.h"
#include "lab/sim/parallel.h"
#include "lab/whatif/trial.h"

namespace tariff::lab::whatif {
namespace {

// A trial purchase adds this share to a region's lanes: enough to stand out from the noise.
constexpr double kTrialShare = 0.1;

std::vector<std::string> Words(const std::string& question) { return absl::StrSplit(question, ':'); }

std::optional<double> Factor(const std::string& word, double most = 100) {
  double factor = 0;
  return absl::SimpleAtod(word, &factor) && factor >= 0.01 && factor <= most ? std::optional(factor)
                                                                             : std::nullopt;
}

template <class Named>
std::string Names(const std::vector<Named>& all) {
  std::string names;
  for (const Named& each : all) names += (names.empty() ? "" : ", ") + each.name;
  return names;
}

absl::StatusOr<Case> BiggerModel(const Subject& subject, const std::string& question) {
  const Scenario& today = subject.scenario;
  std::vector<std::string> words = Words(question);
  if (words.size() == 2) words.emplace_back("1");
  const std::optional<fennel::ScorerId> scorer = fennel::FindScorer(words[0]);
  if (words.size() != 3 || !scorer || !Factor(words[1]) || !Factor(words[2])) {
    return absl::InvalidArgumentError(fmt::format(
        "--bigger-model takes SCORER:COST[:GAIN], with one of {} and factors from 0.01 to 100, not '{}'",
        fmt::join(kScorerNames, ", "), question));
  }
  Case what{fmt::format("{} costs {:g}x and gains {:g}x", words[0], *Factor(words[1]), *Factor(words[2])),
            today};
  what.gain[*scorer] = *Factor(words[2]);
  for (HardwareClass& hardware : what.scenario.classes) hardware.speed[*scorer] /= *Factor(words[1]);
  return what;
}

absl::StatusOr<Case> OtherHosts(const Subject& subject, const std::string& question) {
  const Scenario& today = subject.scenario;
  const std::vector<std::string> words = Words(question);
  const std::optional<int> hardware = today.FindClass(words[0]);
  const std::optional<double> factor = Factor(words.back(), 10);
  if (words.size() != (hardware ? 2 : 1) || !factor) {
    return absl::InvalidArgumentError(
        fmt::format("--hosts takes [CLASS:]FACTOR, with one of {} and a factor from 0.01 to 10, not '{}'",
                    Names(today.classes), question));
  }
  Case what{"", today};
  ScaleHosts(what.scenario, *factor, hardware);
  // A rare class may have been rounded to nothing, or to double its share.
  for (size_t region = 0; hardware && region < subject.exact_hosts.size(); ++region) {
    const auto more = static_cast<int>(std::lround(subject.exact_hosts[region][*hardware] * (*factor - 1)));
    const int hosts = today.regions[region].hosts[*hardware] + more;
    if (hosts > 0) what.scenario.regions[region].hosts[*hardware] = hosts;
  }
  const double lanes =
      static_cast<double>(what.scenario.Lanes(std::nullopt)) / static_cast<double>(today.Lanes(std::nullopt));
  what.title = fmt::format("{:g}x the {}hosts ({:+.0f}% lanes)", *factor, hardware ? words[0] + " " : "",
                           100 * (lanes - 1));
  return what;
}

absl::StatusOr<Case> LostRegion(const Subject& subject, const std::string& question) {
  const Scenario& today = subject.scenario;
  Event loss;
  loss.at = today.warmup;
  loss.role = Event::Role::kAll;
  loss.region = today.FindRegion(question);
  if (!loss.region) {
    return absl::InvalidArgumentError(
        fmt::format("--lose takes one of {}, not '{}'", Names(today.regions), question));
  }
  Case what{question + " is lost", today};
  what.scenario.events.push_back(loss);
  return what;
}

absl::StatusOr<std::vector<Case>> CasesFor(const Subject& subject, Questions questions) {
  const Scenario& today = subject.scenario;
  if (questions.bigger_models.empty() && questions.hosts.empty() && questions.lost_regions.empty()) {
    questions = {{"large:2:1.2"}, {"0.8"}, {}, {}};
    if (today.region_count() > 1)
      questions.lost_regions = {std::ranges::max(today.regions, {}, &Region::PeakRate).name};
  }
  std::vector<Case> cases = {{"today", today}};
  for (const auto& [asked, make] : {std::pair{&questions.bigger_models, &BiggerModel},
                                    {&questions.hosts, &OtherHosts},
                                    {&questions.lost_regions, &LostRegion}}) {
    for (const std::string& question : *asked) {
      absl::StatusOr<Case> what = make(subject, question);
      if (!what.ok()) return what.status();
      cases.push_back(*std::move(what));
    }
  }
  return cases;
}

absl::StatusOr<std::vector<Purchase>> PurchasesFor(const Scenario& today,
                                                   const std::vector<std::string>& costs) {
  std::vector<Purchase> purchases;
  purchases.reserve(today.classes.size());
  for (const HardwareClass& hardware : today.classes)
    purchases.push_back({hardware.name, "", 0, 0, 0, costs.empty() ? 1.0 : 0.0});
  bool sound = true;
  for (const std::string& cost : costs) {
    const std::vector<std::string> words = Words(cost);
    const std::optional<int> hardware = today.FindClass(words[0]);
    sound = sound && words.size() == 2 && hardware && Factor(words[1], 1e9);
    if (sound) purchases[*hardware].cost = *Factor(words[1], 1e9);
  }
  if (sound && std::ranges::count(purchases, 0, &Purchase::cost) == 0) return purchases;
  return absl::InvalidArgumentError(
      fmt::format("--host-cost takes CLASS:AMOUNT for each of {}", Names(today.classes)));
}

// A new host brings its share of the budgets with it, and the price says what that lane time is worth.
Purchase InRegion(const Case& today, int hardware, int region, Purchase purchase) {
  const Scenario& scenario = today.scenario;
  const double share =
      std::min({scenario.host_budget, scenario.regions[region].budget, scenario.fleet_budget});
  purchase.region = scenario.regions[region].name;
  purchase.price = today.prices[region][hardware];
  purchase.worth_by_price = purchase.price * 1000 * scenario.classes[hardware].lanes * share;
  return purchase;
}

struct Place {
  int hardware = 0;
  // None for the region where the class's price is highest.
  std::optional<int> region;
};

// A class has no price in a region that lacks it, so only a trial tells what it is worth there.
std::vector<Place> PlacesToTry(const Scenario& today) {
  std::vector<Place> places;
  for (int hardware = 0; hardware < today.class_count(); ++hardware) {
    int lacking = 0;
    for (int region = 0; region < today.region_count(); ++region) {
      if (today.regions[region].hosts[hardware] > 0) continue;
      places.push_back({hardware, region});
      ++lacking;
    }
    if (lacking < today.region_count()) places.push_back({hardware});
  }
  return places;
}

Purchase Appraise(const Subject& subject, const Case& today, const Place& place, const Purchase& blank,
                  sim::Progress& progress) {
  const Scenario& scenario = today.scenario;
  std::vector<int> regions(scenario.region_count());
  std::iota(regions.begin(), regions.end(), 0);
  const int region = place.region.value_or(std::ranges::max(regions, {}, [&](int each) {
    return std::pair(InRegion(today, place.hardware, each, blank).worth_by_price,
                     scenario.regions[each].hosts[place.hardware] > 0);
  }));
  const int hosts = std::max(1, static_cast<int>(kTrialShare * static_cast<double>(scenario.Lanes(region)) /
                                                 scenario.classes[place.hardware].lanes));
  Case bought{"", scenario};
  bought.scenario.regions[region].hosts[place.hardware] += hosts;
  Try(subject, bought, progress);
  Purchase purchase = InRegion(today, place.hardware, region, blank);
  purchase.worth_by_trial = (bought.outcome.worth - today.outcome.worth) * today.outcome.requests /
                            Seconds(scenario.duration - scenario.warmup) / hosts;
  return purchase;
}

}  // namespace

absl::StatusOr<Study> Conduct(const Subject& subject, Questions questions, int threads, bool quiet) {
  const Scenario& scenario = subject.scenario;
  absl::StatusOr<std::vector<Purchase>> purchases = PurchasesFor(scenario, questions.host_costs);
  if (!purchases.ok()) return purchases.status();
  absl::StatusOr<std::vector<Case>> cases = CasesFor(subject, std::move(questions));
  if (!cases.ok()) return cases.status();
  Study study{subject.assumptions, *std::move(cases), *std::move(purchases)};

  const std::vector<Place> places = PlacesToTry(scenario);
  sim::Progress progress(scenario.duration * (std::ssize(study.cases) + std::ssize(places)), quiet);
  sim::InParallel(study.cases.size(), threads,
                  [&](size_t index) { Try(subject, study.cases[index], progress); });
  std::vector<Purchase> tried(places.size());
  sim::InParallel(places.size(), threads, [&](size_t index) {
    const Place& place = places[index];
    tried[index] = Appraise(subject, study.cases.front(), place, study.purchases[place.hardware], progress);
  });
  for (size_t index = 0; index < places.size(); ++index) {
    Purchase& best = study.purchases[places[index].hardware];
    if (best.region.empty() || tried[index].worth_by_trial > best.worth_by_trial) best = tried[index];
  }
  std::ranges::stable_sort(study.purchases, std::greater(), &Purchase::WorthPerCost);
  return study;
}

}  // namespace tariff::lab::whatif
