#pragma once

#include <chrono>
#include <cmath>
#include <deque>
#include <future>
#include <map>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "control/paper_fleet.h"
#include "fennel/value_model.h"
#include "lab/layout.h"
#include "lab/traffic.h"
#include "tariff/control/planner.h"
#include "tariff/control/report_batch.h"
#include "tariff/gateway/estimator.h"
#include "tariff/policy/demand_recorder.h"
#include "tariff/policy/planned_routes.h"
#include "tariff/policy/routing.h"
#include "tariff/policy/succession.h"

namespace tariff {

// A planner of many products, with real routers, recorders and sums, and no hosts or network. Two thirds of
// the hosts hold everything. The rest are accelerators that hold one product each, by a Zipf law of 1.5.
// Traffic follows one of 1. Regions lie on a ring, and differ in traffic by a factor of two.
class PaperPlatform {
 public:
  static constexpr Duration kStep = std::chrono::milliseconds(500);

  struct Size {
    int products = 150;
    int regions = 12;
    // Of each region.
    int hosts = 2500;
    int rate_of_host = 100;
    bool handoffs = false;
  };
  // Of the last step. Times are real.
  struct Costs {
    size_t largest_report = 0;
    size_t reports = 0;
    // What every coordinator gets of those, and what the planner gets besides.
    size_t shared = 0;
    size_t sums = 0;
    std::chrono::duration<double> tracking{};
    std::chrono::duration<double> replanning{};
  };

  explicit PaperPlatform(const Size& size, std::launch launch = std::launch::deferred)
      : size_(size), scenario_(MakeScenario(size)), planner_(launch) {
    snapshot_ = Snapshot::Make(FirstState(lab::FirstPolicy(scenario_, lab::Layout(scenario_)))).value();
    for (int product = 0; product < size.products; ++product) Sample(product);
    for (int region = 0; region < size.regions; ++region) Place(region);
  }

  static std::string Name(int product) { return absl::StrCat("p", absl::Dec(product, absl::kZeroPad3)); }

  void Run(int steps) {
    for (int step = 0; step < steps; ++step) Step();
  }
  // Returns whether there is a new version.
  bool Replan() {
    const auto start = std::chrono::steady_clock::now();
    std::optional<wire::State> next = planner_.Replan(now_, snapshot_, reports_, demand_, false);
    costs_.replanning = std::chrono::steady_clock::now() - start;
    if (next) snapshot_ = Snapshot::Make(*next).value();
    return next.has_value();
  }
  void Change(const wire::Policy& policy) {
    wire::State next = WithPolicy(snapshot_->state(), policy);
    next.mutable_change()->set_version(next.version());
    snapshot_ = Snapshot::Make(next).value();
  }

  const Snapshot& snapshot() const { return *snapshot_; }
  const Costs& costs() const { return costs_; }
  uint64_t solves() const { return planner_.solves(); }
  std::vector<Bid> Bids() const { return demand_.Bids(*snapshot_); }
  Headcount Count() const { return CountHeads(now_, *snapshot_, reports_, {}, true); }

  // By product: what multiplies its traffic.
  std::map<int, double> surges;

 private:
  struct Pool {
    wire::PoolInventory inventory;
    std::vector<int> products;
    int hosts = 0;
    std::vector<int> matchers;
  };
  struct Region {
    std::map<uint64_t, Pool> pools;
    std::vector<DemandRecorder> matchers;
    std::unique_ptr<RegionRouter> router;
  };
  // Running sums of weights.
  using Wheel = std::map<double, const Pool*>;

  static lab::Scenario MakeScenario(const Size& size) {
    lab::Scenario scenario;
    scenario.duration = std::chrono::minutes(10);
    scenario.deadline = FromMillis(150);
    scenario.zipf = 0;
    scenario.classes = {{"older", 2, {0.7, 0.55, 0.4, 0.35}}, {"newer", 2}, {"accelerator", 1, {2, 5, 8, 9}}};
    scenario.products.clear();
    for (int index = 0; index < size.products; ++index) {
      fennel::Product models{static_cast<uint64_t>(index),
                             {0.3 + 0.2 * (index % 4), 1, 0.5 + 0.5 * (index % 5), 1}};
      if (index % 3 > 0) models.cost[index % 3 == 1 ? fennel::kRerank : fennel::kMedium] = 0;
      scenario.products.push_back({Name(index), models, FromMillis(150 - 10 * (index * 5 % 12))});
      scenario.surfaces.push_back({.name = Name(index),
                                   .share = 1,
                                   .value_median = std::exp2(index * 3 % 7 - 2.0),
                                   .value_sigma = 0.9,
                                   .product = index});
    }
    for (int index = 0; index < size.regions; ++index) {
      const double rate = size.hosts * size.rate_of_host * (2 + index * 2 % 3) / 3.0;
      lab::Region region{absl::StrCat("r", index), std::vector(3, size.hosts / 3), {{0, rate}}, 0.9, {}};
      for (int other = 0; other < size.regions; ++other)
        region.rtt_ms.push_back(15 *
                                std::min(std::abs(index - other), size.regions - std::abs(index - other)));
      scenario.regions.push_back(region);
    }
    return scenario;
  }

