#pragma once

#include <string>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/gateway/aperture.h"
#include "tariff/v1/ranking.pb.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// A region's live gateways, as one of them knows them. Those with neighbouring numbers, which tend to fail
// together, share neither cells nor callers; and the gateways of one caller share few cells.
class Siblings {
 public:
  // The most that a caller is told of.
  static constexpr size_t kTold = 16;

  // `address` is empty if callers are not to be sent to this gateway.
  Siblings(uint32_t number, std::string address, uint64_t seed)
      : number_(number), address_(std::move(address)), places_(seed) {}

  // Until a list comes, the gateways are taken to be those numbered below `count`.
  void Expect(uint32_t count);
  // This gateway counts as live, whatever the list says.
  void Adopt(const wire::GatewayList& list);
  int listed() const { return listed_; }
  RingPlace place() const { return place_; }

  // The gateways from a caller's place on. A caller with place 0 is dealt one, so that callers spread evenly.
  v1::Gateways For(double place);

 private:
  void Arrange(std::vector<std::pair<uint32_t, std::string>> gateways);

  uint32_t number_;
  std::string address_;
  int listed_ = 0;
  RingPlace place_;
  std::vector<std::string> addresses_;  // of those that have one, in the order for callers
  EvenSequence places_;
};

}  // namespace tariff
