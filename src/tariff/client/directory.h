#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tariff/mesh/subset.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// Which of one region's gateways a client links to. It starts from those that it was given, and goes on with
// those that they tell it of. The given ones stay the last resort.
class Directory {
 public:
  static constexpr size_t kLinks = 8;

  // Unless it may `discover`, it links to all that it is given, and to no others.
  Directory(std::vector<std::string> given, bool discover, uint64_t seed);

  // The gateway that was dialled at `address` is `advertised` to its siblings.
  void OnName(const std::string& address, const std::string& advertised);
  void OnGateways(const v1::Gateways& told);
  // As Subset::Update.
  bool Update(Time now, Duration deadline, Subset::Works works);
  const Subset& subset() const { return subset_; }

  // Whom to ask for the gateways at place(), if it is time to. Clients with the same list start with the same
  // gateway, which then deals them places that spread evenly.
  std::optional<std::string> Ask(Time now, Subset::Works works);
  double place() const { return told_.place(); }

 private:
  std::vector<std::string> given_;
  bool discover_;
  // By what it is advertised as: a given gateway's address. So it is not dialled under two names.
  std::map<std::string, std::string> given_as_;
  v1::Gateways told_;
  std::vector<std::string> order_;
  Subset subset_;
  Time ask_at_ = kLongAgo;
};

}  // namespace tariff
