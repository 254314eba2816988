#include "tariff/admin/text.h"

#include <algorithm>
#include <map>
#include <vector>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/time/time.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/figures.h"
#include "tariff/admin/learning_text.h"
#include "tariff/admin/product_text.h"
#include "tariff/admin/stage_text.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

using Status = wire::FleetStatus;
using figures::AndMore, figures::Figure, figures::FirstFew, figures::Fixed, figures::IfKnown, figures::Lanes,
    figures::Line, figures::Percent, figures::Row, figures::Words;

constexpr size_t kDepthsShown = 6;

std::string When(const wire::Change& change) {
  if (change.unix_ms() == 0) return "-";
  return absl::FormatTime("%Y-%m-%d %H:%M:%SZ", absl::FromUnixMillis(change.unix_ms()), absl::UTCTimeZone());
}

std::string Trouble(const Status& status, const Status::Laggard& laggard) {
  if (laggard.silent()) return " is silent";
  if (!laggard.ahead() && laggard.version() >= status.change().version() &&
      absl::StrContains(laggard.name(), "/gateway/"))
    return " lacks the frozen model";
  return absl::StrCat(" is at version ", laggard.version(),
                      laggard.ahead() ? " that the store has lost" : "");
}

// What was spent before a cut is no overspend.
std::string Used(const Status& status, double spend, double limit) {
  return IfKnown(!status.spend_predates_change() || spend <= limit, Percent(spend, limit));
}

std::string Laggards(const Status& status, const std::string& region) {
  std::vector<std::string> names;
  for (const auto& laggard : status.laggards()) {
    if (laggard.region() != region) continue;
    names.push_back(laggard.name() + Trouble(status, laggard));
  }
  return FirstFew(std::move(names));
}

std::string NameWithLaggards(const Status& status, const std::string& region) {
  const std::string cause = Laggards(status, region);
  return cause.empty() ? region : absl::StrCat(region, " (", cause, ")");
}

std::string DescribePressure(const Status::Region& region) {
  const std::string cost =
      region.pressure() > 1 ? "requests are refused"
                            : "up to " + Percent(region.pressure(), 1) + " of requests get only the baseline";
  return absl::StrCat("Tariff's own processes in ", region.name(), " are short of processor time: ", cost);
}

std::string Obstacle(const Status& status) {
  if (!status.reaches_store()) {
    const std::string& cause = status.store_write_error();
    return "; it CANNOT REACH THE STORE" + (cause.empty() ? "" : " (" + cause + ")");
  }
  if (status.store_behind()) return "; THE STORE HAS LOST VERSIONS, and " + status.store_awaits();
  if (!status.store_write_error().empty())
    return "; THE STORE TAKES NO WRITES (" + status.store_write_error() + ")";
  return status.hears_too_few()
             ? "; it HEARS TOO FEW COORDINATORS for any plan or change: " + status.majority_awaits()
             : "";
}

std::string DescribeTraffic(const Status& status) {
  if (!status.has_traffic()) return "? answers/s, ? refusals/s: no gateway reports";
  const Status::Traffic& traffic = status.traffic();
  const bool partial = std::ranges::any_of(status.regions(), &Status::Region::silent_gateways);
  return absl::StrFormat("%s%.0f answers/s, %.0f refusals/s, p50 %s ms and p99 %s ms of %.0f%s",
                         partial ? "at least " : "", traffic.answers(), traffic.refusals(),
                         IfKnown(traffic.has_p50_ms(), Fixed(traffic.p50_ms(), 0)),
                         IfKnown(traffic.has_p99_ms(), Fixed(traffic.p99_ms(), 0)), status.deadline_ms(),
                         partial ? ", at the gateways that report" : "");
}

// The fleet's or a region's figures, in the unit that its budget counts.
struct Account {
  template <class Scope>
  explicit Account(const Scope& of)
      : spend(of.has_power() ? of.power().spend_kw() : of.spend()),
        budget(of.has_power() ? of.power().budget_kw() : of.budget()),
        unit(of.has_power() ? "kW" : "lanes") {}

  double spend;
  double budget;
  const char* unit;
};

std::string DescribeSpend(const Status& status) {
  const bool partial =
      status.has_spend() && std::ranges::any_of(status.regions(), &Status::Region::unknown_hosts);
  const Account account(status);
  const double joule = status.power().joule_price();
  return absl::StrFormat(
      "spends %s%s of %s %s (%s), price %s%s", partial ? "at least " : "",
      IfKnown(status.has_spend(), Lanes(account.spend)), Lanes(account.budget), account.unit,
      AndMore(partial, IfKnown(status.has_spend(), Used(status, account.spend, account.budget))),
      Figure(status.price()), joule > 0 ? ", and " + Figure(joule) + " a joule" : "");
}

