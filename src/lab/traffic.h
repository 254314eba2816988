#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "lab/scenario.h"
#include "tariff/economy/random.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff::lab {

struct Request {
  uint64_t id = 0;
  uint64_t user = 0;
  Duration due{};  // from the scenario's start
  double value = 0;
  double history = 1;
  int origin = 0;
  int surface = 0;
  int breadth = 0;
  int ambiguity = 0;
};

inline int ProductOf(const Scenario& scenario, const Request& request) {
  return scenario.ProductOf(request.surface);
}
// From when it was due.
inline Duration DeadlineOf(const Scenario& scenario, const Request& request) {
  return scenario.Deadline(ProductOf(scenario, request));
}

// Its random bytes, which stay valid.
std::string_view PayloadOf(const Scenario& scenario, const Request& request);
v1::RankRequest ToRankRequest(const Scenario& scenario, const Request& request);
// `message` is empty, or has another request of this scenario.
void Refill(const Scenario& scenario, const Request& request, v1::RankRequest& message);

// Draws k from 1 to n in proportion to k ^ -exponent, by rejection-inversion (Hörmann and Derflinger).
class Zipf {
 public:
  Zipf(uint64_t n, double exponent);
  uint64_t Draw(Random& random) const;

 private:
  double Area(double x) const;
  double AreaInverse(double area) const;

  double n_;
  double exponent_;
  double low_;
  double high_;
  double squeeze_;
};

// One region's Poisson arrivals, or one of `shards` independent, equal parts of them. Request ids are
// unique across regions and shards. A user returns to the part that they came from.
class Traffic {
 public:
  static constexpr int kMaxShards = 1 << 12;

  // `scenario` outlives it.
  Traffic(const Scenario& scenario, int region, int shard = 0, int shards = 1);

  // In order of time; nothing once the scenario is over.
  std::optional<Request> Next();

 private:
  struct Asker {
    Duration due;
    uint64_t user;
    int surface;
  };

  bool Advance();
  Asker DrawAsker(Duration due);
  int DrawSurface();

  const Scenario& scenario_;
  int region_;
  int shards_;
  uint64_t serial_;
  Random random_;
  Zipf users_;
  std::vector<Region::RatePoint> rate_;  // from 0 to the end
  size_t segment_ = 0;
  double second_ = 0;
  double total_share_ = 0;
  std::vector<const Event*> scales_;
  std::deque<Asker> earlier_;  // only where users return
};

}  // namespace tariff::lab