  void Sample(int product) {
    lab::Scenario alone = scenario_;
    alone.surfaces = {scenario_.surfaces[product]};
    lab::Traffic traffic(alone, 0);
    fennel::ValueModel model;
    Estimator estimator(&model, 0, IdOfProduct(Name(product)));
    estimator.Adopt(snapshot_);
    for (frame::Work& work : samples_.emplace_back(500 + 10'000 / (product + 1))) {
      work = Estimated(estimator, lab::ToRankRequest(alone, traffic.Next().value_or(lab::Request{})));
      work.entry.time_left = scenario_.Deadline(product) * 95 / 100;
    }
  }

  void Place(int index) {
    Region& region = regions_.emplace_back();
    region.matchers.resize(std::max(1, size_.hosts / 100));
    region.router = MakeShareRouter(index);
    const auto pool_of = [&](int hardware, const std::string& scorers) -> Pool& {
      const std::string& name = scenario_.classes[hardware].name;
      const auto key = static_cast<uint64_t>(Inventory::Parse({&scorers, 1}).value().KeyOn(name));
      Pool& pool = region.pools[key];
      pool.inventory.set_pool(key);
      pool.inventory.set_hardware(name);
      pool.inventory.mutable_scorers()->Assign(&scorers, &scorers + 1);
      ++pool.hosts;
      return pool;
    };
    std::map<double, int> zipf;
    std::vector<int> all;
    double total = 0;
    for (int product = 0; product < size_.products; ++product)
      zipf[total += std::pow(product + 1, -1.5)] = all.emplace_back(product);
    for (int host = 0; host < size_.hosts / 3; ++host) {
      for (const int hardware : {0, 1}) pool_of(hardware, "*/*").products = all;
      const int product = zipf.lower_bound(total * random_.Uniform())->second;
      pool_of(2, Name(product) + "/*").products = {product};
    }
    const int matchers = static_cast<int>(region.matchers.size());
    for (auto& [key, pool] : region.pools) {
      for (int place = 0; place < std::clamp(pool.hosts / 8, 1, matchers); ++place)
        pool.matchers.push_back(static_cast<int>((key / 2 + place) % matchers));
    }
  }

  // By region: the plan's shares of the product's pools, or else their hosts.
  std::vector<Wheel> Wheels(int product, const wire::ProductRoutes& routes) const {
    std::vector<Wheel> wheels(regions_.size());
    const auto add = [](Wheel& wheel, double weight, const Pool& pool) {
      wheel[weight + (wheel.empty() ? 0 : wheel.rbegin()->first)] = &pool;
    };
    for (int index = 0; index < routes.pools_size(); ++index) {
      const int region = static_cast<int>(routes.pools(index) >> 16);
      const uint64_t key =
          snapshot_->plan().regions(region).pools(static_cast<int>(routes.pools(index) & 0xFFFF)).pool();
      add(wheels[region], routes.pool_shares(index), regions_[region].pools.at(key));
    }
    for (size_t region = 0; region < wheels.size(); ++region) {
      if (!wheels[region].empty()) continue;
      for (const auto& [key, pool] : regions_[region].pools) {
        if (std::ranges::binary_search(pool.products, product)) add(wheels[region], pool.hosts, pool);
      }
    }
    return wheels;
  }

  void Serve() {
    double total = 0;
    for (int product = 0; product < size_.products; ++product) total += 1.0 / (product + 1);
    const PlannedRoutes planned(*snapshot_);
    for (int product = 0; product < size_.products; ++product) {
      const Pipeline& pipeline = *snapshot_->pipelines().Named(Name(product));
      const std::vector<Wheel> wheels = Wheels(product, planned.Of(pipeline.product()));
      const double share = (surges.contains(product) ? surges[product] : 1) / (product + 1) / total;
      for (int entry = 0; entry < size_.regions; ++entry) {
        const double rate = share * scenario_.regions[entry].PeakRate();
        const auto gap = [&] { return -std::log(1 - random_.Uniform()) / rate; };
        for (double second = gap(); second < Seconds(kStep); second += gap()) {
          frame::Work& work = samples_[product][random_.Next() % samples_[product].size()];
          work.entry.region = entry;
          const int to = regions_[entry].router->Route(now_ + FromSeconds(second), work, ~RegionSet{0}, 0);
          const Pool& pool = *wheels[to].lower_bound(wheels[to].rbegin()->first * random_.Uniform())->second;
          regions_[to].matchers[pool.matchers[random_.Next() % pool.matchers.size()]].Add(pipeline, work);
        }
      }
    }
  }

  wire::CellReport ReportOf(int region, int matcher) {
    wire::CellReport report;
    report.set_region(scenario_.regions[region].name);
    report.set_matcher(absl::StrCat(report.region(), "-", matcher));
    report.set_serving(true);
    report.set_sent_us(Stamp(now_));
    report.set_period_us(kStep.count());
    regions_[region].matchers[matcher].Flush(kStep, report);
    for (const lab::HardwareClass& hardware : scenario_.classes)
      report.add_pools()->set_hardware(hardware.name);
    for (const auto& [key, pool] : regions_[region].pools) {
      const auto place = std::ranges::find(pool.matchers, matcher) - pool.matchers.begin();
      if (place == std::ssize(pool.matchers)) continue;
      *report.add_inventories() = pool.inventory;
      wire::PoolReport& said = *report.add_pool_reports();
      said.set_pool(key);
      said.set_resumes(size_.handoffs);
      said.set_live_hosts((pool.hosts + place) / std::ssize(pool.matchers));
      const int hardware = scenario_.FindClass(pool.inventory.hardware()).value_or(0);
      wire::CellReport::Pool& of_class = *report.mutable_pools(hardware);
      of_class.set_live_hosts(of_class.live_hosts() + said.live_hosts());
      of_class.set_usable_hosts(of_class.live_hosts());
      for (wire::ProductReport& turn : *report.mutable_products()) {
        const Pipeline& pipeline = *snapshot_->pipelines().WithId(ProductId{turn.product()});
        if (pool.products.size() == 1 && pipeline.name() != Name(pool.products[0])) continue;
        wire::ProductReport::Pace& pace = *turn.add_paces();
        pace.set_pool(key);
        pace.set_weight(static_cast<float>(said.live_hosts()));
        for (int scorer = 0; scorer < pipeline.catalog().scorer_count(); ++scorer)
          pace.add_pace(1 / pipeline.Speed(hardware, scorer));
      }
    }
    return report;
  }

  void Report(int region) {
    ReportBatch batch;
    std::vector<wire::CellReport> reports;
    for (int matcher = 0; matcher < std::ssize(regions_[region].matchers); ++matcher) {
      wire::CellReport& report = reports.emplace_back(ReportOf(region, matcher));
      costs_.largest_report = std::max(costs_.largest_report, report.ByteSizeLong());
      costs_.reports += report.ByteSizeLong();
      batch.Sum(snapshot_.get(), report);
      costs_.shared += report.ByteSizeLong();
    }
    const wire::Control sums = batch.Take();
    costs_.sums += sums.ByteSizeLong();
    const auto start = std::chrono::steady_clock::now();
    for (const wire::CellReport& report : reports) reports_.Add(now_, report);
    for (const auto& part : sums.demand()) demand_.AddCurves(*snapshot_, part);
    if (region == size_.regions - 1) demand_.Update(now_, *snapshot_, reports_);
    costs_.tracking += std::chrono::steady_clock::now() - start;
  }

  void Step() {
    costs_ = {};
    for (int index = 0; Region & region : regions_) {
      region.router->Adopt(now_, snapshot_, index++);
      for (DemandRecorder& matcher : region.matchers) matcher.Adopt(*snapshot_);
    }
    Serve();
    now_ += kStep;
    for (int region = 0; region < size_.regions; ++region) Report(region);
    Replan();
  }

  Size size_;
  lab::Scenario scenario_;
  SnapshotPtr snapshot_;
  std::vector<std::vector<frame::Work>> samples_;  // by product
  std::deque<Region> regions_;
  Random random_{1};
  Time now_;
  ReportBook reports_;
  DemandTracker demand_;
  Planner planner_;
  Costs costs_;
};

}  // namespace tariff