std::string DescribeHealth(const Status& status) {
  return absl::StrCat(Status::Health_Name(status.health()), ": ", status.health_detail());
}

template <class Hosts>
std::string LiveHosts(const Hosts& of) {
  const std::string live = of.unknown_hosts() == 0            ? absl::StrCat(of.live_hosts())
                           : of.unknown_hosts() == of.hosts() ? "?"
                                                              : absl::StrCat(of.live_hosts(), "+?");
  return absl::StrCat(live, "/", of.hosts());
}

std::string DescribeCap(const wire::Policy::PowerCap& cap) {
  return absl::StrCat(cap.name(), ": ",
                      cap.has_kw() ? Lanes(cap.kw()) + " kW" : Lanes(cap.lanes()) + " lanes", " for ",
                      cap.region().empty() ? "the fleet" : cap.region(),
                      cap.start() != 0 ? " from " + FormatTime(cap.start()) : "",
                      cap.end() != 0 ? " until " + FormatTime(cap.end()) : "");
}

// What is known to be in force counts for the worst that silent nodes may be doing, so it can be older.
std::string DescribeVersion(const Status::Region& region) {
  if (region.unknown_hosts() == 0 || region.version_last_heard() <= region.version_in_force())
    return absl::StrCat(region.version_in_force());
  return absl::StrCat(region.version_last_heard(), " when last heard");
}

// A silent region's last matchers may have had the change, while a node that fell silent before them lacks
// it.
std::string DescribeReach(const Status& status) {
  const uint64_t change = status.change().version();
  std::vector<std::string> lacking;
  std::vector<std::string> unconfirmed;
  for (const Status::Region& region : status.regions()) {
    if (region.version_in_force() >= change) continue;
    const bool had_it = region.unknown_hosts() > 0 && region.version_last_heard() >= change;
    (had_it ? unconfirmed : lacking).push_back(NameWithLaggards(status, region.name()));
  }
  std::vector<std::string> gaps;
  if (!lacking.empty()) gaps.push_back("NOT YET IN FORCE in " + absl::StrJoin(lacking, ", "));
  if (!unconfirmed.empty())
    gaps.push_back("NOT CONFIRMED by every node in " + absl::StrJoin(unconfirmed, ", "));
  return gaps.empty() ? "in force in every region" : "stored, but " + absl::StrJoin(gaps, ", and ");
}

std::string Heading(const Status& status) {
  const wire::Change& change = status.change();
  std::vector<Row> rows = {
      {"Health", DescribeHealth(status)},
      {"Stored", absl::StrCat("version ", status.version(), ", planned by ",
                              status.planner().empty() ? "nobody yet" : status.planner(), ", as ",
                              status.coordinator(), " sees it", Obstacle(status))},
      {"Last change",
       absl::StrCat("version ", change.version(), " by ", change.author(), ": ", change.summary())},
      {"", DescribeReach(status)},
      {"Fleet", DescribeSpend(status)},
      {"Traffic", DescribeTraffic(status)}};
  const auto& reasons = status.traffic().refusals_by_reason();
  for (const auto& [reason, rate] : std::map<std::string, double>(reasons.begin(), reasons.end()))
    rows.push_back({"Refused", absl::StrCat(Fixed(rate, rate < 10 ? 1 : 0), "/s: ", Words(reason))});
  for (const auto& region : status.regions()) {
    if (region.pressure() > 0) rows.push_back({"Pressure", DescribePressure(region)});
    if (region.unknown_hosts() > 0)
      rows.push_back(
          {"Unknown",
           absl::StrCat("what ", region.unknown_hosts(), " of ", region.hosts(), " hosts in ", region.name(),
                        " spend: no matcher reports them, so means and shares leave them out")});
    if (region.silent_gateways() > 0)
      rows.push_back(
          {"Unknown", absl::StrCat("the traffic at ", region.silent_gateways(), " of the gateways in ",
                                   region.name(), ": they do not report")});
    if (region.stranded() > 0)
      rows.push_back(
          {"Stranded", Lanes(region.has_power() ? region.power().stranded_kw() : region.stranded()) + " " +
                           Account(region).unit + ", which silent hosts in " + region.name() +
                           " may be spending; if they have stopped for good, `tariff retire` frees that"});
  }
  for (const auto& cap : status.power_caps()) rows.push_back({"Cap", DescribeCap(cap)});
  std::ranges::move(RolloutRows(status), std::back_inserter(rows));
  if (status.products_size() > 1 && !status.product().empty())
    rows.push_back(
        {"Product", status.product() + ", for the model, pin and scorers below; --product shows another's"});
  if (status.has_learning()) std::ranges::move(LearningRows(status.learning()), std::back_inserter(rows));
  if (!status.pinned_depth().empty())
    rows.push_back({status.shadow() ? "Shadow mode" : "PINNED", "serves " + status.pinned_depth()});
  if (!status.drained().empty())
    rows.push_back({"Drained", FirstFew({status.drained().begin(), status.drained().end()})});
  if (!status.disabled().empty()) rows.push_back({"Disabled", absl::StrJoin(status.disabled(), ", ")});
  for (const auto& floor : status.price_floors())
    rows.push_back({"Price floor", FloorKey(floor) + " at " + FormatNumber(floor.price())});
  return Table("ll", rows);
}

