#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "tariff/economy/pipelines.h"
#include "tariff/frame/types.h"

namespace tariff {

// The error for a request whose product the policy lacks. An empty name is `default`.
std::string UnknownProduct(std::string_view name);

// Work names depths and scorers by their positions in its sender's version, which may be older than this
// node's. So a node remembers its last few catalogs, and carries such work over by name.
class Layouts {
 public:
  // Remembers those of `former` that `current` lacks. There is room for an edit of every product at once.
  void Remember(const Pipelines& former, const Pipelines& current);

  // The pipeline of the work's product, or null if that has gone. Work of another layout is made to follow
  // it: it keeps its fixed depth, gains and costs, and gains nothing from a depth that it did not know or
  // left out. If its catalog is unknown, its estimate buys no depth at all.
  const PipelinePtr& PipelineFor(const Pipelines& current, frame::Work& work) const;

 private:
  const Catalog* Find(uint64_t layout) const;
  void CarryOver(const Pipeline& pipeline, frame::Work& work) const;

  // The latest last.
  std::vector<PipelinePtr> former_;
};

}  // namespace tariff
