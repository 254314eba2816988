#pragma once

#include <vector>

#include "tariff/economy/pipeline.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Work names depths and scorers by their positions in its sender's version, which may be older than this
// node's. So a node remembers its last few catalogs, and carries such work over by name.
class Layouts {
 public:
  void Remember(const Catalog& former);

  // Makes `work` follow `pipeline`. It keeps its fixed depth, gains and costs, and gains nothing from a depth
  // that it did not know or left out. If its catalog is unknown, its estimate buys no depth at all.
  void CarryOver(const Pipeline& pipeline, wire::Work& work) const;

 private:
  // The latest last.
  std::vector<Catalog> former_;
};

}  // namespace tariff
