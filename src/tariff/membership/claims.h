#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

#include "tariff/economy/units.h"
#include "tariff/wire/link.pb.h"
#include "tariff/wire/state.pb.h"

// Rule 8 of README.md: which machine has a host's name.
namespace tariff::membership {

// A region's list holds no more, so further hosts wait for a later version.
inline constexpr size_t kMostTickets = 512;

// Stands for a host's name and its process.
uint64_t ClaimTicket(const wire::Hello& host);

// What a region's claims say to one process.
struct Standing {
  // The last version that granted it a claim, and the last that may have granted one to a namesake.
  Version own{};
  Version rival{};

  bool Granted() const { return own > rival; }
};
Standing StandingOf(const wire::HostClaims& claims, uint64_t ticket);

// Each edits the claims of the version `next`.
void GrantClaims(const std::set<uint64_t>& tickets, Version next, wire::HostClaims& claims);
void ForgetOldClaims(Version next, wire::HostClaims& claims);

}  // namespace tariff::membership
