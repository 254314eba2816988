#include "tariff/matcher/warm_hosts.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "tariff/economy/affinity.h"

namespace tariff {
namespace {

using Age = HitRates::Age;

// Affinity begins when warm answers save this share of their cost, which is twice what noise makes of a
// host's first measurement. It ends at half of that.
constexpr float kWorthRouting = 0.1F;
// For inherited keys, until the first warm answer.
constexpr float kPriorSaving = 0.5F;
// A host with less chance of being warm counts as cold.
constexpr float kWorthAsking = 0.1F;
// The weight of one answer in a saving, and of one stage in the hit rate.
constexpr float kSavingStep = 1.F / 32;
constexpr float kHitStep = 1.F / 256;
// A saving is forgotten after this long without a warm stage.
constexpr Duration kLapse = std::chrono::seconds(30);
// Inherited keys, for each request. They then take about as long as its match.
constexpr int kFiledAtOnce = 32;

// Hosts' figures cross a socket.
bool WasWarm(const frame::Reply& reply, int scorer) {
  return scorer < std::ssize(reply.warm_cost) && reply.warm_cost[scorer] > 0 && reply.warm_cost[scorer] <= 1;
}

Visit::Run RunOf(Time now, const Match& match, LinkId link, ScorerSet scorers, const ScorerShares& saving) {
  for (int scorer = 0; scorer < kMaxScorers; ++scorer) {
    if (saving[scorer] == 0) scorers &= ~(ScorerSet{1} << scorer);
  }
  return {link, now, static_cast<uint16_t>(match.pool), static_cast<uint16_t>(match.host),
          static_cast<uint16_t>(scorers)};
}

// Only a load names the host's layout. Without one, the depth's name must match its number.
bool FollowsLayout(const frame::Reply& reply, const Catalog& catalog) {
  if (reply.depth >= catalog.depths().size()) return false;
  return reply.load ? reply.load->layout == catalog.layout()
                    : reply.outcome.answer->depth == catalog.depths()[reply.depth].name;
}

// Those that the answering host has run itself.
std::span<const Stage> OwnStages(const Pipeline& pipeline, const Order& order, const frame::Reply& reply) {
  const std::vector<Splits::Head>& heads = pipeline.splits().heads();
  const std::span<const Stage> all = pipeline.catalog().depths()[reply.depth].stages;
  if (order.held)
    return all.subspan(std::min(heads[order.work.tail->resume().head()].stages.size(), all.size()));
  if (reply.tail->has_resume() && reply.tail->resume().head() < heads.size())
    return heads[reply.tail->resume().head()].stages;
  return all;
}

}  // namespace

void WarmHosts::Count(Time now, Product& product, Visit& visit) {
  if (visit.requests > 0) {
    const float chance = product.hits.At(HitRates::AgeOf(now - visit.asked_at));
    product.returns.OnReturn(visit.requests, chance);
    if (chance < 0.5F) visit.requests = 0;
  }
  visit.asked_at = now;
  visit.requests = std::min(visit.requests + 1, ReturnRates::kLongVisit);
  product.returns.OnRequest(visit.requests);
}

Age WarmHosts::AgeOf(Time now, const Visit::Run& run, const ProductView& product) const {
  if (!pools_.IsAt(run.link, run.pool, run.host)) return Age::kNone;
  if (!run.pending) return HitRates::AgeOf(now - run.at);
  return now < run.at + product.pipeline->deadline() ? Age::kPending : Age::kNone;
}

void WarmHosts::Inherit(Time now, LinkId host, const Match& place, wire::WarmKeys keys) {
  if (keys.scorers_size() != keys.keys_size() || keys.age_ms_size() != keys.keys_size()) return;
  std::erase_if(bequests_, [&](const Bequest& earlier) {
    return earlier.run.link == host || !pools_.IsAt(earlier.run.link, earlier.run.pool, earlier.run.host);
  });
  bequests_.push_back({RunOf(now, place, host, 0, {}), std::move(keys)});
  inherited_at_ = now;
  active_ = true;
}

void WarmHosts::FileInherited() {
  Bequest bequest = std::move(bequests_.front());
  bequests_.pop_front();
  wire::WarmKeys& keys = bequest.keys;
  for (int filed = 0; filed < kFiledAtOnce && !keys.keys().empty(); ++filed) {
    const int last = keys.keys_size() - 1;
    Visit& visit = visits_.Of(keys.keys(last));
    Visit::Run run = bequest.run;
    run.at -= std::chrono::milliseconds(keys.age_ms(last));
    run.scorers = static_cast<uint16_t>(keys.scorers(last));
    for (const Visit::Run& known : visit.runs) {
      if (known.link == run.link && known.at >= run.at) run.scorers &= ~known.scorers;
    }
    if (run.scorers != 0) visit.Add(run);
    keys.mutable_keys()->RemoveLast();
  }
  if (!keys.keys().empty()) bequests_.push_back(std::move(bequest));
}

Affinity* WarmHosts::LookUp(Time now, Order& order, const ProductView& product) {
  const bool counted = std::exchange(order.affinity, 0) != 0;
  // A gateway routes by key only on some matcher's word, which is now likely to have been its predecessor's.
  if (now < inherited_at_ + kWindow && order.work.entry.affinity != 0) {
    Product& known = products_[order.layout];
    if (!std::exchange(known.saves, true))
      std::tie(known.saved, known.warm_at) = std::pair(kPriorSaving, now);
  }
  const auto found = products_.empty() ? products_.end() : products_.find(order.layout);
  if (found == products_.end() || !found->second.saves) return nullptr;
  const uint64_t hash =
      AffinityOf(order.work.request.affinity_key, order.work.request.user_id, order.product);
  if (hash == 0) return nullptr;
  if (!bequests_.empty()) FileInherited();
  // Another layout numbers the scorers otherwise.
  order.affinity = hash ^ order.layout;
  Product& known = found->second;
  Visit& visit = visits_.Of(order.affinity);
  if (!counted) Count(now, known, visit);
  affinity_.returns = known.returns.After(visit.requests);
  affinity_.later_worth.clear();
  affinity_.savings.resize(pools_.views().size());
  for (size_t at = 0; at < product.size(); ++at)
    affinity_.savings[product[at].pool] = known.caches[pools_.views()[product[at].pool].key].saving;
  affinity_.hosts.clear();
  for (const Visit::Run& run : visit.runs) {
    const float chance = known.hits.At(AgeOf(now, run, product));
    if (chance < kWorthAsking) continue;
    Affinity::Host* host = affinity_.On(run.pool, run.host);
    if (host == nullptr) host = &affinity_.hosts.emplace_back(Affinity::Host{run.pool, run.host});
    for (int scorer = 0; scorer < product.catalog().scorer_count(); ++scorer) {
      if (!Has(run.scorers, scorer)) continue;
      host->chance[scorer] = std::max(host->chance[scorer], chance);
      if (float& saving = affinity_.savings[run.pool][scorer]; saving == 0) saving = kPriorSaving;
    }
  }
  return &affinity_;
}

void WarmHosts::Expect(Time now, Order& order, const ProductView& product) {
  frame::Work& work = order.work;
  const Match& match = order.match;
  const int scorers = product.catalog().scorer_count();
  if (const Affinity::Host* host = affinity_.On(match.pool, match.host))
    work.terms.warm_chance.assign(host->chance.begin(), host->chance.begin() + scorers);
  if (std::ranges::any_of(affinity_.later_worth, [](float worth) { return worth > 0; }))
    work.terms.later_worth = affinity_.later_worth;

  const LinkId link = pools_.HostOf(match).link;
  Visit& visit = visits_.Of(order.affinity);
  order.ages = {};
  const HitRates& hits = products_.at(order.layout).hits;
  for (const Visit::Run& run : visit.runs) {
    const Age age = run.link == link ? AgeOf(now, run, product) : Age::kNone;
    for (int scorer = 0; age != Age::kNone && scorer < scorers; ++scorer) {
      if (Has(run.scorers, scorer) && hits.At(age) >= hits.At(order.ages[scorer])) order.ages[scorer] = age;
    }
  }
  Visit::Run planned =
      RunOf(now, match, link, ScorersOf(product.catalog().depths()[match.depth].stages) & ~match.elsewhere,
            affinity_.savings[match.pool]);
  planned.pending = true;
  visit.Add(planned);
}

void WarmHosts::LearnSaving(Time now, const Order& order, const Stock& stock, std::span<const Stage> stages,
                            const frame::Reply& reply) {
  Product& known = products_[order.layout];
  Cache& cache = known.caches[pools_.views()[stock.pool].key];
  Compute cold;
  Compute saved;
  for (const auto [scorer, items] : stages) {
    const Compute cost{order.work.bid.item_cost_us[scorer] * 1e-3F * stock.pace[scorer] *
                       static_cast<float>(items)};
    cold += cost + stock.call[scorer];
    if (!WasWarm(reply, scorer)) continue;
    const float saving = 1 - reply.warm_cost[scorer];
    saved += cost * saving;
    cache.count[scorer] = std::min(cache.count[scorer] + 1, 1 / kSavingStep);
    cache.saving[scorer] = std::lerp(cache.saving[scorer], saving, 1 / cache.count[scorer]);
    cache.warm_at[scorer] = now;
  }
  known.warm_at = now;
  known.saved = std::lerp(known.saved, cold > Compute{} ? saved / cold : 0, kSavingStep);
  known.saves = known.saved > (known.saves ? kWorthRouting / 2 : kWorthRouting);
  ++warm_answers_;
  saved_ms_ += saved.amount;
}

void WarmHosts::Learn(Time now, const Order& order, LinkId host, const frame::Reply& reply) {
  const Match& match = order.match;
  const ProductView* product = pools_.WithLayout(order.layout);
  if (product == nullptr) return;
  const size_t at = product->OffsetOf(match.pool);
  // An earlier attempt may have answered, or a host with another layout.
  if (at == product->size() || !pools_.IsAt(host, match.pool, match.host) ||
      !FollowsLayout(reply, product->catalog()))
    return;
  const std::span<const Stage> stages = OwnStages(*product->pipeline, order, reply);
  if (!reply.warm_cost.empty()) LearnSaving(now, order, (*product)[at], stages, reply);
  const auto found = products_.find(order.layout);
  if (found == products_.end() || order.affinity == 0) return;
  Product& known = found->second;
  const Cache& cache = known.caches[pools_.views()[match.pool].key];
  for (const Stage& stage : stages) {
    if (cache.saving[stage.scorer] == 0) continue;
    const bool warm = WasWarm(reply, stage.scorer);
    known.hits.Observe(order.ages[stage.scorer], warm);
    known.hit_rate = std::lerp(known.hit_rate, warm ? 1.F : 0.F, kHitStep);
  }
  visits_.Of(order.affinity).Add(RunOf(now, match, host, ScorersOf(stages), cache.saving));
}

void WarmHosts::Survey(Time now) {
  absl::erase_if(products_, [&](const auto& entry) {
    return now > entry.second.warm_at + kLapse || pools_.WithLayout(entry.first) == nullptr;
  });
  active_ = !products_.empty() || now < inherited_at_ + kLapse;
  if (!active_) {
    visits_.Clear();
    return bequests_.clear();
  }
  shards_.Survey(now, pools_);
  for (auto& [layout, product] : products_) {
    absl::erase_if(product.caches, [&](const auto& entry) {
      return std::ranges::count(pools_.views(), entry.first, &PoolView::key) == 0;
    });
    for (auto& [pool, cache] : product.caches) {
      for (int scorer = 0; scorer < kMaxScorers; ++scorer) {
        if (now > cache.warm_at[scorer] + kLapse) cache.saving[scorer] = cache.count[scorer] = 0;
      }
    }
  }
}

void WarmHosts::Describe(wire::CellLoad& load) const {
  if (active_ || !products_.empty() || pools_.grouped()) shards_.Describe(pools_, load);
  for (const auto& [layout, known] : products_) {
    if (const ProductView* product = known.saves ? pools_.WithLayout(layout) : nullptr)
      load.add_warm_products(static_cast<uint64_t>(product->pipeline->product()));
  }
  // So that a simulation repeats.
  std::ranges::sort(*load.mutable_warm_products());
}

void WarmHosts::Describe(wire::CellReport& report) const {
  for (const auto& [layout, known] : products_) {
    const ProductView* product = known.saves ? pools_.WithLayout(layout) : nullptr;
    for (wire::ProductReport& sums : *report.mutable_products()) {
      if (product == nullptr || ProductId{sums.product()} != product->pipeline->product()) continue;
      for (wire::ProductReport::Pace& pace : *sums.mutable_paces()) {
        const auto cache = known.caches.find(PoolKey{pace.pool()});
        for (int scorer = 0; cache != known.caches.end() && scorer < pace.pace_size(); ++scorer) {
          // Floors and reserves follow the baselines' cost, and must be enough for hosts that have turned
          // cold.
          const bool baseline = Has(product->catalog().Using(scorer), kBaseline);
          pace.add_warm_saving(baseline ? 0 : known.hit_rate * cache->second.saving[scorer]);
        }
      }
    }
  }
}

void WarmHosts::Collect(MetricSink& sink) const {
  sink.Counter("tariff_matcher_warm_answers_total", "Final answers with a stage that ran warm.",
               static_cast<double>(warm_answers_));
  sink.Counter("tariff_matcher_warm_saved_seconds_total",
               "Lane time that warm stages are estimated to have saved.", saved_ms_ / 1e3);
}

}  // namespace tariff
