#include "tariff/node/host/ranker_check.h"

#include <spdlog/spdlog.h>

#include "absl/hash/hash.h"
#include "tariff/node/host/remote_ranker.h"

namespace tariff {
namespace {

using Names = std::set<std::string>;

Names SetOf(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return {names.begin(), names.end()};
}

Names NamedProducts(const v1::DescribeResponse& ranker) {
  Names products;
  for (const std::string& scorer : ranker.scorers()) {
    if (const size_t slash = scorer.find('/'); slash != std::string::npos)
      products.insert(scorer.substr(0, slash));
  }
  return products;
}

}  // namespace

RankerCheck::RankerCheck(v1::DescribeResponse first, std::string_view product)
    : first_(std::move(first)), product_(product) {}

std::string RankerCheck::Conflict(const v1::DescribeResponse& later) const {
  const Names named = NamedProducts(later);
  for (const std::string& product : NamedProducts(first_)) {
    if (!named.contains(product) && !named.contains("*"))
      return "the ranker no longer lists the product " + product +
             "; restart this host to take up its new ones";
  }
  if (const std::string name = NewlyListwise(first_, later); !name.empty())
    return "the ranker's scorer " + name + " is now listwise; restart this host to send it whole lists";
  if (later.whole_requests() && !first_.whole_requests())
    return "the ranker now has whole_requests; restart this host to keep each request on it";
  return "";
}

absl::StatusOr<CheckedRanker> RankerCheck::Check(const std::string& description, uint64_t listener) {
  v1::DescribeResponse ranker;
  const bool parsed = ranker.ParseFromString(description);
  const Names scorers = SetOf(ranker.scorers());
  absl::StatusOr<Inventory> inventory =
      Inventory::Parse(std::vector(scorers.begin(), scorers.end()), product_);
  std::string conflict = Conflict(ranker);
  if (!parsed || scorers.empty() || !inventory.ok()) conflict = "the ranker no longer describes its scorers";
  if (std::exchange(complaint_, conflict) != conflict && !conflict.empty()) spdlog::error("{}", conflict);
  if (!conflict.empty()) return absl::UnavailableError(conflict);
  CheckedRanker checked{ranker.identity(), ranker.identity()};
  if (checked.identity == 0)
    checked.source = absl::HashOf(listener, absences_, scorers, SetOf(ranker.listwise_scorers()));
  if (scorers != SetOf(first_.scorers()))
    checked.scorers = std::make_shared<Inventory>(*std::move(inventory));
  return checked;
}

}  // namespace tariff
