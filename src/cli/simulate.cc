#include <CLI/CLI.hpp>
#include <chrono>
#include <cmath>
#include <ctime>
#include <iostream>
#include <map>
#include <mutex>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "cli/commands.h"
#include "cli/huge_pages.h"
#include "cli/scenario_flags.h"
#include "fmt/format.h"
#include "lab/check/audit.h"
#include "lab/check/verdict.h"
#include "lab/rivals/allocators.h"
#include "lab/sim/control_load.h"
#include "lab/sim/outcome.h"
#include "lab/sim/parallel.h"
#include "lab/sim/processor_time.h"
#include "lab/sim/progress.h"
#include "lab/sim/simulation.h"
#include "lab/squeeze.h"

namespace tariff::cli {
namespace {

using Json = nlohmann::ordered_json;
using lab::Scenario;

constexpr uint64_t kMaxSeeds = 1'000'000;
constexpr int kLanesPerThread = 1000;

struct Flags {
  ScenarioFlags scenario;
  std::string series;
  std::string out;
  std::string seeds;
  std::string allocator{lab::kOwnAllocator};
  std::optional<int> threads;
  bool check = false;
  bool churn = false;
  bool explain = false;
  bool no_scoring = false;
  bool metrics = false;
  bool quiet = false;
  lab::sim::Options options;
};

struct Played {
  lab::Series series;
  Json figures = Json::object();
  bool leases_fit = true;
};

Played PlayRoles(const Scenario& scenario, const Flags& flags, std::vector<lab::RunSink*> sinks,
                 lab::check::Audit* audit, lab::sim::Progress& progress) {
  std::optional<lab::sim::ControlLoad> control;
  if (flags.options.meter_control) sinks.push_back(&control.emplace());
  lab::sim::Simulation run(scenario, flags.options, sinks);
  if (control) control->Begin(run.fleet());
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_before = std::clock();
  lab::sim::ProcessorTime processor_time(run.fleet());
  lab::SqueezeReport squeeze(scenario);
  while (run.now() < scenario.duration) {
    const Duration step = std::min(kWindow, scenario.duration - run.now());
    run.RunUntil(run.now() + step);
    squeeze.Sample(run.now(), processor_time.OfRequestPath());
    if (audit != nullptr) audit->Settle(run.now() - 2 * kWindow);
    progress.Add(step);
  }
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  const double cpu = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
  const Json costs = processor_time.ToJson(run.series().Sum({}, scenario.duration).offered, flags.metrics);
  if (control) control->End(scenario, run.fleet());
  run.Finish();

  Json figures = Json::object();
  if (flags.seeds.empty()) {
    if (!costs.empty()) figures["cpu_us"] = costs;
    if (const auto line = squeeze.Describe(run.series())) figures["squeeze"] = *line;
    figures["wall_seconds_per_second"] = took.count() / Seconds(scenario.duration);
    figures["cpu_seconds_per_second"] = cpu / Seconds(scenario.duration);
  }
  if (control) figures["control"] = control->ToJson();
  if (flags.metrics) figures["metrics"] = run.fleet().Scrape().all();
  const lab::sim::LeaseWatch::Peak& leased = run.fleet().leased_peak();
  if (leased.share > 0) figures["leased_peak"] = leased.share;
  if (!leased.Fits()) {
    figures["leased_peak_in"] =
        fmt::format("{} at {:.3f} s", leased.region ? scenario.regions[*leased.region].name : "the fleet",
                    Seconds(leased.at - run.fleet().start()));
  }
  return {run.series().For(scenario), figures, leased.Fits()};
}

// The run's figures, with the checker's verdict if it was asked for.
absl::StatusOr<Json> Simulate(Scenario scenario, Flags flags, lab::sim::Progress& progress) {
  scenario.separate_machines = flags.options.machines == lab::sim::Machines::kSeparate;
  const absl::StatusOr<lab::Parts> parts = lab::MakeParts(flags.allocator, &scenario);
  if (!parts.ok()) return parts.status();
  if (absl::Status playable = lab::CheckPlayable(scenario, parts->abilities); !playable.ok()) return playable;
  flags.options.parts = *parts;
  std::optional<lab::RunWriter> writer;
  std::optional<lab::check::Audit> audit;
  std::vector<lab::RunSink*> sinks;
  if (!flags.out.empty()) sinks.push_back(&writer.emplace(scenario, flags.out));
  if (flags.check)
    sinks.push_back(
        &audit.emplace(scenario, lab::check::AuditOptions{.recompute_rankings = !flags.no_scoring}));

  std::optional<Played> played;
  if (parts->play) {
    absl::StatusOr<lab::Series> series = parts->play(scenario, flags.options.score, sinks);
    if (!series.ok()) return series.status();
    played.emplace(Played{*std::move(series)});
  } else {
    played.emplace(PlayRoles(scenario, flags, sinks, audit ? &*audit : nullptr, progress));
  }
  absl::Status written = writer ? writer->Close() : absl::OkStatus();
  if (!flags.series.empty()) {
    lab::CsvWriter file(flags.series, lab::Series::kCsvHeader);
    file.Write(played->series.CsvLines());
    written.Update(file.Close());
  }
  if (!written.ok()) return written;

  Json result = Json::object();
  if (audit) {
    const lab::check::Summary summary = audit->Finish();
    const absl::StatusOr<lab::check::Verdict> verdict = lab::check::Judge(scenario, summary);
    if (!verdict.ok()) return verdict.status();
    if (flags.explain) std::cerr << lab::check::Explain(scenario, summary, *verdict);
    result = Json::parse(lab::check::ToJson(*verdict));
    if (!played->leases_fit) result["broken"].push_back("leased_peak");
  }
  if (const auto unused = lab::UnusedFeatures(scenario, parts->abilities); !unused.empty())
    result["unused_features"] = unused;
  result["outcome"] =
      ToJson(lab::sim::Outcome(scenario, played->series.Sum(scenario.warmup, scenario.duration)));
  result.update(played->figures);
  return result;
}

absl::Status RunOnce(const Scenario& scenario, Flags flags) {
  const auto by_size = static_cast<int>(scenario.Lanes(std::nullopt) / kLanesPerThread);
  flags.options.threads = flags.threads.value_or(std::clamp(by_size, 1, lab::sim::Cores()));
  if (by_size > 1) UseHugePages();
  lab::sim::Progress progress(scenario.duration, flags.quiet);
  const absl::StatusOr<Json> result = Simulate(scenario, flags, progress);
  if (!result.ok()) return result.status();
  std::cout << result->dump() << '\n';
  const Json broken = result->value("broken", Json::array());
  return broken.empty() ? absl::OkStatus() : absl::InternalError("broken: " + broken.dump());
}

absl::Status RunSeeds(const Scenario& base, const Flags& flags) {
  const std::pair<std::string, std::string> ends = absl::StrSplit(flags.seeds, absl::MaxSplits("..", 1));
  uint64_t first = 0;
  uint64_t last = 0;
  if (!absl::SimpleAtoi(ends.first, &first) || !absl::SimpleAtoi(ends.second, &last) || last < first ||
      last - first >= kMaxSeeds) {
    return absl::InvalidArgumentError(
        fmt::format("--seeds takes FIRST..LAST, at most {} seeds, not '{}'", kMaxSeeds, flags.seeds));
  }
  const uint64_t count = last - first + 1;
  lab::sim::Progress progress(base.duration * static_cast<int64_t>(count), flags.quiet);
  const bool presses = flags.options.machines != lab::sim::Machines::kFree;
  std::mutex mutex;
  std::set<uint64_t> broken;
  std::map<std::string, double> totals;
  lab::sim::InParallel(count, flags.threads.value_or(lab::sim::Cores()), [&](size_t index) {
    Flags own = flags;
    own.check = true;
    const uint64_t seed = first + index;
    own.scenario.seed = own.scenario.random_faults = own.scenario.lasting_faults = seed;
    if (flags.churn) own.scenario.random_churn = seed;
    if (presses) own.scenario.random_pressure = seed;
    const absl::StatusOr<Scenario> scenario = own.scenario.Read();
    const absl::StatusOr<Json> result =
        scenario.ok() ? Simulate(*scenario, own, progress) : scenario.status();
    Json line = {{"seed", seed}, {"scenario", own.scenario.Pick().value_or("").stem()}};
    line.update(result.value_or(Json{{"broken", {std::string(result.status().message())}}}));
    const std::scoped_lock lock(mutex);
    if (!line["broken"].empty()) broken.insert(seed);
    for (const auto& [figure, value] : line.items()) {
      if (lab::check::AddsUp(figure)) totals[figure] += value.get<double>();
    }
    std::cout << line.dump() << std::endl;
  });
  for (const auto& [figure, total] : totals) std::cerr << fmt::format("total {}: {:.12g}\n", figure, total);
  if (broken.empty()) return absl::OkStatus();
  return absl::InternalError(
      fmt::format("{} of {} seeds broke a promise: {}\nReplay one with --seed N --random-faults N{}{} "
                  "--lasting-faults N --check.",
                  broken.size(), count, fmt::join(broken, " "), presses ? " --random-pressure N" : "",
                  flags.churn ? " --random-churn N" : ""));
}

absl::Status Run(Flags flags) {
  // CLI11's ranges let NaN through.
  if (std::isnan(flags.options.noise.stalls_per_second))
    return absl::InvalidArgumentError("--stalls takes a number");
  const absl::StatusOr<Scenario> scenario = flags.scenario.Read();
  if (!scenario.ok()) return scenario.status();
  if (flags.options.machines == lab::sim::Machines::kFree && lab::FirstSqueeze(*scenario) != nullptr)
    return absl::InvalidArgumentError("a squeeze takes cores away, and `--machines free` has none");
  if (const auto parts = lab::MakeParts(flags.allocator, &*scenario); !parts.ok()) return parts.status();
  flags.options.score = !flags.no_scoring;
  return flags.seeds.empty() ? RunOnce(*scenario, flags) : RunSeeds(*scenario, flags);
}

}  // namespace

void AddSimulate(CLI::App& lab) {
  CLI::App& command = *lab.add_subcommand(
      "simulate", "Run a scenario on a simulated clock and network, and print its figures as JSON");
  const auto flags = std::make_shared<Flags>();
  flags->scenario.AddTo(command);
  CLI::Option* out = command.add_option("--out", flags->out, "Write the run's files into this folder");
  command.add_option("--series", flags->series, "Write only the time series, to this file")->excludes(out);
  CLI::Option* check =
      command.add_flag("--check", flags->check, "Judge the run as `lab check` would; needs no files");
  command.add_flag("--explain", flags->explain, "Also show where worth was lost, on standard error")
      ->needs(check);
  command
      .add_option("--seeds", flags->seeds,
                  "FIRST..LAST: check a run with random faults for each seed, a line each")
      ->excludes("--out", "--series", "--seed", "--random-faults", "--random-pressure", "--random-churn",
                 "--lasting-faults", "--explain");
  command.add_flag("--churn", flags->churn, "Each of those seeds adds random churn too")->needs("--seeds");
  command.add_option("--allocator", flags->allocator, lab::DescribeAllocators())->capture_default_str();
  command
      .add_option("--stalls", flags->options.noise.stalls_per_second,
                  "Stalls of up to 20 ms, for each process and second")
      ->check(CLI::Range(0.0, 50.0))
      ->capture_default_str();
  const std::map<std::string, lab::sim::Machines> machines = {{"separate", lab::sim::Machines::kSeparate},
                                                              {"one", lab::sim::Machines::kOne},
                                                              {"free", lab::sim::Machines::kFree}};
  command
      .add_option_function<std::string>(
          "--machines",
          [flags, machines](const std::string& word) { flags->options.machines = machines.at(word); },
          "A machine for each cell (the default), one for all as in `lab run`, or processors that cost "
          "nothing")
      ->check(CLI::IsMember(machines));
  command.add_option("--threads", flags->threads, "They change the speed and never the result")
      ->check(CLI::Range(1, 1024));
  command.add_flag("--no-scoring", flags->no_scoring,
                   "Faster: lanes take their time, but answers have no items");
  command.add_flag("--metrics", flags->metrics,
                   "Also print the roles' metrics at the end, summed over the fleet");
  command.add_flag("--control", flags->options.meter_control,
                   "Also print what the control plane costs: bytes, cores, records and delays");
  command.add_flag("--quiet", flags->quiet, "Show no progress");
  OnRun(command, [flags] { return Run(*flags); });
}

}  // namespace tariff::cli
