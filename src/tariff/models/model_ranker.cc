#include "tariff/models/model_ranker.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>
#include <stdexcept>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "tariff/host/most_items.h"
#include "tariff/mesh/warning.h"
#include "tariff/models/blame.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

// Stands for no scorer at all, since an empty list would mean every one.
constexpr const char* kNoScorer = "(none)";

int AnswerItems(const Shelf::Stock& stock, const std::string& product) {
  const auto own = stock.products_answer_items.find(product);
  return own != stock.products_answer_items.end() ? own->second : stock.answer_items;
}

using Features = google::protobuf::Map<std::string, v1::Values>;

void CopyOnce(const std::string& name, const Features& from, Features& to) {
  if (const auto found = from.find(name); found != from.end() && !to.contains(name)) to[name] = found->second;
}

class ModelRanking final : public Ranking {
 public:
  ModelRanking(const v1::RankRequest& request, const Catalog& catalog, const Shelf::Stock& stock)
      : catalog_(catalog),
        answer_items_(request.answer_items() > 0 ? request.answer_items()
                                                 : AnswerItems(stock, catalog.product())),
        scorers_(catalog.scorer_count()) {
    *candidates_.mutable_ids() = request.candidates().ids();
    Warn(UnreadCandidates(catalog, candidates_.ids_size()));
  }

  // A feature that only a deeper scorer misses costs that depth, and not the request. Otherwise a model that
  // is rolled out before its callers would fail them all. With `top_level`, the bare names are its product's.
  absl::Status Bind(const v1::RankRequest& request, const Shelf::Stock& stock, bool top_level) {
    for (int index = 0; index < catalog_.scorer_count() && !candidates_.ids().empty(); ++index) {
      const std::string& name = catalog_.scorers()[index].name;
      auto found = stock.scorers.find(absl::StrCat(catalog_.product(), "/", name));
      if (found == stock.scorers.end() && top_level) found = stock.scorers.find(name);
      if (found == stock.scorers.end() || (catalog_.Using(index) & catalog_.enabled()) == 0) continue;
      const Shelf::Versions& versions = found->second;
      Bound& scorer = scorers_[index] = BindTo(versions.front(), request);
      if (scorer.feed.ok()) continue;
      const std::string misfit = absl::StrCat("for the scorer ", name, ", ", scorer.feed.status().message());
      for (size_t earlier = 1; earlier < versions.size() && !scorer.feed.ok(); ++earlier)
        scorer = BindTo(versions[earlier], request);
      if (!scorer.feed.ok() && Has(catalog_.Using(index), kBaseline))
        return absl::InvalidArgumentError(misfit);
      Warn(scorer.feed.ok() ? misfit + ", so its earlier model serves" : misfit);
    }
    return absl::OkStatus();
  }

  DepthSet Excluded() const noexcept override {
    DepthSet excluded = 0;
    for (int index = 0; index < catalog_.scorer_count(); ++index)
      excluded |= scorers_[index].feed.ok() ? 0 : catalog_.Using(index);
    return excluded;
  }

  std::optional<int> Length() const noexcept override { return candidates_.ids_size(); }

  bool Listwise(int scorer) const noexcept override {
    return scorers_[scorer].model && scorers_[scorer].model->mapping.whole();
  }

  // Made-up items have about the least width that an input takes.
  float TrialItemUs(int scorer) const noexcept override {
    const auto& [model, feed] = scorers_[scorer];
    if (!model || !feed.ok()) return 0;
    int64_t wider = 1;
    for (size_t index = 0; index < feed->widths.size(); ++index) {
      const Input& input = model->mapping.inputs()[index];
      if (!model->mapping.spec().samples.contains(input.port.name))
        wider = std::max(wider, feed->widths[index] / input.width);
    }
    return static_cast<float>(model->latest_item_us * static_cast<double>(wider));
  }

  void Open(const Depth& depth, int stage) override {
    const size_t most = MostItems(catalog_, depth, stage);
    StageState opened{depth.stages[stage].scorer};
    if (stage == 0) {
      opened.positions.resize(std::min<size_t>(most, candidates_.ids_size()));
      std::iota(opened.positions.begin(), opened.positions.end(), 0);
    } else {
      const StageState& before = stages_[stage - 1];
      for (const int slot : Best(before, depth.stages[stage - 1].items, most))
        opened.positions.push_back(before.positions[slot]);
    }
    opened.scores.resize(opened.positions.size());
    stages_.resize(stage);
    stages_.push_back(std::move(opened));
  }

  std::vector<uint64_t> Kept(const Depth& depth, int stage) override {
    const StageState& before = stages_[stage - 1];
    NoteNans(depth, stage);
    std::vector<uint64_t> kept;
    for (const int slot : Best(before, depth.stages[stage - 1].items, MostItems(catalog_, depth, stage)))
      kept.push_back(candidates_.ids(before.positions[slot]));
    return kept;
  }

