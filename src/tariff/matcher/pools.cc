#include "tariff/matcher/pools.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <limits>

#include "tariff/economy/stable_hash.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

// A host that is this much slower than the policy states soon doubts its own figure (cost/pace.h).
constexpr float kFarSlower = 2;
// A host repeats its failing depths in its beats, but one product at a time.
constexpr Duration kFailureLapses = 8 * kBeatPeriod;

int BaselineScorer(const Catalog& catalog) { return catalog.depths()[kBaseline].stages.front().scorer; }

// Of the figures above 0.
float Median(std::span<const int> places, auto figure_of, float otherwise) {
  std::vector<float> figures;
  figures.reserve(places.size());
  for (const int place : places) {
    if (const float figure = figure_of(place); figure > 0) figures.push_back(figure);
  }
  if (figures.empty()) return otherwise;
  const auto middle = figures.begin() + std::ssize(figures) / 2;
  std::nth_element(figures.begin(), middle, figures.end());
  return *middle;
}

void SetFailing(Time now, Stock& stock, int place, DepthSet depths) {
  auto found = std::ranges::lower_bound(stock.failing, place, {}, &Stock::Failing::host);
  if (found != stock.failing.end() && found->host == place) found = stock.failing.erase(found);
  if (depths != 0) stock.failing.insert(found, {place, depths, now});
}

bool HasUnlikePools(const ProductView& product) {
  // Measured paces differ by less than this by chance.
  constexpr float kUnlike = 1.25F;
  if (!product.finishers.empty()) return true;
  const Catalog& catalog = product.catalog();
  const Stock& first = product.stocks.front();
  return std::ranges::any_of(product.stocks, [&](const Stock& other) {
    float least = std::numeric_limits<float>::infinity();
    float most = 0;
    for (DepthSet rest = first.depths; rest != 0; rest &= rest - 1) {
      for (const Stage& stage : catalog.depths()[std::countr_zero(rest)].stages) {
        const Compute stated{catalog.scorers()[stage.scorer].item_cost_us * 1e-3F *
                             static_cast<float>(stage.items)};
        const auto cost = [&](const Stock& on) {
          return stated * on.pace[stage.scorer] + on.call[stage.scorer];
        };
        least = std::min(least, cost(other) / cost(first));
        most = std::max(most, cost(other) / cost(first));
      }
    }
    return other.depths != first.depths || most > least * kUnlike;
  });
}

}  // namespace

void Pools::Adopt(Time now, const SnapshotPtr& snapshot, std::optional<int> region) {
  bool same = snapshot_ && std::ranges::equal(snapshot_->pipelines().all(), snapshot->pipelines().all());
  snapshot_ = snapshot;
  region_ = region;
  for (size_t index = 0; index < pools_.size(); ++index) {
    const std::optional<int> hardware = snapshot->FindClass(views_[index].hardware);
    same = std::exchange(pools_[index].hardware, hardware) == hardware && same;
  }
  if (!same) Restock();
  Survey(now);
  if (listener_) listener_(now);
}

Pools::HostId Pools::Add() {
  if (free_ids_.empty()) {
    hosts_.emplace_back();
    return HostId{static_cast<int>(hosts_.size()) - 1};
  }
  const HostId id = free_ids_.back();
  free_ids_.pop_back();
  return id;
}

void Pools::Remove(Time now, HostId id) {
  const bool placed = At(id).pool >= 0;
  const bool emptied = Unplace(At(id));
  At(id) = {};
  free_ids_.push_back(id);
  if (emptied) Restock();
  if (placed && listener_) listener_(now);
}

bool Pools::Unplace(Host& host) {
  const int pool = std::exchange(host.pool, -1);
  if (pool < 0) return false;
  host.unplaced = std::exchange(views_[pool].hosts[host.place], {});
  host.unplaced.speed = 1;
  views_[pool].leaving -= host.unplaced.leaving ? 1 : 0;
  pools_[pool].hosts[host.place].reset();
  for (size_t index = 0; index < products_.size(); ++index) {
    const size_t at = products_[index].OffsetOf(pool);
    if (at == products_[index].size()) continue;
    SetFailing({}, products_[index][at], host.place, 0);
    std::vector<float>& stated = figures_[index][at].stated;
    const auto width = static_cast<ptrdiff_t>(figures_[index][at].width());
    if (host.place * width < std::ssize(stated)) std::fill_n(stated.begin() + host.place * width, width, 0.F);
  }
  if (--pools_[pool].size > 0) return false;
  views_[pool].key = {};
  return true;
}

