#include "tariff/node/host/remote_ranker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <thread>
#include <utility>

#include "absl/strings/str_format.h"
#include "tariff/host/most_items.h"
#include "tariff/net/address.h"
#include "tariff/net/grpc_channel.h"

namespace tariff {
namespace {

absl::StatusOr<std::string> AskOnce(const std::string& address) {
  Loop loop;
  GrpcChannel channel(loop, address);
  absl::StatusOr<std::string> answer;
  channel.Call("/tariff.v1.Ranker/Describe", v1::DescribeRequest(), Now() + kLongestDescribe,
               [&](Time /*now*/, absl::StatusOr<std::string> response) {
                 answer = std::move(response);
                 loop.Stop();
               });
  loop.Run();
  return answer;
}

std::string Flaw(const v1::DescribeResponse& ranker) {
  if (ranker.scorers().empty() || ranker.answer_items() == 0)
    return " must describe its scorers and its answer_items";
  if (ranker.batch_items() > 0 && !ranker.streams()) return " has batch_items, which need streams";
  if (ranker.batch_items() > std::numeric_limits<int>::max()) return " has too many batch_items";
  const auto& weights = ranker.rank_weights();
  const auto positive = [](float weight) { return std::isfinite(weight) && weight > 0; };
  if (!weights.empty() && (std::cmp_not_equal(weights.size(), ranker.answer_items()) ||
                           !std::ranges::all_of(weights, positive))) {
    return " must have no rank_weights, or a positive one for each of its answer_items";
  }
  return "";
}

}  // namespace

RemoteRanking::RemoteRanking(const v1::RankRequest& request, const Catalog& catalog,
                             const v1::DescribeResponse& ranker, uint64_t payload_key)
    : payload_(request.payload()), payload_key_(payload_key), catalog_(catalog), ranker_(ranker) {
  request_.set_request_id(request.request_id());
  request_.set_user_id(request.user_id());
  request_.set_surface(request.surface());
  *request_.mutable_features() = request.features();
}

void RemoteRanking::Open(const Depth& depth, int stage) {
  stages_.resize(stage);
  StageState opened;
  opened.scorer = depth.stages[stage].scorer;
  if (stage > 0) {
    const size_t most = MostItems(catalog_, depth, stage);
    for (const Item& item : Best(stages_.back(), depth.stages[stage - 1].items, most)) {
      opened.input.push_back(item.response().ids(item.index));
    }
  }
  stages_.push_back(std::move(opened));
}

absl::Status RemoteRanking::Score(int /*stage*/, int /*begin*/, int /*end*/) {
  return absl::FailedPreconditionError("a remote ranker needs remote lanes");
}

Ranked RemoteRanking::Conclude(const Depth& depth) {
  Ranked ranked;
  const auto best = Best(stages_[depth.stages.size() - 1], depth.stages.back().items, ranker_.answer_items());
  if (best.empty()) return ranked;
  ranked.payload = best.front().response().preface();
  float scores = 0;
  float qualities = 0;
  float weights = 0;
  bool judged = true;
  for (const Item& item : best) {
    const v1::ScoreResponse& response = item.response();
    const float weight =
        ranker_.rank_weights().empty() ? 1 : ranker_.rank_weights(static_cast<int>(ranked.items.size()));
    ranked.items.push_back(response.ids(item.index));
    if (!response.payloads().empty()) ranked.payload += response.payloads(item.index);
    judged = judged && !response.qualities().empty();
    qualities += judged ? weight * response.qualities(item.index) : 0;
    weights += weight;
    scores += item.score;
  }
  if (judged) ranked.quality = qualities / weights;
  ranked.score = scores / static_cast<float>(best.size());
  return ranked;
}

void RemoteRanking::Ask(int stage, int begin, int end, v1::ScoreRequest& call) const {
  *call.mutable_request() = request_;
  call.set_payload_key(payload_key_);
  call.set_payload_omitted(payload_state_ == Payload::kKept);
  if (!call.payload_omitted()) call.mutable_request()->set_payload(payload_);
  call.set_scorer(catalog_.scorers()[stages_[stage].scorer].name);
  if (stage == 0) {
    call.mutable_positions()->set_first(begin);
    call.mutable_positions()->set_count(end - begin);
    return;
  }
  const std::vector<uint64_t>& input = stages_[stage].input;
  auto& ids = *call.mutable_items()->mutable_ids();
  for (size_t slot = begin; slot < std::min<size_t>(end, input.size()); ++slot) ids.Add(input[slot]);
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
  std::vector<int> slots = SlotsOf(stages_[stage], begin, end, response);
  stages_[stage].parts.push_back({std::move(response), std::move(slots)});
  return end - begin;
}

std::vector<int> RemoteRanking::SlotsOf(const StageState& stage, int begin, int end,
                                        const v1::ScoreResponse& response) {
  std::vector<int> slots(response.ids_size());
  std::iota(slots.begin(), slots.end(), begin);
  // An id may have been asked for twice, and each of its answers then takes the first slot that is left.
  std::vector<std::pair<uint64_t, int>> asked;
  for (int slot = begin; slot < std::min<int64_t>(end, std::ssize(stage.input)); ++slot)
    asked.emplace_back(stage.input[slot], slot);
  std::ranges::sort(asked);
  for (int index = 0; index < response.ids_size(); ++index) {
    const auto found = std::ranges::lower_bound(asked, std::pair(response.ids(index), begin));
    if (found != asked.end() && found->first == response.ids(index))
      slots[index] = std::exchange(found->second, -1);
  }
  return slots;
}

std::vector<RemoteRanking::Item> RemoteRanking::Best(const StageState& stage, int slots, size_t count) {
  std::vector<Item> best;
  size_t scored = 0;
  for (const Part& part : stage.parts) scored += part.response.scores_size();
  best.reserve(scored);
  for (const Part& part : stage.parts) {
    for (int index = 0; index < part.response.scores_size(); ++index) {
      if (part.slots[index] < slots)
        best.push_back({part.response.scores(index), part.slots[index], index, &part});
    }
  }
  const auto better = [](const Item& a, const Item& b) {
    return a.score > b.score || (a.score == b.score && a.slot < b.slot);
  };
  const auto cut = best.begin() + static_cast<std::ptrdiff_t>(std::min(count, best.size()));
  std::ranges::nth_element(best, cut, better);
  best.erase(cut, best.end());
  std::ranges::sort(best, better);
  return best;
}

absl::StatusOr<RemoteRanker> RemoteRanker::Describe(const std::string& address) {
  if (!IsLoopback(address)) {
    return absl::InvalidArgumentError("a ranker's address must be HOST:PORT on loopback or unix:PATH, not " +
                                      address);
  }
  absl::StatusOr<std::string> answer = AskOnce(address);
  for (int tries = 0; absl::IsUnavailable(answer.status()) || absl::IsDeadlineExceeded(answer.status());
       ++tries) {
    if (tries % 100 == 0)
      spdlog::warn("waiting for the ranker at {}: {}", address, answer.status().ToString());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    answer = AskOnce(address);
  }
  const std::string subject = "the ranker at " + address;
  if (!answer.ok())
    return absl::FailedPreconditionError(subject + " failed Describe: " + answer.status().ToString());
  v1::DescribeResponse description;
  if (!description.ParseFromString(*answer)) description.Clear();
  if (const std::string flaw = Flaw(description); !flaw.empty())
    return absl::FailedPreconditionError(subject + flaw);
  return RemoteRanker(std::move(description));
}

std::vector<std::string> RemoteRanker::Scorers() const {
  return {description_.scorers().begin(), description_.scorers().end()};
}

absl::StatusOr<std::unique_ptr<Ranking>> RemoteRanker::Begin(const v1::RankRequest& request,
                                                             const Catalog& catalog) {
  return std::make_unique<RemoteRanking>(request, catalog, description_, next_key_++);
}

}  // namespace tariff
