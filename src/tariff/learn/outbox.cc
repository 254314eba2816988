#include "tariff/learn/outbox.h"

namespace tariff {
namespace {

// Far below a frame, so that it delays no version on its link.
constexpr size_t kMostBytes = 512 << 10;
constexpr Duration kBusyPeriod = FromMillis(200);
constexpr Duration kIdlePeriod = FromMillis(900);

}  // namespace

void Outbox::Follow(uint64_t layout) {
  if (pending_.layout() == layout) return;
  pending_.Clear();
  pending_.set_layout(layout);
  bytes_ = 0;
}

void Outbox::Add(wire::Sample sample) {
  if (bytes_ >= kMostBytes) {
    ++dropped_;
    return;
  }
  bytes_ += sample.ByteSizeLong();
  *pending_.add_samples() = std::move(sample);
}

void Outbox::Add(wire::Observations observations) {
  if (observations.layout() != pending_.layout()) return;
  for (wire::Sample& sample : *observations.mutable_samples()) Add(std::move(sample));
  pending_.set_requests(pending_.requests() + observations.requests());
  pending_.set_blind(pending_.blind() + observations.blind());
  pending_.set_reported(pending_.reported() + observations.reported());
  if (!observations.unknown_name().empty()) pending_.set_unknown_name(observations.unknown_name());
  auto& sums = *pending_.mutable_gain_sums();
  sums.Resize(std::max(sums.size(), observations.gain_sums_size()), 0);
  for (int depth = 0; depth < observations.gain_sums_size(); ++depth)
    sums[depth] += observations.gain_sums(depth);
}

void Outbox::Send(Time now, MeshRole& mesh, const Peer& to, uint64_t model) {
  if (now < sent_at_ + (pending_.samples().empty() ? kIdlePeriod : kBusyPeriod)) return;
  sent_at_ = now;
  wire::Learning learning;
  learning.mutable_observations()->Swap(&pending_);
  learning.mutable_observations()->set_model(model);
  pending_.set_layout(learning.observations().layout());
  bytes_ = 0;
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