int Pools::Form(Inventory inventory, const std::string& hardware) {
  const auto index = static_cast<size_t>(std::ranges::find(pools_, 0, &Pool::size) - pools_.begin());
  pools_.resize(std::max(pools_.size(), index + 1));
  views_.resize(pools_.size());
  views_[index] = {.key = inventory.KeyOn(hardware), .hardware = hardware};
  pools_[index] = {};
  pools_[index].inventory = std::move(inventory);
  pools_[index].hardware = snapshot_->FindClass(hardware);
  pools_[index].formed = ++revision_;
  return static_cast<int>(index);
}

void Pools::Link(Time now, HostId id, Peer& peer) {
  Host& host = At(id);
  host.peer = &peer;
  const std::vector<std::string> scorers(peer.hello.scorers().begin(), peer.hello.scorers().end());
  // A host states no list that it could not read itself.
  Inventory inventory = Inventory::Parse(scorers).value_or(Inventory());
  const PoolKey key = inventory.KeyOn(peer.hello.hardware());
  const bool resumed = std::exchange(host.resumes, peer.hello.resumes());
  if (host.pool >= 0 && views_[host.pool].key == key && resumed == host.resumes) return;
  if (Unplace(host)) Restock();
  host.pool = static_cast<int>(std::ranges::find(views_, key, &PoolView::key) - views_.begin());
  if (host.pool == std::ssize(pools_)) host.pool = Form(std::move(inventory), peer.hello.hardware());
  Pool& pool = pools_[host.pool];
  PoolView& view = views_[host.pool];
  host.place = static_cast<int>(std::ranges::find(pool.hosts, std::optional<HostId>()) - pool.hosts.begin());
  pool.hosts.resize(std::max<size_t>(pool.hosts.size(), host.place + 1));
  view.hosts.resize(pool.hosts.size());
  pool.hosts[host.place] = id;
  uint64_t identity = 0;
  Absorb(identity, peer.hello.name());
  host.unplaced.identity = static_cast<uint32_t>(identity);
  view.hosts[host.place] = host.unplaced;
  view.leaving += host.unplaced.leaving ? 1 : 0;
  const bool first_to_resume = host.resumes && !std::exchange(pool.resumes, true);
  if (++pool.size == 1 || first_to_resume) {
    Restock();
    Survey(now);
  }
  if (listener_) listener_(now);
}

void Pools::SetLeaving(HostId id, bool leaving) {
  const bool was = std::exchange(View(id).leaving, leaving);
  if (At(id).pool >= 0) views_[At(id).pool].leaving += static_cast<int>(leaving) - static_cast<int>(was);
}

ProductView Pools::ViewOf(const PipelinePtr& pipeline) const {
  const Catalog& catalog = pipeline->catalog();
  const Splits& splits = pipeline->splits();
  ProductView product{pipeline};
  for (int index = 0; index < std::ssize(pools_); ++index) {
    const Pool& pool = pools_[index];
    if (pool.size == 0 || !pool.hardware) continue;
    const ScorerSet held = pool.inventory.Of(catalog);
    const Stock stock{
        .pool = index, .depths = pool.inventory.Depths(catalog), .resumable = pool.resumes ? held : 0};
    (Has(stock.depths, kBaseline) ? product.stocks : product.finishers).push_back(stock);
  }
  const auto is_fed = [&](const Stock& second) {
    return second.resumable != 0 && std::ranges::any_of(product.stocks, [&](const Stock& first) {
             return first.pool != second.pool &&
                    std::ranges::any_of(splits.heads(), [&](const Splits::Head& head) {
                      return Holds(first.resumable, head.scorers) &&
                             (splits.Finished(head, second.resumable) & catalog.enabled()) != 0;
                    });
           });
  };
  std::erase_if(product.finishers, std::not_fn(is_fed));
  product.hands_off = !product.finishers.empty() || std::ranges::any_of(product.stocks, is_fed);
  return product;
}

