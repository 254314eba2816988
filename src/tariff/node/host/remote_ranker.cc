#include "tariff/node/host/remote_ranker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <span>
#include <thread>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
#include "absl/strings/str_format.h"
#include "tariff/host/most_items.h"
#include "tariff/mesh/candidates.h"
#include "tariff/net/address.h"
#include "tariff/net/grpc_channel.h"
#include "tariff/net/listening.h"

namespace tariff {
namespace {

absl::StatusOr<std::string> AskOnce(const std::string& address, const LocalUsers& trusted) {
  Loop loop;
  GrpcChannel channel(loop, address);
  absl::StatusOr<std::string> answer;
  channel.Call("/tariff.v1.Ranker/Describe", v1::DescribeRequest(), Now() + kLongestDescribe,
               [&](Time /*now*/, absl::StatusOr<std::string> response) {
                 answer = std::move(response);
                 loop.Stop();
               });
  loop.Run();
  if (!answer.ok()) return answer;
  if (absl::Status listener = WhoListens(address, trusted).trusted; !listener.ok()) return listener;
  return answer;
}

bool WeightsFit(const google::protobuf::RepeatedField<float>& weights, uint32_t answer_items) {
  const auto positive = [](float weight) { return std::isfinite(weight) && weight > 0; };
  return weights.empty() ||
         (std::cmp_equal(weights.size(), answer_items) && std::ranges::all_of(weights, positive));
}

// Whether the two entries of an inventory can stand for the same scorer.
bool Overlap(std::string_view first, std::string_view second, std::string_view own_product) {
  const auto product = [&](std::string_view name) {
    return name.find('/') == std::string_view::npos ? own_product : name.substr(0, name.find('/'));
  };
  const auto scorer = [](std::string_view name) { return name.substr(name.find('/') + 1); };
  const auto meet = [](std::string_view a, std::string_view b) { return a == b || a == "*" || b == "*"; };
  return meet(product(first), product(second)) && meet(scorer(first), scorer(second));
}

bool Lists(const v1::DescribeResponse& ranker, std::string_view name, std::string_view product) {
  return std::ranges::any_of(ranker.scorers(),
                             [&](const std::string& own) { return Overlap(own, name, product); });
}

absl::StatusOr<Inventory> InventoryOf(const google::protobuf::RepeatedPtrField<std::string>& names,
                                      std::string_view product) {
  return Inventory::Parse(std::vector<std::string>(names.begin(), names.end()), product);
}

std::string Flaw(const v1::DescribeResponse& ranker, std::string_view product) {
  if (ranker.scorers().empty() || ranker.answer_items() == 0)
    return " must describe its scorers and its answer_items";
  if (ranker.batch_items() > 0 && !ranker.streams()) return " has batch_items, which need streams";
  if (ranker.batch_items() > std::numeric_limits<int>::max()) return " has too many batch_items";
  for (const auto* names : {&ranker.scorers(), &ranker.listwise_scorers()}) {
    if (const absl::Status listed = InventoryOf(*names, product).status(); !listed.ok())
      return ": " + std::string(listed.message());
  }
  for (const std::string& name : ranker.listwise_scorers()) {
    if (!Lists(ranker, name, product)) return " lacks its listwise scorer " + name;
  }
  for (const auto& [name, items] : ranker.scorer_batch_items()) {
    if (!Lists(ranker, name, product)) return " lacks the scorer " + name + " of its scorer_batch_items";
    if (items == 0 || items > ranker.batch_items())
      return " must give the scorer " + name + " from 1 to batch_items in scorer_batch_items";
  }
  if (!WeightsFit(ranker.rank_weights(), ranker.answer_items()))
    return " must have no rank_weights, or a positive one for each of its answer_items";
  for (const auto& [name, own] : ranker.products()) {
    if (own.answer_items() == 0 || !WeightsFit(own.rank_weights(), own.answer_items()))
      return " must give the product " + name +
             " answer_items, and no rank_weights or a positive one for each";
  }
  return "";
}

// A score that at least `count` of them reach, and few more. Counting has no branch to mispredict, which
// makes bisection several times faster than a quickselect.
float BarFor(std::span<const std::span<const float>> parts, size_t count) {
  constexpr int kMostPasses = 12;
  float low = std::numeric_limits<float>::infinity();
  float high = -low;
  size_t reached = 0;
  for (const std::span<const float> scores : parts) {
    reached += scores.size();
#pragma omp simd reduction(min : low) reduction(max : high)
    // NOLINTNEXTLINE(modernize-loop-convert): GCC takes the pragma only with an index.
    for (size_t index = 0; index < scores.size(); ++index) {
      low = scores[index] < low ? scores[index] : low;
      high = scores[index] > high ? scores[index] : high;
    }
  }
  if (reached < count) return -std::numeric_limits<float>::infinity();
  for (int pass = 0; pass < kMostPasses && reached > count + count / 8 + 2; ++pass) {
    const float middle = low / 2 + high / 2;
    uint32_t above = 0;
    for (const std::span<const float> scores : parts) {
#pragma omp simd reduction(+ : above)
      // NOLINTNEXTLINE(modernize-loop-convert): GCC takes the pragma only with an index.
      for (size_t index = 0; index < scores.size(); ++index) above += scores[index] >= middle ? 1 : 0;
    }
    if (above < count) {
      high = middle;
    } else {
      std::tie(low, reached) = std::pair(middle, above);
    }
  }
  return low;
}

}  // namespace

RemoteRanking::RemoteRanking(const v1::RankRequest& request, const Catalog& catalog,
                             const v1::DescribeResponse& ranker, uint64_t payload_key, ScorerSet listwise)
    : answer_items_(request.answer_items()),
      payload_(request.payload()),
      payload_key_(payload_key),
      catalog_(catalog),
      rank_weights_(&ranker.rank_weights()),
      listwise_(listwise) {
  if (catalog.product() != kDefaultProduct) request_.set_product(catalog.product());
  request_.set_request_id(request.request_id());
  request_.set_user_id(request.user_id());
  request_.set_affinity_key(request.affinity_key());
  request_.set_surface(request.surface());
  if (!request.traceparent().empty()) request_.set_traceparent(request.traceparent());
  *request_.mutable_features() = request.features();
  if (const auto own = ranker.products().find(catalog.product()); own != ranker.products().end()) {
    if (answer_items_ == 0) answer_items_ = own->second.answer_items();
    rank_weights_ = &own->second.rank_weights();
  }
  if (answer_items_ == 0) answer_items_ = ranker.answer_items();
  if (!request.has_candidates()) return;
  candidates_ = request.candidates();
  positions_.reserve(candidates_->ids_size());
  for (int position = 0; position < candidates_->ids_size(); ++position)
    positions_[candidates_->ids(position)] = position;
}

void RemoteRanking::Open(const Depth& depth, int stage) {
  stages_.resize(stage);
  StageState opened;
  opened.scorer = depth.stages[stage].scorer;
  if (stage > 0) {
    opened.input = Kept(depth, stage);
  } else if (candidates_) {
    opened.input.assign(candidates_->ids().begin(), candidates_->ids().end());
  }
  stages_.push_back(std::move(opened));
}

std::vector<uint64_t> RemoteRanking::Kept(const Depth& depth, int stage) {
  const std::vector<Item> best =
      Best(stages_[stage - 1], depth.stages[stage - 1].items, MostItems(catalog_, depth, stage));
  std::vector<uint64_t> kept(best.size());
  std::ranges::transform(best, kept.begin(),
                         [](const Item& item) { return item.response().ids(item.index); });
  return kept;
}

absl::Status RemoteRanking::Resume(const Depth& depth, int stage, std::span<const uint64_t> kept) {
  if (candidates_ && !std::ranges::all_of(kept, [&](uint64_t id) { return positions_.contains(id); }))
    return absl::InternalError("another host kept an item that is no candidate");
  stages_.resize(stage);
  stages_.push_back({depth.stages[stage].scorer, {kept.begin(), kept.end()}, {}});
  return absl::OkStatus();
}

absl::Status RemoteRanking::Score(int /*stage*/, int /*begin*/, int /*end*/) {
  return absl::FailedPreconditionError("a remote ranker needs remote lanes");
}

Ranked RemoteRanking::Conclude(const Depth& depth) {
  Ranked ranked;
  const auto best = Best(stages_[depth.stages.size() - 1], depth.stages.back().items, answer_items_);
  if (candidates_) ranked.warning = UnreadCandidates(catalog_, candidates_->ids_size());
  if (best.empty()) return ranked;
  ranked.payload = best.front().response().preface();
  ranked.items.reserve(best.size());
  ranked.scores.reserve(best.size());
  float scores = 0;
  float qualities = 0;
  float weights = 0;
  bool judged = true;
  for (const Item& item : best) {
    const v1::ScoreResponse& response = item.response();
    // A request may want more items than have a weight.
    const auto rank = static_cast<int>(ranked.items.size());
    float weight = rank_weights_->empty() ? 1 : 0;
    if (rank < rank_weights_->size()) weight = rank_weights_->Get(rank);
    ranked.items.push_back(response.ids(item.index));
    ranked.scores.push_back(response.scores(item.index));
    if (!response.payloads().empty()) ranked.payload += response.payloads(item.index);
    judged = judged && !response.qualities().empty();
    qualities += judged ? weight * response.qualities(item.index) : 0;
    weights += weight;
    scores += ranked.scores.back();
  }
  if (judged) ranked.quality = qualities / weights;
  ranked.score = scores / static_cast<float>(best.size());
  return ranked;
}

bool RemoteRanking::Listwise(int scorer) const noexcept { return Has(listwise_, scorer); }

void RemoteRanking::Ask(int stage, int begin, int end, v1::ScoreRequest& call) {
  ++stages_[stage].asked;
  *call.mutable_request() = request_;
  call.set_payload_key(payload_key_);
  call.set_payload_omitted(payload_state_ == Payload::kKept);
  if (!call.payload_omitted()) call.mutable_request()->set_payload(payload_);
  call.set_scorer(catalog_.scorers()[stages_[stage].scorer].name);
  if (stage == 0 && !candidates_) {
    call.mutable_positions()->set_first(begin);
    call.mutable_positions()->set_count(end - begin);
    return;
  }
  const std::vector<uint64_t>& input = stages_[stage].input;
  auto& ids = *call.mutable_items()->mutable_ids();
  const auto at = [&](int slot) { return input.begin() + std::min<int64_t>(slot, std::ssize(input)); };
  ids.Add(at(begin), at(end));
  if (!candidates_) return;
  std::vector<int> positions;
  for (const uint64_t id : ids) positions.push_back(positions_.at(id));
  *call.mutable_request()->mutable_candidates() = Select(*candidates_, positions);
}

absl::StatusOr<int> RemoteRanking::Take(int stage, int begin, int end, bool omitted,
                                        v1::ScoreResponse&& response) {
  if (omitted && !response.payload_kept()) {
    payload_state_ = Payload::kForgotten;
    return 0;
  }
  if (response.error_code() != 0) {
    return absl::Status(static_cast<absl::StatusCode>(response.error_code()), response.error());
  }
  if (response.payload_kept() && payload_state_ == Payload::kUnsent) payload_state_ = Payload::kKept;
  // Rounding keeps their order but for ties, so the floats still tell which items can be among the best.
  if (!response.double_scores().empty())
    response.mutable_scores()->Assign(response.double_scores().begin(), response.double_scores().end());
  const int count = response.ids_size();
  const auto none_or_all = [&](int size) { return size == 0 || size == count; };
  if (count > end - begin || response.scores_size() != count || !none_or_all(response.payloads_size()) ||
      !none_or_all(response.qualities_size())) {
    return absl::InternalError(absl::StrFormat(
        "asked for %d items, and got %d ids, %d scores, %d payloads and %d qualities", end - begin, count,
        response.scores_size(), response.payloads_size(), response.qualities_size()));
  }
  if (std::ranges::any_of(response.scores(), [](float score) { return std::isnan(score); })) {
    return absl::InternalError("a score is NaN");
  }
  for (int index = 0; candidates_ && index < count; ++index) {
    if (const uint64_t id = response.ids(index); !positions_.contains(id))
      return absl::InternalError(absl::StrFormat("it scored the item %d, which is no candidate", id));
  }
  if (response.warm()) warm_ |= ScorerSet{1} << stages_[stage].scorer;
  std::vector<int> slots = SlotsOf(stages_[stage], begin, end, response);
  stages_[stage].parts.push_back({std::move(response), begin, std::move(slots)});
  return end - begin;
}

std::vector<int> RemoteRanking::SlotsOf(const StageState& stage, int begin, int end,
                                        const v1::ScoreResponse& response) {
  const auto input = stage.input.begin();
  if (begin >= std::ssize(stage.input) ||
      std::ranges::equal(response.ids(),
                         std::span(input + begin, input + std::min<int64_t>(end, std::ssize(stage.input)))))
    return {};
  std::vector<int> slots(response.ids_size());
  std::iota(slots.begin(), slots.end(), begin);
  std::vector<std::pair<uint64_t, int>> asked;
  for (int slot = begin; slot < std::min<int64_t>(end, std::ssize(stage.input)); ++slot)
    asked.emplace_back(stage.input[slot], slot);
  std::ranges::sort(asked);
  for (int index = 0; index < response.ids_size(); ++index) {
    const auto found = std::ranges::lower_bound(asked, std::pair(response.ids(index), begin));
    if (found != asked.end() && found->first == response.ids(index)) slots[index] = found->second;
  }
  return slots;
}

std::vector<RemoteRanking::Item> RemoteRanking::Highest(const StageState& stage, int slots, size_t count) {
  absl::InlinedVector<std::span<const float>, 8> sure;
  for (const Part& part : stage.parts) {
    const std::span scores(part.response.scores().data(), part.response.scores().size());
    if (part.slots.empty())
      sure.push_back(scores.first(std::clamp<int64_t>(slots - part.begin, 0, std::ssize(scores))));
  }
  const float bar = BarFor(sure, count);
  std::vector<Item> best;
  best.reserve(std::min<size_t>(slots, 2 * count));
  for (const Part& part : stage.parts) {
    const std::span scores(part.response.scores().data(), part.response.scores().size());
    for (int index = 0; index < std::ssize(scores); ++index) {
      if (scores[index] >= bar && part.slot(index) < slots)
        best.push_back({part.score(index), part.slot(index), index, &part});
    }
  }
  std::ranges::sort(best, [](const Item& a, const Item& b) {
    return a.score > b.score || (a.score == b.score && a.slot < b.slot);
  });
  best.resize(std::min(count, best.size()));
  return best;
}

std::vector<RemoteRanking::Item> RemoteRanking::Best(const StageState& stage, int slots, size_t count) {
  std::vector<Item> best = Highest(stage, slots, count);
  absl::flat_hash_set<uint64_t> seen(best.size());
  const auto repeats = [&](const Item& item) { return !seen.insert(item.response().ids(item.index)).second; };
  // Repeats are rare, so only after one does it pay to sort the rest.
  if (std::ranges::none_of(best, repeats)) return best;
  best = Highest(stage, slots, std::numeric_limits<int>::max());
  seen.clear();
  std::erase_if(best, repeats);
  best.resize(std::min(count, best.size()));
  return best;
}

std::string NewlyListwise(const v1::DescribeResponse& first, const v1::DescribeResponse& later) {
  for (const std::string& name : later.listwise_scorers()) {
    const auto may_be_it = [&](const std::string& own) { return Overlap(own, name, "*"); };
    if (std::ranges::count(first.listwise_scorers(), name) == 0 &&
        std::ranges::any_of(first.scorers(), may_be_it))
      return name;
  }
  return "";
}

RemoteRanker::RemoteRanker(v1::DescribeResponse description, std::string_view product)
    : description_(std::move(description)), product_(product) {
  absl::StatusOr<Inventory> listwise = InventoryOf(description_.listwise_scorers(), product);
  if (listwise.ok() && !description_.listwise_scorers().empty()) listwise_ = *std::move(listwise);
}

absl::StatusOr<RemoteRanker> RemoteRanker::Describe(const std::string& address, std::string_view product,
                                                    const LocalUsers& trusted) {
  if (!IsLoopback(address)) {
    return absl::InvalidArgumentError("a ranker's address must be HOST:PORT on loopback or unix:PATH, not " +
                                      address);
  }
  absl::StatusOr<std::string> answer = AskOnce(address, trusted);
  for (int tries = 0; absl::IsUnavailable(answer.status()) || absl::IsDeadlineExceeded(answer.status());
       ++tries) {
    if (tries % 100 == 0)
      spdlog::warn("waiting for the ranker at {}: {}", address, answer.status().ToString());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    answer = AskOnce(address, trusted);
  }
  const std::string subject = "the ranker at " + address;
  if (!answer.ok())
    return absl::FailedPreconditionError(subject + " failed Describe: " + answer.status().ToString());
  v1::DescribeResponse description;
  if (!description.ParseFromString(*answer)) description.Clear();
  if (const std::string flaw = Flaw(description, product); !flaw.empty())
    return absl::FailedPreconditionError(subject + flaw);
  return RemoteRanker(std::move(description), product);
}

std::vector<std::string> RemoteRanker::Scorers() const {
  return {description_.scorers().begin(), description_.scorers().end()};
}

int RemoteRanker::BatchItemsOf(const Catalog& catalog, int scorer) const noexcept {
  const std::string own = catalog.product() + "/" + catalog.scorers()[scorer].name;
  uint32_t lowest = description_.batch_items();
  for (const auto& [name, items] : description_.scorer_batch_items()) {
    if (Overlap(name, own, product_)) lowest = std::min(lowest, items);
  }
  return static_cast<int>(lowest);
}

absl::StatusOr<std::unique_ptr<Ranking>> RemoteRanker::Begin(const v1::RankRequest& request,
                                                             const Catalog& catalog) {
  return std::make_unique<RemoteRanking>(request, catalog, description_, next_key_++,
                                         listwise_ ? listwise_->Of(catalog) : 0);
}

}  // namespace tariff