  absl::Status Resume(const Depth& depth, int stage, std::span<const uint64_t> kept) override {
    absl::flat_hash_map<uint64_t, int> slots(kept.size());
    for (int slot = 0; slot < std::ssize(kept); ++slot) slots[kept[slot]] = slot;
    StageState opened{depth.stages[stage].scorer, std::vector<int>(kept.size(), -1),
                      std::vector<Exact>(kept.size())};
    for (int position = 0; position < candidates_.ids_size(); ++position) {
      if (const auto slot = slots.find(candidates_.ids(position)); slot != slots.end())
        opened.positions[slot->second] = position;
    }
    if (std::ranges::count(opened.positions, -1) > 0)
      return absl::InternalError("another host kept an item that is no candidate");
    stages_.resize(stage);
    stages_.push_back(std::move(opened));
    return absl::OkStatus();
  }

  absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override {
    return absl::FailedPreconditionError("models are scored by ScoreTogether");
  }

  Ranked Conclude(const Depth& depth) override {
    Ranked ranked;
    const StageState& last = stages_[depth.stages.size() - 1];
    for (const int slot : Best(last, depth.stages.back().items, answer_items_)) {
      ranked.items.push_back(candidates_.ids(last.positions[slot]));
      ranked.scores.push_back(static_cast<float>(last.scores[slot]));
    }
    if (ranked.items.empty()) return ranked;
    ranked.score =
        std::reduce(ranked.scores.begin(), ranked.scores.end()) / static_cast<float>(ranked.items.size());
    NoteNans(depth, depth.stages.size());
    return ranked;
  }

  std::string Warning() override {
    const std::lock_guard lock(mutex_);
    std::string all = left_out_;
    AddWarning(warning_, all);
    return all;
  }

  // For lanes. Otherwise a caller could not tell why it got the depth before.
  void NoteRejection(int stage, const absl::Status& why) {
    Warn(absl::StrCat(NameOf(stages_[stage]), " rejects the request: ", why.message()));
  }

  // Null if the scorer went away before the request came.
  const Shelf::Version* ModelOf(int stage) const { return scorers_[stages_[stage].scorer].model.get(); }

  // Those of the slice's items that the list has.
  Rows RowsOf(const Slice& slice) {
    StageState& stage = stages_[slice.stage];
    const size_t end = std::min<size_t>(slice.end, stage.positions.size());
    const size_t begin = std::min<size_t>(slice.begin, end);
    return {&scorers_[stage.scorer].feed.value(), std::span(stage.positions).subspan(begin, end - begin),
            stage.scores.data() + begin};
  }

 private:
  struct Bound {
    Shelf::VersionPtr model;
    absl::StatusOr<Feed> feed = Feed{};
  };
  // Both lists go by slot, best first.
  struct StageState {
    int scorer = 0;
    std::vector<int> positions;
    std::vector<Exact> scores;
  };

  Bound BindTo(const Shelf::VersionPtr& model, const v1::RankRequest& request) {
    for (const Input& input : model->mapping.inputs()) {
      for (const std::string& name : input.features) {
        CopyOnce(name, request.candidates().features(), *candidates_.mutable_features());
        CopyOnce(name, request.candidates().context(), *candidates_.mutable_context());
      }
    }
    Bound bound{model, model->mapping.FindFeed(request, candidates_)};
    if (!bound.feed.ok()) return bound;
    model->used_at = Now();
    bound.feed->once = !catalog_.second_calls() && !model->mapping.spec().server.empty();
    return bound;
  }

  void Warn(const std::string& warning) {
    const std::lock_guard lock(mutex_);
    AddWarning(warning, warning_);
  }

  // In the depth's first so many stages.
  void NoteNans(const Depth& depth, size_t stages) {
    left_out_.clear();
    for (size_t stage = 0; stage < stages; ++stage) {
      const auto scores = Front(stages_[stage], depth.stages[stage].items);
      if (const auto lost = std::ranges::count_if(scores, [](Exact score) { return std::isnan(score); })) {
        AddWarning(absl::StrCat(NameOf(stages_[stage]), " scored ", lost, " of ", scores.size(),
                                " items as NaN, so they are left out"),
                   left_out_);
      }
    }
  }

  const std::string& NameOf(const StageState& stage) const { return catalog_.scorers()[stage.scorer].name; }

  static std::span<const Exact> Front(const StageState& stage, size_t slots) {
    return std::span(stage.scores).first(std::min(slots, stage.scores.size()));
  }