void Pools::Restock() {
  std::vector<ProductView> old_products = std::exchange(products_, {});
  std::vector<std::vector<Figures>> old_figures = std::exchange(figures_, {});
  const absl::flat_hash_map<uint64_t, int> old_layouts = std::exchange(by_layout_, {});
  last_product_.Forget();
  std::vector<std::pair<Duration, Duration>> deadlines(pools_.size(), {snapshot_->deadline(), {}});
  for (Pool& pool : pools_) pool.serves = pool.hands_off = false;
  for (const PipelinePtr& pipeline : snapshot_->pipelines().all()) {
    const Catalog& catalog = pipeline->catalog();
    by_layout_[pipeline->id()] = static_cast<int>(products_.size());
    ProductView& product = products_.emplace_back(ViewOf(pipeline));
    std::vector<Figures>& figures = figures_.emplace_back();
    const auto old = old_layouts.find(pipeline->id());
    const ProductView* known = old != old_layouts.end() ? &old_products[old->second] : nullptr;
    for (size_t at = 0; at < product.size(); ++at) {
      Stock& stock = product[at];
      const int pool = stock.pool;
      figures.push_back({pipeline->product(), catalog.scorer_count(), BaselineScorer(catalog)});
      if (known != nullptr && known->OffsetOf(pool) < known->size()) {
        const size_t was = known->OffsetOf(pool);
        stock.pace = (*known)[was].pace;
        stock.call = (*known)[was].call;
        stock.pays_for_calls = (*known)[was].pays_for_calls;
        stock.failing = (*known)[was].failing;
        Figures& before = old_figures[old->second][was];
        figures.back().stated = std::move(before.stated);
        figures.back().reported = before.reported;
        figures.back().relapses = std::move(before.relapses);
      }
      pools_[pool].serves |= at < product.stocks.size();
      pools_[pool].hands_off |= product.hands_off;
      auto& [shortest, longest] = deadlines[pool];
      shortest = std::min(shortest, pipeline->deadline());
      longest = std::max(longest, pipeline->deadline());
    }
  }
  for (size_t index = 0; index < pools_.size(); ++index) {
    Pool& pool = pools_[index];
    const auto [shortest, longest] = deadlines[index];
    const Duration mean = pool.deadline_ms > 0 ? views_[index].deadline : longest;
    views_[index].deadline = std::max(shortest, std::min(mean, longest));
    pool.deadline_ms = Millis(views_[index].deadline);
  }
}

void Pools::OnLoad(Time now, HostId id, const frame::HostLoad& load, uint64_t spent_us) {
  Host& host = At(id);
  pools_[host.pool].spend.Add(spent_us);
  host.cell_price = {Sane(load.matcher_price.amount, 1e25F)};
  const ProductView* stated = WithLayout(load.layout);
  if (stated == nullptr) return;
  const auto index = stated - products_.data();
  ProductView& product = products_[index];
  const size_t at = product.OffsetOf(host.pool);
  if (at == product.size()) return;
  Stock& stock = product[at];
  const DepthSet failing = load.failing_depths & ~(DepthSet{1} << kBaseline);
  if (failing != 0 || !stock.failing.empty()) SetFailing(now, stock, host.place, failing);
  Figures& figures = figures_[index][at];
  const size_t scorers = figures.scorers;
  const std::span<const float> paces = load.pace;
  const std::span<const float> calls_ms = load.call_ms;
  if (paces.size() != scorers) return;
  for (const float pace : paces) {
    if (!(pace > 1e-12F && pace < 1e12F)) return;
  }
  const size_t width = figures.width();
  figures.surveyed = false;
  if (figures.stated.size() < (host.place + 1) * width) figures.stated.resize((host.place + 1) * width);
  float* const row = &figures.stated[host.place * width];
  if (const int base = figures.baseline_scorer; row[base] > 0 && paces[base] > kFarSlower * row[base]) {
    figures.relapses.resize(std::max<size_t>(figures.relapses.size(), host.place + 1));
    figures.relapses[host.place] = paces[base];
  }
  for (size_t scorer = 0; const float pace : paces) {
    row[scorer] = pace;
    row[scorers + scorer] = scorer < calls_ms.size() ? Sane(calls_ms[scorer], 1e4F) : 0;
    ++scorer;
  }
  row[width - 1] = Sane(load.baseline_call_ms, 1e4F);
  if (host.GoesBy(figures.product)) View(id).speed = figures.SpeedAt(host.place, stock);
}

