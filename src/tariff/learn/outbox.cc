#include "tariff/learn/outbox.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "tariff/economy/random.h"
#include "tariff/learn/fair_level.h"

namespace tariff {
namespace {

// Far below a frame, so that it delays no version on its link.
constexpr size_t kMostSentBytes = 512 << 10;
// Room for the largest report.
constexpr size_t kMostHeldBytes = 8 << 20;
constexpr size_t kMostBytesOfNode = 4 * kMostHeldBytes;
constexpr double kThinning = 0.75;
constexpr Duration kBusyPeriod = FromMillis(200);
constexpr Duration kIdlePeriod = FromMillis(900);
constexpr Duration kTurn = FromMillis(20);
// Enough for a frozen model to be stored, and to come down three hops.
constexpr int kMessagesAfterEdit = 12;

Duration Cycle(size_t products) { return kTurn * static_cast<int64_t>(products); }

size_t HeldBytes(const wire::Sample& sample) { return sizeof(sample) + sample.ByteSizeLong(); }

// The weight changes wherever a sample has survived a draw, so each hop's draw is a new one.
double Draw(const wire::Sample& sample) {
  return Random::ToUnit(Random::Mix(sample.id() + std::bit_cast<uint32_t>(sample.weight())));
}

}  // namespace

Duration GuidanceLapse(size_t products) { return 5 * std::max(FromMillis(1000), Cycle(products)); }

void Outbox::Follow(const PipelinePtr& pipeline) {
  if (std::exchange(pipeline_, pipeline) != pipeline) out_of_turn_ = kMessagesAfterEdit;
  if (pending_.layout() == pipeline->id()) return;
  pending_.Clear();
  pending_.set_layout(pipeline->id());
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
  ThinTo(kMostHeldBytes);
}

void Outbox::ThinTo(size_t most_bytes) {
  while (bytes_ > most_bytes) {
    kept_share_ *= kThinning;
    dropped_ += std::erase_if(samples_, [&](const auto& sample) {
      if (Draw(*sample) < kept_share_) return false;
      bytes_ -= HeldBytes(*sample);
      return true;
    });
  }
}

void Outbox::ShareMemory(std::span<Outbox* const> outboxes) {
  std::vector<double> held;
  for (const Outbox* outbox : outboxes) held.push_back(static_cast<double>(outbox->bytes_));
  const auto level = static_cast<size_t>(FairLevel(kMostBytesOfNode, held));
  for (Outbox* outbox : outboxes) outbox->ThinTo(level);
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

void Outbox::Send(Time now, MeshRole& mesh, const Peer& to, const wire::Model& model) {
  if (now < sent_at_ + (samples_.empty() ? kIdlePeriod : kBusyPeriod)) return;
  const Duration cycle = Cycle(mesh.snapshot()->pipelines().all().size());
  const Time first_turn{Duration(static_cast<uint64_t>(pipeline_->product()) % cycle.count())};
  if (out_of_turn_ == 0 && (now - first_turn) / cycle == (sent_at_ - first_turn) / cycle) return;
  sent_at_ = now;
  wire::Learning learning;
  *learning.mutable_observations() = Take();
  learning.mutable_observations()->set_model(model.number());
  learning.mutable_observations()->set_model_mark(model.mark());
  out_of_turn_ = std::max(out_of_turn_ - 1, samples_.empty() ? 0 : 1);
  SendLearning(mesh, to, *pipeline_, std::move(learning));
}

std::optional<wire::Learning> ReadLearning(const Peer& from, const std::string& bytes) {
  wire::Learning learning;
  if (!learning.ParseFromString(bytes)) return std::nullopt;
  const bool entitled = from.IsControl() || (from.Is(wire::Hello::GATEWAY) && !learning.has_guidance());
  return entitled ? std::optional(std::move(learning)) : std::nullopt;
}

void SendLearning(MeshRole& mesh, const Peer& to, const Pipeline& of, wire::Learning learning) {
  if (of.name() != kDefaultProduct) learning.set_product(of.name());
  wire::Message message;
  message.set_learning(learning.SerializeAsString());
  mesh.Send(to, std::move(message));
}

}  // namespace tariff
