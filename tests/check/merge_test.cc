// Streaming, sharing a run among machines and going through files change no verdict.
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "absl/strings/str_replace.h"
#include "check/honest_run.h"
#include "lab/check/files.h"

namespace tariff::lab::check {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// A machine's requests are served by other machines' hosts.
std::vector<std::string> Share(const HonestRun& run, int machines) {
  const Fleet fleet(run.scenario);
  std::vector<std::string> parts;
  for (int machine = 0; machine < machines; ++machine) {
    HonestRun part = run;
    const auto elsewhere = [&](const auto& row) { return fleet.Index(row.host) % machines != machine; };
    std::erase_if(part.record,
                  [&](const RecordRow& row) { return row.request.due.count() % machines != machine; });
    std::erase_if(part.grants, elsewhere);
    std::erase_if(part.versions, elsewhere);
    if (machine > 0) part.changes.clear();
    if (machine != 1) part.reads.clear();
    Audit audit(run.scenario, {.machines = machines});
    part.Feed(audit);
    parts.push_back(Encode(audit.Finish()));
  }
  return parts;
}

Summary Merged(const Scenario& scenario, const std::vector<std::string>& parts) {
  const Fleet fleet(scenario);
  Summary whole = Decode(fleet, parts[0]).value();
  for (size_t i = 1; i < parts.size(); ++i) EXPECT_TRUE(Merge(whole, Decode(fleet, parts[i]).value()).ok());
  return whole;
}

TEST(Merge, MachinesTogetherGiveTheSameFigures) {
  HonestRun run;
  run.AnswerAt(5).received += 1s;
  const Verdict alone = run.Judged();
  const Verdict merged = Judge(run.scenario, Merged(run.scenario, Share(run, 4))).value();
  EXPECT_THAT(merged.broken, ElementsAre("late"));
  for (const Verdict::Finding& finding : alone.findings) {
    if (finding.name == "answers_tied_to_grants" || finding.name == "rankings_recomputed") continue;
    EXPECT_NEAR(merged.Figure(finding.name).value_or(-1), finding.figure.value_or(-1), 1e-3) << finding.name;
  }
}

TEST(Merge, TiesAnswersToGrantsAcrossMachines) {
  HonestRun run;
  std::erase_if(run.grants, [](const GrantRow& row) { return row.host.number == 2 && row.start / 1s == 5; });
  const Verdict merged = Judge(run.scenario, Merged(run.scenario, Share(run, 4))).value();
  EXPECT_THAT(merged.broken, ElementsAre("answers_not_covered_by_grants"));
}

TEST(Merge, ASampleGivesNearlyTheSameShare) {
  Scenario scenario = SmallScenario();
  for (Region& region : scenario.regions) {
    for (int& hosts : region.hosts) hosts *= 10;
    region.rate = {{0, 4000}};
  }
  const HonestRun run(scenario);
  const Summary merged = Merged(scenario, Share(run, 2));
  EXPECT_LT(merged.seconds(5).sample().weight_size(), 1500);
  EXPECT_NEAR(Judge(scenario, merged)->Figure("share_of_optimum").value_or(0),
              run.Judged().Figure("share_of_optimum").value_or(1), 0.005);
}

TEST(Merge, RejectsSummariesThatAreMissingRepeatedForeignOrDamaged) {
  const HonestRun run;
  const Fleet fleet(run.scenario);
  const std::vector<std::string> parts = Share(run, 2);
  Summary first = Decode(fleet, parts[0]).value();
  EXPECT_THAT(Judge(run.scenario, first).status().ToString(), HasSubstr("2 machines"));
  EXPECT_THAT(Merge(first, Summary(first)).ToString(), HasSubstr("already"));
  Scenario other = run.scenario;
  other.seed = 2;
  EXPECT_THAT(Decode(Fleet(other), parts[0]).status().ToString(), HasSubstr("another scenario"));
  EXPECT_FALSE(Decode(fleet, parts[0].substr(0, parts[0].size() - 9)).ok());
  EXPECT_FALSE(Decode(fleet, "").ok());
  first.mutable_seconds(3)->mutable_sample()->set_pool(0, 99);
  EXPECT_THAT(Decode(fleet, Encode(first)).status().ToString(), HasSubstr("malformed"));
}

TEST(Stream, SettlingAsRowsComeChangesNothing) {
  HonestRun run;
  run.versions.push_back({{0, 1, 0}, 9s, 2, 0.5});
  run.refusals = {{{0, 1, 1}, 5s, {1, v1::Refusal::OVER_HARD_LIMIT, 150ms, {10}, {5}}}};
  Audit audit(run.scenario);
  for (Duration from = -1s; from < 16s; from += 500ms) {
    HonestRun part = run;
    const auto outside = [&](Duration at) { return at < from || at >= from + 500ms; };
    std::erase_if(part.grants, [&](const auto& row) { return outside(row.start); });
    std::erase_if(part.versions, [&](const auto& row) { return outside(row.at); });
    std::erase_if(part.refusals, [&](const auto& row) { return outside(row.at); });
    std::erase_if(part.record, [&](const auto& row) { return outside(row.request.due); });
    std::erase_if(part.changes, [&](const auto& row) { return outside(row.submitted); });
    std::erase_if(part.reads, [&](const auto& row) { return outside(row.invoked); });
    part.Feed(audit);
    audit.Settle(from + 500ms);
  }
  const Verdict whole = run.Judged();
  EXPECT_EQ(whole.broken.size(), 3);
  EXPECT_EQ(ToJson(Judge(run.scenario, audit.Finish()).value()), ToJson(whole));
}

class Files : public ::testing::Test {
 protected:
  Files() {
    using Fate = Ledger::Step::Fate;
    run_.cuts = {{{0, 1, 0}, 5s, {{10}, {15}}, {{0, {1}, {10}, Fate::kKept}, {1, {2}, {10}, Fate::kNoRoom}}}};
    run_.refusals = {{{0, 1, 0}, 5s, {1, v1::Refusal::NO_TIME, 20ms, {19}, {20}}}};
    RecordRow& lost = run_.AnswerAt(4);
    lost = {.request = lost.request};
    run_.Refuse(run_.AnswerAt(5), v1::Refusal::NO_TIME);
    RunWriter writer(run_.scenario, folder_);
    run_.Feed(writer);
    EXPECT_TRUE(writer.Close().ok());
  }
  ~Files() override { std::filesystem::remove_all(folder_); }

