#include "tariff/client/directory.h"

#include <algorithm>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

constexpr Duration kAskEvery = std::chrono::seconds(1);
// A gateway that is no longer told of may only be restarting, or cut off from the coordinators.
constexpr Duration kForgetAfter = std::chrono::minutes(1);

}  // namespace

Directory::Directory(std::vector<std::string> given, bool discover, uint64_t seed)
    : given_(std::move(given)), discover_(discover) {
  if (given_.size() <= kLinks) return;
  Random random(seed);
  for (size_t left = given_.size(); left > 1; --left)
    std::swap(given_[left - 1], given_[random.Next() % left]);
}

void Directory::OnName(const std::string& address, const std::string& advertised) {
  if (std::ranges::count(given_, address) == 0) return;
  std::erase_if(given_as_, [&](const auto& name) { return name.second == address; });
  given_as_[advertised] = address;
}

void Directory::OnGateways(const v1::Gateways& told) {
  if (!told.addresses().empty()) told_ = told;
}

bool Directory::Update(Time now, Duration deadline, Subset::Works works) {
  order_.clear();
  const auto add = [this](const std::string& address) {
    if (std::ranges::count(order_, address) == 0) order_.push_back(address);
  };
  const auto as_given = [this](const std::string& address) -> const std::string& {
    const auto given = given_as_.find(address);
    return given == given_as_.end() ? address : given->second;
  };
  for (const std::string& address : told_.addresses()) add(as_given(address));
  for (const auto& [address, member] : subset_.members()) {
    if (std::ranges::count(given_, address) == 0 && now - member.seen_at < kForgetAfter)
      add(as_given(address));
  }
  for (const std::string& address : given_) add(address);
  return subset_.Update(now, order_, discover_ ? kLinks : order_.size(), deadline, works);
}

std::optional<std::string> Directory::Ask(Time now, Subset::Works works) {
  const auto first = std::ranges::find_if(order_, works);
  if (!discover_ || now < ask_at_ || first == order_.end()) return std::nullopt;
  if (!told_.addresses().empty()) ask_at_ = now + kAskEvery;
  return *first;
}

}  // namespace tariff
