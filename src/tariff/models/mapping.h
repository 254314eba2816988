#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "tariff/models/columns.h"
#include "tariff/models/manifest.h"
#include "tariff/models/model.h"

namespace tariff::models {

class ColdLengths;
class RivalLayout;

// Empty if the dimension has no name.
inline std::string NameOf(const Port& port, size_t axis) {
  return axis < port.dimension_names.size() ? port.dimension_names[axis] : "";
}

// One way to fill an input of a model.
struct Input {
  Port port;
  std::vector<std::string> features;
  bool per_item = true;
  // The dimensions from this one on hold one item, or the context.
  size_t first_dimension = 0;
  // Their product, without the one of any size, if there is one.
  int64_t width = 1;
  bool any_width = false;

  bool Takes(int64_t values) const { return any_width ? values % width == 0 : values == width; }
};

// One request's features for each input of a model, checked against it.
struct Feed {
  std::vector<const Input*> inputs;
  std::vector<std::vector<Column>> columns;
  // By input: the sum of its columns' widths.
  std::vector<int> widths;
  // The same for the mapping's rival, if that may be right.
  std::shared_ptr<const Feed> rival;

  // Whether each item gets a copy of the one feature of the context that fills this input.
  bool RepeatsContext(size_t index) const;
};

// Some of one request's candidates, and where their scores go.
struct Rows {
  const Feed* feed = nullptr;
  std::span<const int> positions;
  Exact* scores = nullptr;
};

// How candidates become a model's tensors, and its output their scores.
//
// Items lie along one axis of the tensors: the first, or the second where the first counts lists. An input
// without that axis is filled once for each run, from the context. Where the model fixes the axis's length,
// runs are padded with zeros.
class Mapping {
 public:
  // What a model's shapes leave open, and only runs can show.
  struct Layout {
    // Without it, the shapes decide.
    std::optional<size_t> axis;
    // The inputs whose length on that axis need not be the items', such as a user's history.
    std::set<std::string> own_lengths{};
    // Whether such an input of [?, ?, ...], beside items on the first axis, is [length, batch, ...].
    bool batch_second = true;
    // The inputs whose first dimension is the batch, though the items' inputs have none there.
    std::set<std::string> batches_first{};
    // The list has the output's fixed length, so any open dimension is a context's.
    bool fixed_list = false;
  };

  // Fails, with the cause, if the model does not fit the spec.
  static absl::StatusOr<Mapping> Make(const ScorerSpec& spec, std::shared_ptr<Model> model,
                                      const Layout& layout);

  const ScorerSpec& spec() const { return spec_; }
  Model& model() const { return *model_; }
  // Whether each stage is scored at once and by itself, so that no score depends on the host's other work.
  bool whole() const { return spec_.listwise.value_or(true); }
  size_t axis() const { return axis_; }
  const std::vector<Input>& inputs() const { return inputs_; }
  const Port& output() const { return output_; }
  // The input as a list from the context, if it has a length of its own. Otherwise null.
  const Input* AsOwnList(size_t index) const {
    return fixed_items_ == 0 ? as_context_[index].get() : nullptr;
  }
  // 0 if the model takes any number.
  int fixed_items() const { return fixed_items_; }
  bool GivesOnce(size_t index) const { return !inputs_[index].per_item || AsOwnList(index) != nullptr; }
  // The most items in one run, if the model or its spec has a limit.
  std::optional<int> run_items() const { return fixed_items_ > 0 ? fixed_items_ : spec_.batch_items; }

  // Until then, an empty list is its request's error.
  void AllowEmptyLists() { takes_empty_lists_ = true; }
  void set_rival(std::shared_ptr<RivalLayout> rival) { rival_ = std::move(rival); }
  void set_cold_lengths(std::shared_ptr<ColdLengths> lengths) { cold_lengths_ = std::move(lengths); }

  // As FindColumn, for all inputs.
  absl::StatusOr<Feed> FindFeed(const v1::RankRequest& request, v1::Candidates& candidates) const;
  // Whether it is sure to fit every request that `other` fits, if both have the same features.
  bool TakesAllOf(const Mapping& other) const;
  // For another mapping of the same model.
  bool HasLayoutsOf(const Mapping& other) const;
  // Whether the two may share a run.
  bool Joins(const Feed& first, const Feed& second) const;
  // Scores rows whose feeds all join, in as few runs as it can. For any thread.
  absl::Status Score(std::span<const Rows> rows, Time due) const;
  // The same, without asking its rival.
  absl::Status ScoreInOwnLayout(std::span<const Rows> rows, Time due) const;
  // Whether runs may give once what the feed repeats.
  bool InDoubt(const Feed& feed) const;
  // The feed of a list as that has been scored.
  Feed AsScored(const Feed& feed) const;

 private:
  Mapping(ScorerSpec spec, std::shared_ptr<Model> model) : spec_(std::move(spec)), model_(std::move(model)) {}

  bool listwise() const { return spec_.listwise.value_or(false); }
  absl::Status PickOutput();
  void FindItemAxis(bool fixed_list);
  bool HasItems(const Port& port) const;
  bool LacksBatch(const Port& port) const;
  bool MaySampleAList(const Port& port) const;
  absl::Status AddInput(Port port, const Layout& layout);
  absl::Status ScoreAsFed(std::span<const Rows> rows, Time due) const;
  Tensor Fill(size_t index, std::span<const Rows> rows, int items) const;
  absl::Status Run(std::span<const Rows> rows, int items, Time due) const;

  ScorerSpec spec_;
  std::shared_ptr<Model> model_;
  std::vector<Input> inputs_;
  // By input: the other way to fill one that looks like the items' and need not be, or else null.
  std::vector<std::unique_ptr<const Input>> as_context_;
  Port output_;
  size_t axis_ = 0;
  int fixed_items_ = 0;
  bool takes_empty_lists_ = false;
  std::shared_ptr<RivalLayout> rival_;
  std::shared_ptr<ColdLengths> cold_lengths_;
};

}  // namespace tariff::models