  // The best `count` of the first `slots` slots. Ties go to the earlier one.
  std::vector<int> Best(const StageState& stage, int slots, size_t count) {
    const std::span<const Exact> scores = Front(stage, slots);
    std::vector<int> best;
    best.reserve(scores.size());
    for (int slot = 0; slot < std::ssize(scores); ++slot) {
      if (!std::isnan(scores[slot])) best.push_back(slot);
    }
    if (best.empty() && !scores.empty()) {
      const std::string fault = NameOf(stage) + " scored every item as NaN";
      Warn(fault);
      throw std::runtime_error(fault);
    }
    const auto better = [&](int a, int b) {
      return scores[a] > scores[b] || (scores[a] == scores[b] && a < b);
    };
    const auto cut = best.begin() + static_cast<ptrdiff_t>(std::min(count, best.size()));
    std::ranges::nth_element(best, cut, better);
    best.erase(cut, best.end());
    std::ranges::sort(best, better);
    return best;
  }

  const Catalog& catalog_;
  // With only the features that its models read.
  v1::Candidates candidates_;
  size_t answer_items_;
  std::string left_out_;
  std::mutex mutex_;
  std::string warning_;         // under `mutex_`, once it is bound
  std::vector<Bound> scorers_;  // as in the catalog
  std::vector<StageState> stages_;
};

// Slices that run together.
struct Group {
  const Shelf::Version* model = nullptr;
  std::vector<Rows> rows{};
  std::vector<Slice*> slices{};
};

// Without a turn, the slices are offered again.
bool TakeTurn(const Group& group, ServerTurns& turns) {
  const ScorerSpec& spec = group.model->mapping.spec();
  const Time asked = Now();
  bool has_turn = turns.Take(spec.server, spec.server_calls);
  if (has_turn && RetryLease::IsHeld(spec.server, Now())) {
    turns.End(spec.server);
    has_turn = false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  group.slices.front()->waited = Now() - asked;
  for (Slice* slice : group.slices) slice->deferred = !has_turn;
  return has_turn;
}

void Score(const Group& group, ServerTurns& turns) {
  const std::string& server = group.model->mapping.spec().server;
  if (!server.empty() && !TakeTurn(group, turns)) return;
  absl::Cleanup end_turn = [&] {
    if (!server.empty()) turns.End(server);
  };
  const Time began = Now();
  const Time due = std::ranges::max(group.slices, {}, &Slice::due)->due;
  const absl::Status scored = group.model->Score(group.rows, due);
  std::move(end_turn).Invoke();
  group.model->looks_unrun = 0;
  const bool was_silent = group.model->silent.exchange(absl::IsUnavailable(scored));
  if (scored.ok()) return;
  if (DidNotRun(scored)) {
    for (Slice* slice : group.slices) {
      slice->status = scored;
      slice->lost = absl::IsUnavailable(scored) && !was_silent;
    }
    return;
  }
  // Nobody can tell whose items failed the run. The host then tries each request alone.
  if (group.rows.size() > 1) throw std::runtime_error(std::string(scored.message()));
  Slice& slice = *group.slices.front();
  slice.status = RetryOrBlame(*group.model, group.rows.front(), scored, Now() - began, turns, slice);
  if (absl::IsInvalidArgument(slice.status))
    static_cast<ModelRanking&>(*slice.ranking).NoteRejection(slice.stage, slice.status);
}

}  // namespace

std::vector<std::string> ModelRanker::Scorers() const {
  std::vector<std::string> names;
  const auto stock = shelf_->stock();
  for (const auto& [name, scorer] : stock->scorers) names.push_back(name);
  if (names.empty()) names.emplace_back(kNoScorer);
  return names;
}

absl::StatusOr<std::unique_ptr<Ranking>> ModelRanker::Begin(const v1::RankRequest& request,
                                                            const Catalog& catalog) {
  if (!request.has_candidates())
    return absl::InvalidArgumentError(
        "the request has no `candidates`, and this fleet's models retrieve none");
  const auto stock = shelf_->stock();
  auto ranking = std::make_unique<ModelRanking>(request, catalog, *stock);
  if (absl::Status bound = ranking->Bind(request, *stock, catalog.product() == product_); !bound.ok())
    return bound;
  return ranking;
}

void ModelRanker::ScoreTogether(std::span<Slice> slices) {
  std::vector<Group> groups;
  for (Slice& slice : slices) {
    auto& ranking = static_cast<ModelRanking&>(*slice.ranking);
    const Rows rows = ranking.RowsOf(slice);
    const Shelf::Version* model = ranking.ModelOf(slice.stage);
    if (rows.positions.empty()) continue;
    if (model == nullptr) {
      slice.status = absl::UnavailableError("the scorer has no model");
      continue;
    }
    auto group = std::ranges::find_if(groups, [&](const Group& other) {
      return other.model == model && model->mapping.Joins(*other.rows.front().feed, *rows.feed);
    });
    if (group == groups.end()) group = groups.insert(group, Group{model});
    group->rows.push_back(rows);
    group->slices.push_back(&slice);
  }
  for (const Group& group : groups) Score(group, turns_);
}

}  // namespace tariff::models
