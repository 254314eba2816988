#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tariff/models/columns.h"
#include "tariff/models/declaration.h"

namespace tariff::models {

// Indices of a model's inputs, in order.
using InputSet = std::vector<size_t>;

// One request's features for each input of a model, checked against it.
struct Feed {
  std::vector<std::vector<Column>> columns;
  // By input: the sum of its columns' widths.
  std::vector<int> widths;
  // Its values may reach the model's server only once: nothing retries or checks its run.
  bool once = false;
};

// Some of one request's candidates, and where their scores go.
struct Rows {
  const Feed* feed = nullptr;
  std::span<const int> positions;
  Exact* scores = nullptr;
};

// How candidates become a model's tensors, and its output their scores, by the model's declaration alone.
//
// An input without items is filled once for each run, from the context. Where the model fixes the number of
// items, runs are padded with zeros.
class Mapping {
 public:
  // Fails as Declare does.
  static absl::StatusOr<Mapping> Make(const ScorerSpec& spec, std::shared_ptr<Model> model);

  const ScorerSpec& spec() const { return spec_; }
  Model& model() const { return *model_; }
  const std::vector<Input>& inputs() const { return declared_.inputs; }
  // Whether each stage is scored at once and by itself, so that no score depends on the host's other work.
  bool whole() const { return spec_.listwise.value_or(true); }
  // The most items in one run, if the model or its spec has a limit.
  std::optional<int> run_items() const {
    return declared_.fixed_items > 0 ? declared_.fixed_items : spec_.batch_items;
  }

  // Until then, any empty list is unsupported. Afterwards a request is if its empty ones are one of these
  // sets.
  void AllowEmptyLists(std::vector<InputSet> except) { unsupported_empty_ = std::move(except); }

  // As FindColumn, for all inputs.
  absl::StatusOr<Feed> FindFeed(const v1::RankRequest& request, v1::Candidates& candidates) const;
  // Whether it is sure to fit every request that `other` fits, if both have the same features.
  bool TakesAllOf(const Mapping& other) const;
  // Whether the two may share a run.
  bool Joins(const Feed& first, const Feed& second) const;
  // Whether the input gets only context, which the spec has not said to repeat for each item.
  bool RepeatsUnstated(const Input& input, std::span<const Column> columns) const;
  // Scores rows whose feeds all join, in as few runs as it can. For any thread.
  absl::Status Score(std::span<const Rows> rows, Time due) const;
  // Whether all the items get scores although these inputs have rows for only the first few.
  bool RunsWithFewerRows(const Rows& rows, std::span<const size_t> shorter, int fewer) const;

 private:
  Mapping(ScorerSpec spec, std::shared_ptr<Model> model, Declaration declared)
      : spec_(std::move(spec)), model_(std::move(model)), declared_(std::move(declared)) {}

  absl::Status CheckRepeats(const Input& input, std::span<const Column> columns) const;
  static absl::Status CheckFit(const Input& input, std::span<const Column> columns, int width);
  bool TakesEmpty(const InputSet& empty) const;
  size_t AddedBytes(std::span<const Rows> rows, size_t padding) const;
  Tensor Fill(size_t index, std::span<const Rows> rows, int items) const;
  absl::Status Run(std::span<const Rows> rows, int items, Time due) const;

  ScorerSpec spec_;
  std::shared_ptr<Model> model_;
  Declaration declared_;
  std::optional<std::vector<InputSet>> unsupported_empty_;
};

}  // namespace tariff::models