std::string Regions(const Status& status) {
  const std::string unit = status.has_power() ? " KW" : "";
  std::vector<Row> rows = {{"REGION", "IN FORCE", "HOSTS", "SPEND" + unit, "BUDGET" + unit, "USED", "PRICE",
                            "ANSWERS/S", "REFUSALS/S", "ABROAD", "BOUND BY"}};
  for (const auto& region : status.regions()) {
    double all = 0;
    double abroad = 0;
    for (const auto& [to, rate] : region.flows()) {
      all += rate;
      abroad += to == region.name() ? 0 : rate;
    }
    const auto of_hosts = [&](std::string figure) {
      return AndMore(region.unknown_hosts() > 0, IfKnown(region.has_spend(), std::move(figure)));
    };
    const auto of_gateways = [&](double rate) {
      return AndMore(region.silent_gateways() > 0, IfKnown(region.has_traffic(), Fixed(rate, 0)));
    };
    const Account account(region);
    rows.push_back({region.name(), DescribeVersion(region), LiveHosts(region), of_hosts(Lanes(account.spend)),
                    Lanes(account.budget), of_hosts(Used(status, account.spend, account.budget)),
                    Figure(region.price()), of_gateways(region.traffic().answers()),
                    of_gateways(region.traffic().refusals()),
                    IfKnown(region.has_traffic() && region.silent_gateways() == 0, Percent(abroad, all)),
                    Words(Status::Limit_Name(region.limit()))});
  }
  return Table("lrrrrrrrrrl", rows);
}

std::string Classes(const Status& status) {
  std::vector<Row> rows = {{"CLASS", "HOSTS", "RESTING", "SPEND", "ALLOWANCE", "USED", "PLAN PRICE",
                            "MATCHER PRICE", "FLOOR", "BACKLOG"}};
  for (const auto& region : status.regions()) {
    for (const auto& pool : region.classes()) {
      const auto sum = [&](std::string figure) {
        return AndMore(pool.unknown_hosts() > 0, IfKnown(pool.has_spend(), std::move(figure)));
      };
      rows.push_back({region.name() + "/" + pool.name(), LiveHosts(pool),
                      sum(absl::StrCat(pool.resting_hosts())), sum(Lanes(pool.spend())),
                      sum(Lanes(pool.allowance())),
                      IfKnown(pool.has_spend(), Used(status, pool.spend(), pool.allowance())),
                      Figure(pool.plan_price()), IfKnown(pool.has_cell_price(), Figure(pool.cell_price())),
                      pool.floor() > 0 ? Figure(pool.floor()) : "-",
                      IfKnown(pool.has_backlog_ms(), Fixed(pool.backlog_ms(), 0) + " ms")});
    }
  }
  return Table("lrrrrrrrrr", rows);
}

std::string Amount(double number) { return number < 100 ? Figure(number) : Fixed(number, 0); }

void AddEjectedHosts(const Status& status, std::vector<Row>& rows) {
  std::vector<std::string> ejected;
  for (const auto& host : status.ejected_hosts())
    ejected.push_back(absl::StrCat(host.name(), " (", Words(wire::RankerFault_Name(host.cause())), ")"));
  if (status.ejected_host_count() > ejected.size())
    ejected.push_back(absl::StrCat("and ", status.ejected_host_count() - ejected.size(), " more"));
  if (!ejected.empty()) rows.push_back({"Ejected", absl::StrJoin(ejected, ", ")});
}

void AddOutliersAndMoves(const Status& status, std::vector<Row>& rows) {
  AddEjectedHosts(status, rows);
  std::vector<std::string> slow;
  for (const auto& host : status.slow_hosts())
    slow.push_back(absl::StrCat(host.name(), " (", Fixed(host.times_slower(), 1), " times)"));
  if (status.slow_host_count() > slow.size())
    slow.push_back(absl::StrCat("and ", status.slow_host_count() - slow.size(), " more"));
  if (!slow.empty()) rows.push_back({"Slow hosts", absl::StrJoin(slow, ", ")});
  // Classes mostly move together.
  std::map<std::vector<std::string>, std::vector<const Status::PriceMove*>> by_causes;
  for (const auto& move : status.price_moves()) {
    std::vector<std::string> causes = {move.change()};
    for (const auto& cause : move.causes()) causes.push_back(cause.what());
    by_causes[causes].push_back(&move);
  }
  for (const auto& [causes, moves] : by_causes) {
    std::vector<std::string> pools;
    for (const auto* move : moves)
      pools.push_back(absl::StrCat(move->pool(), " ", Figure(move->from()), " to ", Figure(move->to())));
    const Status::PriceMove& first = *moves.front();
    rows.push_back({"Price moved", absl::StrCat(figures::FirstFew(pools), ", in the last ",
                                                Fixed(first.seconds_ago(), 0), " s")});
    for (const auto& cause : first.causes())
      rows.push_back(
          {"  with", absl::StrCat(cause.what(), ": ", Amount(cause.from()), " to ", Amount(cause.to()))});
    if (!first.change().empty()) rows.push_back({"  with", first.change()});
  }
}

