#include "tariff/gateway/aperture.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "tariff/gateway/siblings.h"

namespace tariff {
namespace {

constexpr int kWanted = 6;

std::vector<CellSize> Cells(size_t count, Random& random) {
  std::vector<CellSize> cells;
  for (size_t cell = 0; cell < count; ++cell) {
    cells.push_back({"east-" + std::to_string(cell), static_cast<float>(50 + random.Next() % 100)});
  }
  return cells;
}

wire::GatewayList ListOf(const std::vector<uint32_t>& numbers) {
  wire::GatewayList list;
  for (const uint32_t number : numbers) {
    list.add_numbers(number);
    list.add_addresses(std::to_string(number));
  }
  return list;
}

std::vector<uint32_t> Numbers(uint32_t first, uint32_t count) {
  std::vector<uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

Siblings Told(uint32_t number, const std::vector<uint32_t>& live) {
  Siblings siblings(number, std::to_string(number), number);
  siblings.Adopt(ListOf(live));
  return siblings;
}

std::set<std::string> Fed(const Aperture& aperture) {
  return {aperture.order.begin(), aperture.order.begin() + std::ssize(aperture.parts)};
}

TEST(Aperture, WhicheverGatewaysLiveTheyCoverEveryCellAlikeOverFewLinks) {
  Random random(11);
  for (int round = 0; round < 100; ++round) {
    const std::vector<CellSize> cells = Cells(1 + random.Next() % 150, random);
    std::vector<uint32_t> live = Numbers(0, 1 + random.Next() % 200);
    std::erase_if(live, [&](uint32_t number) { return number > 0 && random.Uniform() < round / 100.0; });
    std::map<std::string, double> covered;
    for (const uint32_t gateway : live) {
      const Aperture aperture = ApertureOf(cells, Told(gateway, live).place(), kWanted, gateway);
      ASSERT_LE(aperture.parts.size(), 2 * (kWanted + 1 + cells.size() / live.size()) + 2);
      ASSERT_EQ(std::set(aperture.order.begin(), aperture.order.end()).size(), cells.size());
      for (size_t cell = 0; cell < aperture.parts.size(); ++cell)
        covered[aperture.order[cell]] += aperture.parts[cell];
    }
    ASSERT_EQ(covered.size(), cells.size());
    for (const auto& [name, sum] : covered) ASSERT_NEAR(sum / covered.begin()->second, 1, 1e-3);
  }
}

TEST(Aperture, LosingARunOfCellsLeavesNearlyEveryGatewaySome) {
  Random random(12);
  const std::vector<CellSize> cells = Cells(120, random);
  int stranded = 0;
  for (uint32_t rank = 0; rank < 200; ++rank) {
    const auto lost = [](const std::string& cell) { return std::stoi(cell.substr(cell.find('-') + 1)) < 40; };
    stranded += std::ranges::all_of(Fed(ApertureOf(cells, {rank, 200}, kWanted, rank)), lost) ? 1 : 0;
  }
  // Were they neighbours on the ring, it would be over 50.
  EXPECT_LE(stranded, 2);
}

TEST(Aperture, ALostGatewayMovesFewLinks) {
  Random random(13);
  const std::vector<CellSize> cells = Cells(60, random);
  const std::vector<uint32_t> all = Numbers(0, 100);
  for (const uint32_t gateway : Numbers(1, 99)) {
    const std::set<std::string> before = Fed(ApertureOf(cells, Told(gateway, all).place(), kWanted, 0));
    const std::set<std::string> after =
        Fed(ApertureOf(cells, Told(gateway, Numbers(1, 99)).place(), kWanted, 0));
    EXPECT_LE(std::ranges::count_if(after, [&](const std::string& cell) { return !before.contains(cell); }),
              2);
  }
}

TEST(Aperture, GatewaysThatShareACellHaveDifferentSpares) {
  Random random(14);
  const std::vector<CellSize> cells = Cells(60, random);
  std::set<std::string> spares;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Aperture aperture = ApertureOf(cells, {0, 1000}, kWanted, seed);
    spares.insert(aperture.order[aperture.parts.size()]);
  }
  EXPECT_GE(spares.size(), 13);
}

TEST(Siblings, NoRunOfHalfTheNumbersHoldsMostOfACallersGateways) {
  for (const uint32_t count : {16U, 43U, 100U, 1000U}) {
    Siblings siblings = Told(0, Numbers(0, count));
    for (int caller = 0; caller < 200; ++caller) {
      const v1::Gateways told = siblings.For(0);
      const uint32_t first = caller % count;
      const auto lost = [&](const std::string& name) {
        return (std::stoul(name) + count - first) % count < count / 2;
      };
      ASSERT_LE(std::count_if(told.addresses().begin(), told.addresses().begin() + 8, lost), 6) << count;
    }
  }
}

TEST(Siblings, OneCallersGatewaysStandAllRoundTheRingOfCells) {
  for (const uint32_t count : {16U, 43U, 100U}) {
    const std::vector<uint32_t> all = Numbers(0, count);
    Siblings siblings = Told(0, all);
    for (int caller = 0; caller < 50; ++caller) {
      const v1::Gateways told = siblings.For(0);
      std::vector<uint32_t> ranks(9);
      for (int link = 0; link < 8; ++link)
        ranks[link] = Told(std::stoi(told.addresses(link)), all).place().rank;
      std::sort(ranks.begin(), ranks.end() - 1);
      ranks.back() = ranks.front() + count;
      for (int link = 0; link < 8; ++link) ASSERT_LE(ranks[link + 1] - ranks[link], 0.4 * count) << count;
    }
  }
}

TEST(Siblings, DealPlacesThatLoadGatewaysAlikeAndThatAnySiblingHonours) {
  const std::vector<uint32_t> all = Numbers(0, 43);
  Siblings dealer = Told(0, all);
  Siblings other = Told(7, all);
  std::map<std::string, int> callers;
  for (int caller = 0; caller < 64; ++caller) {
    const v1::Gateways told = dealer.For(0);
    ASSERT_EQ(told.addresses_size(), Siblings::kTold);
    ASSERT_EQ(other.For(told.place()).SerializeAsString(), told.SerializeAsString());
    for (int link = 0; link < 8; ++link) ++callers[told.addresses(link)];
  }
  ASSERT_EQ(callers.size(), all.size());
  for (const auto& [gateway, count] : callers) EXPECT_NEAR(count, 64 * 8 / 43.0, 2.5);
}

TEST(Siblings, BeforeAListTheyAreThoseThatThePolicyCounts) {
  Siblings siblings(5, "5", 1);
  siblings.Expect(12);
  EXPECT_EQ(siblings.place(), Told(5, Numbers(0, 12)).place());
  EXPECT_TRUE(siblings.For(0).addresses().empty());
}

TEST(Siblings, OneWithoutAnAddressSendsNoCallerAwayAndIsSentNone) {
  wire::GatewayList list = ListOf({0, 1, 2});
  list.set_addresses(1, "");
  Siblings unlisted(1, "", 1);
  Siblings listed(0, "0", 1);
  unlisted.Adopt(list);
  listed.Adopt(list);
  EXPECT_TRUE(unlisted.For(0).addresses().empty());
  EXPECT_THAT(listed.For(std::nan("")).addresses(), ::testing::UnorderedElementsAre("0", "2"));
}

}  // namespace
}  // namespace tariff
