#include "tariff/matcher/queues.h"

#include <algorithm>
#include <cmath>

#include "tariff/economy/meter.h"
#include "tariff/matcher/fading.h"
#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// Hosts turn a few short requests away in a burst that the queue can absorb. More than this share, of the
// last few hundred orders, is an overflow.
constexpr float kFewTurnedAway = 0.035F;
constexpr float kStep = 1.F / 256;
// What a request needs besides its wait: its caller's slack, the hops and its own baseline.
constexpr float kBesidesWaitingMs = 16;
// In a full queue, hosts may run ahead for a request by its rank to this power, as a share of their longest
// lead. They stop for as long a window later, so only the best tenth or so is worth much of it.
constexpr float kLeadExponent = 12;

// The shares of a queue's deadline leave enough for that unless the deadline is short. A queue that grew any
// longer would lose the most valuable requests too.
float SpanMs(Duration deadline) {
  const float whole = Millis(deadline);
  return std::clamp((whole - kBesidesWaitingMs) / Queues::kLongest, whole / 2, whole);
}

}  // namespace

void Queues::Adopt(Duration deadline) {
  deadline_ = deadline;
  while (queues_.size() < pools_.views().size())
    queues_.push_back(std::make_unique<Queue>(Queue{ValueRanks(seed_)}));
}

int Queues::Usable(int pool) const {
  return static_cast<int>(std::ranges::count_if(pools_.views()[pool].hosts, &HostView::usable));
}

float Queues::ShortestWaitMs(Time now, int pool, Wait wait) const {
  float shortest = Millis(std::max(kWindow, deadline_));
  for (const HostView& host : pools_.views()[pool].hosts) {
    if (host.usable) shortest = std::min(shortest, (host.*wait)(now));
  }
  return shortest;
}

void Queues::Survey() {
  for (int pool = 0; pool < std::ssize(queues_); ++pool) {
    Queue& queue = *queues_[pool];
    const int usable = Usable(pool);
    queue.usual_hosts = std::max(usable, std::exchange(queue.surveyed_hosts, usable));
  }
}

bool Queues::Update(Time now, bool serving) {
  bool news = false;
  bool all = serving;
  any_crowded_ = false;
  for (int pool = 0; pool < std::ssize(queues_); ++pool) {
    Queue& queue = *queues_[pool];
    // Once crowded, a pool stays so until its queues have halved.
    const Duration patience = PatienceFor(DeadlineOf(pool));
    const Time by = now + (queue.crowded ? patience / 2 : patience);
    const bool crowded =
        serving && std::ranges::none_of(pools_.views()[pool].hosts, [&](const HostView& host) {
          return host.usable && host.baselines_done_at < by && !(host.overdrawn && host.free_at > now);
        });
    all = all && crowded;
    any_crowded_ = any_crowded_ || crowded;
    const Duration wait = crowded ? FromMillis(ShortestWaitMs(now, pool)) : Duration{};
    const bool open = serving && (!crowded || Usable(pool) > 0);
    if (open == queue.open && crowded == queue.crowded && std::chrono::abs(wait - queue.wait) < patience / 2)
      continue;
    queue.crowded = crowded;
    queue.wait = wait;
    queue.open = open;
    news = true;
  }
  // With one product, gateways see only the whole.
  return std::exchange(crowded_, all) != all || (news && (all || pools_.by_pools()));
}

void Queues::Describe(wire::CellLoad& load) const {
  load.set_crowded(crowded_);
  if (crowded_ && !queues_.empty())
    load.set_wait_ms(Millis((*std::ranges::min_element(queues_, {}, &Queue::wait))->wait));
  size_t pool = 0;
  for (wire::PoolLoad& own : *load.mutable_pools()) {
    while (pools_.views()[pool].key != PoolKey{own.pool()}) ++pool;
    own.set_crowded(queues_[pool]->crowded);
    own.set_wait_ms(Millis(queues_[pool]->wait));
  }
}

bool Queues::AllCrowded(const ProductView& product) const {
  return std::ranges::all_of(product.stocks,
                             [&](const Stock& stock) { return queues_[stock.pool]->crowded; }) &&
         std::ranges::any_of(product.stocks, [&](const Stock& stock) { return Usable(stock.pool) > 0; });
}

bool Queues::AtLimit(const ProductView& product) const {
  if (!Crowded(product)) return false;
  int balance = 0;
  for (const Stock& stock : product.stocks)
    balance += 2 * Usable(stock.pool) - queues_[stock.pool]->usual_hosts;
  return balance > 0;
}

Duration Queues::Deadline(const ProductView& product) const {
  Duration longest{};
  for (const Stock& stock : product.stocks) longest = std::max(longest, DeadlineOf(stock.pool));
  return longest;
}

void Queues::OnOverflow(Time now, const ProductView& product) {
  for (const Stock& stock : product.stocks) {
    if (ShortestWaitMs(now, stock.pool) > kShortest * SpanMs(DeadlineOf(stock.pool)))
      queues_[stock.pool]->full_until = now + kWindow;
  }
}

void Queues::OnOrder(const ProductView& product, float value, bool may_bounce) {
  for (const Stock& stock : product.stocks) {
    Queue& queue = *queues_[stock.pool];
    queue.turned_away = Faded(queue.turned_away, 1 - kStep);
    if (!may_bounce) queue.ranks.Add(value);
  }
}

// A rank takes a pass over the latest values, and counts only in a crowd.
QueueDeadline::Place Queues::Join(const Match& match, float value, Duration timeout, bool is_short) {
  Queue& queue = *queues_[match.pool];
  return {queue.deadline, match.baseline_cost, timeout, is_short, queue.crowded ? queue.ranks.Of(value) : 1};
}

void Queues::OnTurnedAway(Time now, const ProductView& product) {
  bool many = false;
  for (const Stock& stock : product.stocks) {
    queues_[stock.pool]->turned_away += kStep;
    many = many || queues_[stock.pool]->turned_away > kFewTurnedAway;
  }
  if (many) OnOverflow(now, product);
}

bool Queues::AllFull(Time now, const ProductView& product) const {
  return std::ranges::all_of(product.stocks,
                             [&](const Stock& stock) { return now < queues_[stock.pool]->full_until; }) &&
         AtLimit(product);
}

bool Queues::Outbid(Time now, const ProductView& product, float value, Duration timeout) {
  for (const Stock& stock : product.stocks) {
    if (Usable(stock.pool) == 0) continue;
    Queue& queue = *queues_[stock.pool];
    const float rank = queue.ranks.Of(value);
    const float longest_ms =
        std::lerp(kShortest, kLongest, rank) * SpanMs(queue.deadline.For(rank, timeout, deadline_));
    const float lead_ms = Millis(kLongestLead) * std::pow(rank, kLeadExponent);
    const bool fits = ShortestWaitMs(now, stock.pool) <= longest_ms &&
                      ShortestWaitMs(now, stock.pool, &HostView::PacedWaitMs) <= longest_ms + lead_ms;
    if (fits || queue.deadline.Outlasts(timeout)) return false;
  }
  for (const Stock& stock : product.stocks) queues_[stock.pool]->full_until = now + kWindow;
  return true;
}

}  // namespace tariff