// A slow host gets only baselines. Calls of one size do not show which part is slow, so it may have put all
// down to the fixed part.
float Pools::Figures::SpeedAt(int place, const Stock& stock) const {
  const float pace = At(place, baseline_scorer);
  if (pace == 0) return 1;
  const float by_items = stock.pace[baseline_scorer] / pace;
  const float call_ms = At(place, 2 * scorers);
  return baseline_call_ms > 0 && call_ms > baseline_call_ms ? std::min(by_items, baseline_call_ms / call_ms)
                                                            : by_items;
}

HostView& Pools::Charge(Time now, const Match& match, const Pipeline& pipeline) {
  Pool& pool = pools_[match.pool];
  PoolView& view = views_[match.pool];
  HostView& host = view.hosts[match.host];
  host.Charge(now, match.cost, match.baseline_cost);
  At(*pool.hosts[match.host]).last_product = pipeline.product();
  if (pipeline.deadline() == view.deadline) return host;
  // Work fades as the pool does a second's worth of other work.
  const double weight =
      match.cost.amount / (match.cost.amount + Millis(kWindow) * host.rate * static_cast<float>(pool.size));
  pool.deadline_ms += weight * (Millis(pipeline.deadline()) - pool.deadline_ms);
  view.deadline = FromMillis(pool.deadline_ms);
  return host;
}

std::vector<PoolView> Pools::Only(const ProductView& product,
                                  absl::FunctionRef<bool(const Peer&)> eligible) const {
  std::vector<PoolView> views = views_;
  for (const Stock& stock : product.stocks) {
    for (int place = 0; place < std::ssize(views[stock.pool].hosts); ++place) {
      bool& usable = views[stock.pool].hosts[place].usable;
      usable = usable && eligible(HostOf({.pool = stock.pool, .host = place}));
    }
  }
  return views;
}

// What a resting host last measured may be long out of date.
std::vector<int> Pools::Witnesses(const Pool& pool) const {
  const bool any_permitted = std::ranges::any_of(
      pool.hosts, [&](std::optional<HostId> id) { return id && At(*id).standing.permitted; });
  std::vector<int> places;
  for (int place = 0; place < std::ssize(pool.hosts); ++place) {
    const std::optional<HostId> id = pool.hosts[place];
    if (id && At(*id).peer != nullptr && At(*id).standing.permitted == any_permitted) places.push_back(place);
  }
  return places;
}

float Pools::ReportPace(const Stock& stock, Figures& figures) const {
  float pace = stock.pace[figures.baseline_scorer];
  if (std::ranges::max(figures.reported) > kFarSlower * pace && !figures.relapses.empty()) {
    figures.relapses.resize(pools_[stock.pool].hosts.size());
    const float quick = pace;
    pace = Median(
        Witnesses(pools_[stock.pool]), [&](int place) { return std::max(figures.relapses[place], quick); },
        quick);
  }
  figures.relapses.clear();
  std::shift_left(figures.reported.begin(), figures.reported.end(), 1);
  return figures.reported.back() = pace;
}

