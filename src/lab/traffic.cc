#include "lab/traffic.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include "tariff/gateway/gateway.h"

namespace tariff::lab {
namespace {

constexpr double kLeastHistory = 0.4;
constexpr double kMostHistory = 3;
// A request's serial number holds its region, its shard and a count.
constexpr int kCountBits = 44;
// In means. An exponential time that is drawn from 53 bits is at most 53 ln 2 of them.
constexpr int kLongestDraw = 37;

int Between(std::array<int, 2> range, uint64_t bits32) {
  return range[0] + static_cast<int>((bits32 * static_cast<uint64_t>(range[1] - range[0] + 1)) >> 32);
}

void DrawFields(const Surface& surface, Random random, Request& request) {
  // Box and Muller's two independent normals.
  const float radius = std::sqrt(-2 * std::log(static_cast<float>(1 - random.Uniform())));
  const auto angle = static_cast<float>(2 * std::numbers::pi * random.Uniform());
  const float value_normal = radius * std::cos(angle);
  const float history_normal = radius * std::sin(angle);
  request.value = surface.value_median * std::exp(surface.value_sigma * value_normal);
  const double history = std::exp(static_cast<float>(surface.history_sigma) * history_normal);
  request.history = std::clamp(history, kLeastHistory, kMostHistory);
  const uint64_t bits = random.Next();
  request.breadth = Between(surface.breadth, bits >> 32);
  request.ambiguity = Between(surface.ambiguity, bits & UINT32_MAX);
}

}  // namespace

std::string_view PayloadOf(const Scenario& scenario, const Request& request) {
  if (scenario.payload_bytes == 0) return {};
  // Each is a window on one stretch of noise, since drawing the bytes would cost more than sending them.
  constexpr size_t kStarts = 64 << 10;
  static const std::string noise = [] {
    std::string bytes(kStarts + kMaxPayloadBytes, 0);
    for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<char>(Random::Mix(at));
    return bytes;
  }();
  return std::string_view(noise).substr(Random::Mix(request.id) % kStarts, scenario.payload_bytes);
}

v1::RankRequest ToRankRequest(const Scenario& scenario, const Request& request) {
  v1::RankRequest message;
  Refill(scenario, request, message);
  return message;
}

void Refill(const Scenario& scenario, const Request& request, v1::RankRequest& message) {
  message.set_request_id(request.id);
  message.set_user_id(request.user);
  message.set_surface(scenario.surfaces[request.surface].name);
  if (scenario.product_count() > 1) message.set_product(scenario.products[ProductOf(scenario, request)].name);
  message.set_value(request.value);
  message.set_receipt(scenario.outcomes.has_value());
  fennel::WriteFeatures({request.breadth, request.ambiguity, request.history}, message);
  if (scenario.payload_bytes > 0) message.mutable_payload()->assign(PayloadOf(scenario, request));
}

Zipf::Zipf(uint64_t n, double exponent)
    : n_(static_cast<double>(n)),
      exponent_(exponent),
      low_(Area(1.5) - 1),
      high_(Area(n_ + 0.5)),
      squeeze_(2 - AreaInverse(Area(2.5) - std::pow(2, -exponent))) {}

// The integral of t ^ -exponent from 1 to x.
double Zipf::Area(double x) const {
  const double rise = 1 - exponent_;
  return rise == 0 ? std::log(x) : std::expm1(rise * std::log(x)) / rise;
}

double Zipf::AreaInverse(double area) const {
  const double rise = 1 - exponent_;
  return std::exp(rise == 0 ? area : std::log1p(std::max(rise * area, -1.0)) / rise);
}

uint64_t Zipf::Draw(Random& random) const {
  while (true) {
    const double area = low_ + random.Uniform() * (high_ - low_);
    const double x = AreaInverse(area);
    const auto user = static_cast<int64_t>(std::clamp(x + 0.5, 1.0, n_));
    const auto k = static_cast<double>(user);
    if (k - x <= squeeze_ || area >= Area(k + 0.5) - std::pow(k, -exponent_)) return user;
  }
}

Traffic::Traffic(const Scenario& scenario, int region, int shard, int shards)
    : scenario_(scenario),
      region_(region),
      shards_(shards),
      serial_((static_cast<uint64_t>(region) * kMaxShards + shard) << kCountBits),
      random_(Random::Mix(Random::Mix(scenario.seed + 1) + serial_)),
      users_(scenario.users, scenario.zipf) {
  const Region& source = scenario.regions[region];
  const double end = Seconds(scenario.duration);
  rate_.push_back({0, source.rate.front().rate});
  rate_.insert(rate_.end(), source.rate.begin(), source.rate.end());
  rate_.push_back({std::max(end, rate_.back().second), rate_.back().rate});
  for (const Surface& surface : scenario.surfaces) total_share_ += surface.share;
  for (const Event& event : scenario.events) {
    if (event.kind == Event::Kind::kValueScale && event.region.value_or(region) == region)
      scales_.push_back(&event);
  }
}

// Moves on until the area under the rate reaches an exponential draw.
bool Traffic::Advance() {
  double area = -std::log(1 - random_.Uniform()) * shards_;
  for (; segment_ + 1 < rate_.size(); second_ = rate_[++segment_].second) {
    const Region::RatePoint& from = rate_[segment_];
    const Region::RatePoint& to = rate_[segment_ + 1];
    if (to.second <= second_) continue;
    const double slope = (to.rate - from.rate) / (to.second - from.second);
    const double rate = from.rate + slope * (second_ - from.second);
    const double left = (rate + to.rate) / 2 * (to.second - second_);
    if (area < left) {
      if (area > 0) second_ += 2 * area / (rate + std::sqrt(std::max(rate * rate + 2 * slope * area, 0.0)));
      return true;
    }
    area -= left;
  }
  return false;
}

int Traffic::DrawSurface() {
  double point = random_.Uniform() * total_share_;
  int surface = 0;
  for (size_t s = 0; s + 1 < scenario_.surfaces.size(); ++s) {
    point -= scenario_.surfaces[s].share;
    surface += point >= 0 ? 1 : 0;
  }
  return surface;
}

Traffic::Asker Traffic::DrawAsker(Duration due) {
  if (const auto& returning = scenario_.returning; returning && random_.Uniform() < returning->share) {
    while (earlier_.size() > 1 && earlier_[1].due < due - kLongestDraw * returning->after)
      earlier_.pop_front();
    const Duration moment = due - FromSeconds(-std::log(1 - random_.Uniform()) * Seconds(returning->after));
    const auto next = std::ranges::lower_bound(earlier_, moment, {}, &Asker::due);
    if (next != earlier_.begin()) return {due, std::prev(next)->user, std::prev(next)->surface};
  }
  const uint64_t user = users_.Draw(random_);
  return {due, user, DrawSurface()};
}

std::optional<Request> Traffic::Next() {
  if (!Advance()) return std::nullopt;
  Request request;
  request.due = FromSeconds(second_);
  if (request.due >= scenario_.duration) return std::nullopt;
  const uint64_t world = Random::Mix(scenario_.seed + Random::kGolden);
  request.id = Random::Mix(world + serial_++);  // a bijection
  request.origin = region_;
  const Asker asker = DrawAsker(request.due);
  if (scenario_.returning) earlier_.push_back(asker);
  request.user = asker.user;
  request.surface = asker.surface;
  const uint64_t person = Random::Mix(Random::Mix(world ^ request.user) + request.surface);
  DrawFields(scenario_.surfaces[request.surface], Random(person), request);
  for (const Event* scale : scales_) {
    if (scale->ActiveAt(request.due) && scale->surface.value_or(request.surface) == request.surface) {
      request.value *= scale->factor;
    }
  }
  return request;
}

}  // namespace tariff::lab
