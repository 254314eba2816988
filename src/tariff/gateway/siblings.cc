#include "tariff/gateway/siblings.h"

#include <algorithm>

namespace tariff {
namespace {

// Gateways stand round a ring in the order of their numbers times an irrational number of turns, which
// spreads any run of numbers evenly. The golden ratio and the root of 3 give two rings whose runs are spread
// on each other too.
constexpr uint64_t kAmongCells = Random::kGolden;
constexpr uint64_t kAmongCallers = 0xBB67AE8584CAA73B;

}  // namespace

void Siblings::Expect(uint32_t count) {
  if (listed_ > 0) return;
  std::vector<std::pair<uint32_t, std::string>> gateways(count);
  for (uint32_t number = 0; number < count; ++number) gateways[number].first = number;
  Arrange(std::move(gateways));
  addresses_.clear();
}

void Siblings::Adopt(const wire::GatewayList& list) {
  std::vector<std::pair<uint32_t, std::string>> gateways;
  for (int index = 0; index < std::min(list.numbers_size(), list.addresses_size()); ++index) {
    gateways.emplace_back(list.numbers(index), list.addresses(index));
  }
  listed_ = static_cast<int>(gateways.size());
  Arrange(std::move(gateways));
}

void Siblings::Arrange(std::vector<std::pair<uint32_t, std::string>> gateways) {
  std::erase_if(gateways, [this](const auto& gateway) { return gateway.first == number_; });
  gateways.emplace_back(number_, address_);
  const auto before_this = [this](const auto& gateway) {
    return gateway.first * kAmongCells < number_ * kAmongCells;
  };
  place_ = {static_cast<uint32_t>(std::ranges::count_if(gateways, before_this)),
            static_cast<uint32_t>(gateways.size())};
  std::ranges::sort(gateways, {}, [](const auto& gateway) { return gateway.first * kAmongCallers; });
  addresses_.clear();
  for (auto& [number, address] : gateways) {
    if (!address.empty()) addresses_.push_back(std::move(address));
  }
}

v1::Gateways Siblings::For(double place) {
  v1::Gateways told;
  if (address_.empty() || addresses_.empty()) return told;
  told.set_place(place > 0 && place < 1 ? place : places_.Next());
  const auto first = static_cast<size_t>(told.place() * static_cast<double>(addresses_.size()));
  for (size_t step = 0; step < std::min(kTold, addresses_.size()); ++step) {
    told.add_addresses(addresses_[(first + step) % addresses_.size()]);
  }
  return told;
}

}  // namespace tariff