  void Edit(const std::string& file, const std::string& prefix, const std::string& from,
            const std::string& to) {
    std::ostringstream text;
    text << std::ifstream(folder_ / file).rdbuf();
    std::ofstream(folder_ / file) << prefix << absl::StrReplaceAll(text.str(), {{from, to}});
  }
  std::string Checked() const {
    const absl::StatusOr<Summary> summary = AuditFolder(run_.scenario, folder_);
    if (!summary.ok()) return summary.status().ToString();
    const absl::StatusOr<Verdict> verdict = Judge(run_.scenario, *summary);
    return verdict.ok() ? ToJson(*verdict) : verdict.status().ToString();
  }

  HonestRun run_;
  std::filesystem::path folder_ = ::testing::TempDir() + "tariff-check-" + std::to_string(getpid());
};

TEST_F(Files, GiveTheSameVerdictHoweverTheyWereSaved) {
  const std::string verdict = ToJson(run_.Judged());
  EXPECT_EQ(Checked(), verdict);
  for (const char* file : {"record.csv", "grants.csv", "changes.csv"})
    Edit(file, "\xEF\xBB\xBF", "\n", "\r\n\r\n,,\r\n");
  EXPECT_EQ(Checked(), verdict);
}

TEST_F(Files, AnErrorNamesTheFileAndLine) {
  Edit("changes.csv", "", "\n1,", "\nx,");
  EXPECT_THAT(Checked(), HasSubstr("changes.csv:3: \"x\" is not a whole number"));
  Edit("grants.csv", "", "start_us", "begin");
  EXPECT_THAT(Checked(), HasSubstr("start_us"));
  std::filesystem::remove(folder_ / "record.csv");
  EXPECT_THAT(Checked(), HasSubstr("record.csv"));
}

TEST(Explain, TheLossesAddUpAndNameTheCause) {
  HonestRun run;
  const ScoredSecond before = run.Judged().seconds[5];
  const double distance = before.best_lift - before.lift;
  EXPECT_EQ(before.losses[kUnanswered], 0);
  EXPECT_NEAR(before.losses[kWasted] / distance, 0, 0.02);
  // The last part is what the others leave, so it must be the price of the unspent budget.
  const Summary summary = run.Summarize();
  double idle = 0;
  for (int pool = 0; pool < std::ssize(before.pools); ++pool) {
    idle +=
        before.pools[pool].price / 1e3 * (before.pools[pool].best_spend - summary.seconds(5).granted(pool));
  }
  EXPECT_NEAR(before.losses[kIdle] / distance, idle / distance, 0.01);

  for (size_t i = 0; i < run.record.size(); i += 5) run.record[i].outcome = RecordRow::Outcome::kLost;
  const Verdict after = run.Judged();
  const ScoredSecond& worse = after.seconds[5];
  EXPECT_GT(worse.losses[kWasted], 0);
  EXPECT_NEAR(worse.losses[kIdle], before.losses[kIdle], 0.01 * distance);
  EXPECT_GT(worse.losses[kUnanswered] + worse.losses[kWasted], before.lift - worse.lift);
  EXPECT_THAT(Explain(run.scenario, run.Summarize(), after), HasSubstr("east/gen2"));
}

}  // namespace
}  // namespace tariff::lab::check