std::string Footer(const Status& status) {
  std::vector<std::string> shares = TopDepths(status.depths(), kDepthsShown);
  const bool partial = std::ranges::any_of(status.regions(), [](const Status::Region& region) {
    return region.silent_matchers() > 0 || region.unknown_hosts() > 0;
  });
  if (partial && !shares.empty()) shares.emplace_back("at the matchers that report");
  std::vector<Row> rows = {
      {"Top depths", shares.empty() ? IfKnown(!partial, "none") : absl::StrJoin(shares, ", ")},
      {"Laggards", status.laggard_count() == 0 ? "none" : absl::StrCat(status.laggard_count())}};
  if (status.products_size() > 1) rows.front()[0] += " of " + status.product();
  if (status.depths().empty()) rows.erase(rows.begin());
  for (const auto& region : status.regions()) {
    if (std::string names = Laggards(status, region.name()); !names.empty())
      rows.push_back({"  " + region.name(), std::move(names)});
  }
  AddOutliersAndMoves(status, rows);
  std::ranges::move(WantedRows(status), std::back_inserter(rows));
  return Table("ll", rows);
}

}  // namespace

std::string Table(std::string_view sides, const std::vector<Row>& rows) {
  std::vector<int> widths(sides.size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], static_cast<int>(row[column].size()));
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      absl::StrAppendFormat(&line, "%*s  ", sides[column] == 'l' ? -widths[column] : widths[column],
                            row[column]);
    }
    text += Line(std::move(line));
  }
  return text;
}

std::string FormatStatus(const Status& status) {
  return absl::StrCat(Heading(status), "\n", Regions(status), "\n", Classes(status), "\n",
                      status.products_size() > 1 ? FormatProducts(status) + "\n" : "", Footer(status));
}

std::string FormatHistory(const wire::ChangeHistory& history) {
  std::vector<Row> rows = {{"VERSION", "TIME", "AUTHOR", "CHANGE"}};
  for (const auto& entry : history.entries()) {
    const wire::Change& change = entry.change();
    rows.push_back({absl::StrCat(change.version()), When(change), change.author(),
                    change.reason().empty() ? change.summary()
                                            : absl::StrCat(change.summary(), "  # ", change.reason())});
  }
  return Table("rlll", rows);
}

std::string FormatDifferences(const wire::ChangeResult& result) {
  std::string text;
  for (const auto& difference : result.differences()) text += Line(Describe(difference));
  for (const std::string& kept : result.kept())
    text += Line(absl::StrCat("keeps ", kept, " (--exact would remove it)"));
  return text;
}

std::string FormatShortfall(const Shortfall& shortfall) {
  if (shortfall.unmeasured) {
    return Line(
        absl::StrCat("this leaves ", Lanes(shortfall.lanes),
                     " lanes, and no traffic has been measured. Baselines that need more will be refused."));
  }
  const std::string whose = shortfall.deadline_ms > 0
                                ? absl::StrFormat(" with a deadline of %g ms or less", shortfall.deadline_ms)
                                : "";
  const std::string room = absl::StrFormat(
      "this leaves %s lanes%s, enough for about %.0f baselines a second, and %.0f arrive%s. ",
      Lanes(shortfall.lanes), shortfall.region.empty() ? "" : " in reach of " + shortfall.region,
      shortfall.room, shortfall.demand, absl::StrCat(shortfall.region.empty() ? "" : " there", whose));
  const std::string loss = shortfall.room < shortfall.demand
                               ? "About " + Percent(shortfall.demand - shortfall.room, shortfall.demand) +
                                     " of them will be refused"
                               : "Some may be refused";
  return Line(absl::StrCat(room, loss, "."));
}

std::string DescribeLacking(const Status& status, Version version, bool with_model) {
  std::vector<std::string> regions;
  for (const auto& region : status.regions()) {
    const bool lacks_model =
        with_model && region.has_version_with_model() && region.version_with_model() < Number(version);
    if (region.version_in_force() >= Number(version) && !lacks_model) continue;
    regions.push_back(NameWithLaggards(status, region.name()));
  }
  return absl::StrJoin(regions, ", ");
}

}  // namespace tariff
