#include "lab/check/spend_curve.h"

#include <algorithm>

namespace tariff::lab::check {

SpendCurve::SpendCurve(std::span<const Run> runs) {
  edges_.reserve(2 * runs.size());
  for (const Run& run : runs) {
    edges_.push_back({run.start, {}, 1});
    edges_.push_back({run.end, {}, -1});
  }
  if (!std::ranges::is_sorted(edges_, {}, &Edge::at)) std::ranges::sort(edges_, {}, &Edge::at);
  for (size_t i = 1; i < edges_.size(); ++i) {
    const Edge& last = edges_[i - 1];
    edges_[i].total = last.total + last.busy * (edges_[i].at - last.at);
    edges_[i].busy += last.busy;
  }
}

std::optional<Duration> SpendCurve::Reaches(Duration amount) const {
  const auto next = std::ranges::lower_bound(edges_, amount, {}, &Edge::total);
  if (next == edges_.end()) return std::nullopt;
  if (next == edges_.begin()) return next->at;
  const Edge& edge = *std::prev(next);
  return edge.at + (amount - edge.total) / edge.busy;
}

Duration SpendCurve::Before(Duration time) const {
  const auto next = std::ranges::upper_bound(edges_, time, {}, &Edge::at);
  if (next == edges_.begin()) return {};
  const Edge& edge = *std::prev(next);
  return edge.total + edge.busy * (time - edge.at);
}

}  // namespace tariff::lab::check
