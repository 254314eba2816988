#pragma once

#include <optional>
#include <string_view>

#include "tariff/store/etcd_api.h"
#include "tariff/wire/state.pb.h"

// A store cannot tell that its disks have gone back, so a backup asks the coordinators. It has only the
// store's key, and so asks through the store: it writes a random nonce, and a coordinator writes back the
// newest version that it has found in a poll of a majority, begun after it saw that nonce.
namespace tariff::store {

// Sorts just before the state's key, so that one watch covers both.
inline constexpr const char* kChallengeKey = "tariff/1/request";

struct Countersignature {
  uint64_t fleet = 0;
  wire::LineageTip newest;
};

etcd::TxnRequest WriteChallenge(uint64_t nonce);
// The nonce in a value of kChallengeKey, unless that is damaged.
std::optional<uint64_t> NonceIn(const std::string& value);

// Nonces share a few keys, so one backup's answer can replace another's, which then asks again.
etcd::TxnRequest WriteCountersignature(uint64_t nonce, const Countersignature& answer);
etcd::RangeRequest ReadCountersignature(uint64_t nonce);
std::optional<Countersignature> CountersignatureIn(const etcd::RangeResponse& response, uint64_t nonce);

}  // namespace tariff::store
