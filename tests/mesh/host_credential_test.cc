#include "tariff/mesh/host_credential.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

wire::Hello Host(const std::string& region, const std::string& hardware, uint32_t number) {
  wire::Hello hello;
  hello.set_name(HostName(region, hardware, number));
  hello.set_region(region);
  hello.set_hardware(hardware);
  hello.set_number(number);
  return hello;
}

wire::Hello Renamed(wire::Hello hello, const std::string& name, bool unnumbered = false) {
  hello.set_name(name);
  hello.set_unnumbered(unnumbered);
  return hello;
}

TEST(HostCredential, OfOneHostIsGoodForNoOther) {
  const Credential own{Credential::Kind::kHost, "east/gen2/1"};
  EXPECT_TRUE(Covers(own, Host("east", "gen2", 1)));
  for (const wire::Hello& other :
       {Host("east", "gen2", 10), Host("east", "gen3", 1), Host("west", "gen2", 1),
        Renamed(Host("east", "gen2", 0), own.name), Renamed(Host("east", "gen2", 1), "east/gen2/0"),
        Renamed(Host("east", "gen2", 1), own.name, true)}) {
    EXPECT_FALSE(Covers(own, other)) << other.DebugString();
  }
}

TEST(HostCredential, OfANamedHostIsGoodForNoOther) {
  const Credential own{Credential::Kind::kHost, "east/gen2/rank-a"};
  EXPECT_EQ(*CredentialNames(own.name), std::vector{own.name});
  EXPECT_TRUE(Covers(own, Renamed(Host("east", "gen2", 0), own.name, true)));
  for (const wire::Hello& other :
       {Host("east", "gen2", 0), Renamed(Host("east", "gen2", 0), "east/gen2/rank-b", true),
        Renamed(Host("west", "gen2", 0), own.name, true), Renamed(Host("east", "gen2", 0), own.name)}) {
    EXPECT_FALSE(Covers(own, other)) << other.DebugString();
  }
}

TEST(HostCredential, ForAnyNumberIsGoodWithinItsClassAndRegion) {
  const Credential any{Credential::Kind::kHost, "east/gen2/any"};
  EXPECT_TRUE(Covers(any, Host("east", "gen2", 7)));
  EXPECT_TRUE(Covers(any, Renamed(Host("east", "gen2", 0), "east/gen2/new-1f", true)));
  for (const wire::Hello& other :
       {Host("east", "gen3", 7), Host("west", "gen2", 7), Renamed(Host("east", "gen2", 7), "west/gen2/7"),
        Renamed(Host("east", "gen2", 0), "west/gen2/7", true)}) {
    EXPECT_FALSE(Covers(any, other)) << other.DebugString();
  }
}

TEST(HostCredential, WithAnotherNameIsShared) {
  for (const char* name : {"host", "rank-7.example", "hosts/prod", ""})
    EXPECT_TRUE(Covers({Credential::Kind::kHost, name}, Host("east", "gen2", 7)));
}

}  // namespace
}  // namespace tariff
