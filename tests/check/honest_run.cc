#include "check/honest_run.h"

#include <algorithm>

#include "fennel/ranker.h"
#include "lab/check/audit.h"

namespace tariff::lab::check {

using namespace std::chrono_literals;

Scenario SmallScenario(const std::string& more_events) {
  return ParseScenario(R"(
    seed = 1
    duration_s = 14
    warmup_s = 1
    [regions.east]
    hosts = { gen1 = 2, gen2 = 2, gen3 = 1 }
    rate = 400
    rtt_ms = { west = 60 }
    [regions.west]
    hosts = { gen2 = 3, gen3 = 1 }
    rate = 400
    [[events]]
    at_s = 2
    do = "budget"
    region = "west"
    value = 0.8
    [[events]]
    at_s = 4
    do = "policy"
    disabled = ["large"]
    [[events]]
    at_s = 6
    do = "floor"
    value = 0.001
    [[events]]
    at_s = 8
    do = "floor"
    value = 0.002
  )" + more_events)
      .value();
}

HonestRun::HonestRun(Scenario of) : scenario(std::move(of)) {
  Operate();
  for (int region = 0; region < scenario.region_count(); ++region) {
    Traffic traffic(scenario, region);
    while (const std::optional<Request> request = traffic.Next()) record.emplace_back().request = *request;
  }
  std::ranges::sort(record, {}, [](const RecordRow& row) { return row.request.due; });
  Serve();
}

void HonestRun::Operate() {
  const Layout layout(scenario);
  wire::State state;
  *state.mutable_policy() = FirstPolicy(scenario, layout);
  const auto publish = [&](Duration at) {
    state.set_version(state.version() + 1);
    reads.push_back(MakeReadRow(scenario, at + 100ms, at + 110ms, state));
    for (const NodeId host : layout.Find(Node::Kind::kHost)) {
      versions.push_back({HostOf(layout.nodes[host]), at, state.version(), kAllowance});
    }
  };
  publish(-1s);
  for (int index = 0; index < std::ssize(scenario.events); ++index) {
    const Event& event = scenario.events[index];
    if (!event.IsChange()) continue;
    ApplyChange(scenario, event, *state.mutable_policy());
    publish(event.at + 50ms);
    changes.push_back({index, event.at, event.at + 50ms, state.version(), true});
  }
}

uint64_t HonestRun::VersionAt(Duration time) const {
  return 1 +
         std::ranges::count_if(changes, [&](const ChangeRow& change) { return change.acknowledged <= time; });
}

void HonestRun::Serve() {
  const Fleet fleet(scenario);
  const Layout layout(scenario);
  std::vector<std::vector<std::pair<Duration, HostId>>> free_at(scenario.region_count());
  for (const NodeId host : layout.Find(Node::Kind::kHost)) {
    free_at[layout.nodes[host].region].emplace_back(Duration{}, HostOf(layout.nodes[host]));
  }
  for (RecordRow& row : record) {
    const Request& request = row.request;
    auto& [free, host] = *std::ranges::min_element(free_at[request.origin]);
    const Duration start = std::max(free, request.due);
    if (start - request.due > 100ms) {
      Refuse(row, v1::Refusal::OVER_HARD_LIMIT);
      continue;
    }
    const int depth = start - request.due < 30ms && request.value > 1 ? *fennel::FindDepth("400_medium") : 0;
    const auto cost = [&, hardware = host.hardware](int of) {
      return FromMillis((fleet.TrueCost(hardware, of, request) + fleet.CallCost(hardware, of)) / 1e3);
    };
    const Duration baseline = cost(0);
    const Duration work = cost(depth);
    grants.push_back({host, request.id, start, baseline, false});
    if (depth > 0) grants.push_back({host, request.id, start + baseline, work - baseline, true});
    free = start + FromSeconds(Seconds(work) / kAllowance);

    row.outcome = RecordRow::Outcome::kAnswered;
    row.received = start + work + 1ms;
    row.host = host;
    row.candidates = fennel::Depths()[depth].candidates;
    row.model = depth > 0 ? 1 : 0;
    row.version = VersionAt(start + work);
    const fennel::Features features{request.breadth, request.ambiguity, request.history};
    std::ranges::copy(fennel::Rank(scenario.products[ProductOf(scenario, request)].models.Seed(request.id),
                                   features, fennel::Depths()[depth])
                          .items,
                      row.items.begin());
  }
}

void HonestRun::Refuse(RecordRow& row, v1::Refusal::Reason reason) {
  row.outcome = RecordRow::Outcome::kRefused;
  row.reason = reason;
  row.received = row.request.due + 1ms;
  row.host = {.region = row.request.origin};
}

RecordRow& HonestRun::AnswerAt(double second) {
  return *std::ranges::find_if(record, [&](const RecordRow& row) {
    return row.outcome == RecordRow::Outcome::kAnswered && row.request.due >= FromSeconds(second);
  });
}

void HonestRun::Feed(RunSink& sink) const {
  const auto feed = [&](const auto&... lists) {
    (std::ranges::for_each(lists, [&](const auto& row) { sink.Add(row); }), ...);
  };
  feed(record, grants, changes, versions, refusals, cuts, reads);
}

Summary HonestRun::Summarize() const {
  Audit audit(scenario);
  Feed(audit);
  return audit.Finish();
}

Verdict HonestRun::Judged() const { return Judge(scenario, Summarize()).value(); }

}  // namespace tariff::lab::check