void Pools::Survey(Time now) {
  if (!region_) return;
  const wire::Plan::Region& plan = snapshot_->plan().regions(*region_);
  std::vector<std::vector<int>> witnesses(pools_.size());
  for (size_t index = 0; index < pools_.size(); ++index) {
    const Pool& pool = pools_[index];
    PoolView& view = views_[index];
    if (!pool.hardware) continue;
    witnesses[index] = Witnesses(pool);
    const auto planned =
        std::ranges::find(plan.pools(), static_cast<uint64_t>(view.key), &wire::PlannedPool::pool);
    view.floor = snapshot_->Floor(snapshot_->policy().regions(*region_).name(), view.hardware);
    view.published = {Median(
        witnesses[index], [&](int place) { return At(*pool.hosts[place]).cell_price.amount; },
        planned != plan.pools().end() ? planned->price()
                                      : static_cast<float>(plan.class_prices(*pool.hardware)))};
  }
  for (size_t index = 0; index < products_.size(); ++index) {
    bool news = false;
    for (size_t offset = 0; offset < figures_[index].size(); ++offset) {
      Stock& stock = products_[index][offset];
      Figures& figures = figures_[index][offset];
      std::erase_if(stock.failing,
                    [&](const Stock::Failing& failing) { return now > failing.stated_at + kFailureLapses; });
      if (std::exchange(figures.surveyed, true)) continue;
      figures.stated.resize(pools_[stock.pool].hosts.size() * figures.width());
      Survey(*products_[index].pipeline, stock, figures, witnesses[stock.pool]);
      news = true;
    }
    if (news)
      products_[index].gains_by_handoff = products_[index].hands_off && HasUnlikePools(products_[index]);
  }
  SumUp();
}

void Pools::Survey(const Pipeline& pipeline, Stock& stock, Figures& figures, std::span<const int> witnesses) {
  const Pool& pool = pools_[stock.pool];
  const int hardware = pool.hardware.value_or(0);
  const auto median = [&](int column, float otherwise) {
    return Median(
        witnesses, [&](int place) { return figures.At(place, column); }, otherwise);
  };
  const int base = figures.baseline_scorer;
  const float stated_base = 1 / pipeline.Speed(hardware, base);
  const float base_pace = median(base, stated_base);
  for (int scorer = 0; scorer < figures.scorers; ++scorer) {
    const auto ratio = [&](int place) {
      return figures.At(place, base) > 0 ? figures.At(place, scorer) / figures.At(place, base) : 0;
    };
    stock.pace[scorer] =
        base_pace *
        (scorer == base ? 1 : Median(witnesses, ratio, 1 / pipeline.Speed(hardware, scorer) / stated_base));
    stock.call[scorer] = {median(figures.scorers + scorer, 0)};
  }
  stock.pays_for_calls = std::ranges::max(stock.call) > Compute{};
  figures.baseline_call_ms = median(2 * figures.scorers, 0);
  for (int place = 0; place < std::ssize(pool.hosts); ++place) {
    if (const std::optional<HostId> id = pool.hosts[place]; id && At(*id).GoesBy(figures.product))
      View(*id).speed = figures.SpeedAt(place, stock);
  }
}

void Pools::SumUp() {
  struct Sums {
    float products = 0;
    float log_pace = 0;
    float log_speed = 0;
    Compute baseline;
  };
  std::vector<Sums> sums(pools_.size());
  for (const ProductView& product : products_) {
    const Catalog& catalog = product.catalog();
    for (size_t at = 0; at < product.size(); ++at) {
      const Stock& stock = product[at];
      if (at >= product.stocks.size() && pools_[stock.pool].serves) continue;
      Sums& sum = sums[stock.pool];
      ++sum.products;
      sum.log_pace += std::log(stock.pace[BaselineScorer(catalog)]);
      sum.log_speed += std::log(product.pipeline->MeanSpeed(pools_[stock.pool].hardware.value_or(0)));
      for (const Stage& stage : catalog.depths()[kBaseline].stages) {
        const Compute item{catalog.scorers()[stage.scorer].item_cost_us * 1e-3F * stock.pace[stage.scorer]};
        sum.baseline += item * static_cast<float>(stage.items) + stock.call[stage.scorer];
      }
    }
  }
  for (size_t index = 0; index < pools_.size(); ++index) {
    const Sums& sum = sums[index];
    if (sum.products == 0) continue;
    views_[index].baseline_pace = std::exp(sum.log_pace / sum.products);
    pools_[index].speed = std::exp(sum.log_speed / sum.products);
    pools_[index].baseline = sum.baseline / sum.products;
  }
}

}  // namespace tariff
