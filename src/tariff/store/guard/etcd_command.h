#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tariff/store/guard/options.h"
#include "tariff/store/guard/rules.h"
#include "tariff/wire/etcd.pb.h"

// How etcd and its restore tool are started, and how members appear in etcd's membership.
namespace tariff::store {

using Command = std::vector<std::string>;

// Runs a member on `data`, which `RestoreMember` or `BeginLog` made. Only an empty one needs a `roster`.
Command RunMember(const GuardOptions& options, const std::filesystem::path& data,
                  const std::vector<Seat>& roster = {});
Command RestoreMember(const GuardOptions& options, const wire::Founding& founding,
                      const std::filesystem::path& snapshot, const std::filesystem::path& data);

// These run in the scratch folder. The etcd is alone, and listens only on a socket there.
inline constexpr const char* kPrivateData = "etcd";
inline constexpr const char* kPrivateSocket = "client:0";
Command RunPrivate(bool on_a_members_log);
Command RestorePrivate(const GuardOptions& options, const std::filesystem::path& snapshot);

// Gives a seat an address that names its member and leads nowhere. One that retires `alone` also takes an
// address that is the same for all, which etcd gives to no two seats.
wire::etcd::MemberRequest Retirement(const GuardOptions& options, Seat seat, bool alone);
std::vector<Seat> RosterOf(const GuardOptions& options, const wire::etcd::MemberListResponse& list);

}  // namespace tariff::store
