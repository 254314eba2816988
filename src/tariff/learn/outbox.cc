#include "tariff/learn/outbox.h"

#include <bit>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

// Far below a frame, so that it delays no version on its link.
constexpr size_t kMostSentBytes = 512 << 10;
// Room for the largest report.
constexpr size_t kMostHeldBytes = 8 << 20;
constexpr double kThinning = 0.75;
constexpr Duration kBusyPeriod = FromMillis(200);
constexpr Duration kIdlePeriod = FromMillis(900);

size_t HeldBytes(const wire::Sample& sample) { return sizeof(sample) + sample.ByteSizeLong(); }

// The weight changes wherever a sample has survived a draw, so each hop's draw is a new one.
double Draw(const wire::Sample& sample) {
  return Random::ToUnit(Random::Mix(sample.id() + std::bit_cast<uint32_t>(sample.weight())));
}

}  // namespace

void Outbox::Follow(uint64_t layout) {
  if (pending_.layout() == layout) return;
  pending_.Clear();
  pending_.set_layout(layout);
  samples_.clear();
  bytes_ = 0;
}

void Outbox::Add(const wire::Sample& sample) {
  if (samples_.empty()) kept_share_ = 1;
  if (Draw(sample) >= kept_share_) {
    ++dropped_;
    return;
  }
  // A copy has no spare capacity, of which a parsed sample may have any amount.
  bytes_ += HeldBytes(*samples_.emplace_back(std::make_unique<wire::Sample>(sample)));
  std::swap(samples_.back(), samples_[Random::Mix(sample.id()) % samples_.size()]);
  while (bytes_ > kMostHeldBytes) Thin();
}

void Outbox::Thin() {
  kept_share_ *= kThinning;
  dropped_ += std::erase_if(samples_, [&](const auto& sample) {
    if (Draw(*sample) < kept_share_) return false;
    bytes_ -= HeldBytes(*sample);
    return true;
  });
}

void Outbox::Add(const wire::Observations& observations) {
  if (observations.layout() != pending_.layout()) return;
  for (const wire::Sample& sample : observations.samples()) Add(sample);
  pending_.set_requests(pending_.requests() + observations.requests());
  pending_.set_blind(pending_.blind() + observations.blind());
  pending_.set_reported(pending_.reported() + observations.reported());
  if (!observations.unknown_name().empty()) pending_.set_unknown_name(observations.unknown_name());
  if (observations.gain_count() == 0) return;
  pending_.set_gain_count(pending_.gain_count() + observations.gain_count());
  auto& sums = *pending_.mutable_gain_sums();
  sums.Resize(std::max(sums.size(), observations.gain_sums_size()), 0);
  for (int depth = 0; depth < observations.gain_sums_size(); ++depth)
    sums[depth] += observations.gain_sums(depth);
}

wire::Observations Outbox::Take() {
  wire::Observations taken;
  taken.Swap(&pending_);
  pending_.set_layout(taken.layout());
  for (size_t bytes = 0; bytes < kMostSentBytes && !samples_.empty(); samples_.pop_back()) {
    wire::Sample& sample = *samples_.back();
    bytes_ -= HeldBytes(sample);
    bytes += sample.GetCachedSize();
    sample.set_weight(static_cast<float>(sample.weight() / kept_share_));
    taken.mutable_samples()->AddAllocated(samples_.back().release());
  }
  return taken;
}

void Outbox::Send(Time now, MeshRole& mesh, const Peer& to, uint64_t model) {
  if (now < sent_at_ + (samples_.empty() ? kIdlePeriod : kBusyPeriod)) return;
  sent_at_ = now;
  wire::Learning learning;
  *learning.mutable_observations() = Take();
  learning.mutable_observations()->set_model(model);
  SendLearning(mesh, to, learning);
}

std::optional<wire::Learning> ReadLearning(const Peer& from, const std::string& bytes) {
  wire::Learning learning;
  if (!learning.ParseFromString(bytes)) return std::nullopt;
  const bool entitled = from.IsControl() || (from.Is(wire::Hello::GATEWAY) && !learning.has_guidance());
  return entitled ? std::optional(std::move(learning)) : std::nullopt;
}

void SendLearning(MeshRole& mesh, const Peer& to, const wire::Learning& learning) {
  wire::Message message;
  message.set_learning(learning.SerializeAsString());
  mesh.Send(to, std::move(message));
}

}  // namespace tariff
