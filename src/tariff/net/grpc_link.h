#pragma once

#include "tariff/net/request_memory.h"
#include "tariff/net/stream.h"
#include "tariff/net/switchboard.h"

namespace tariff {

// The links that stand for calls of tariff.v1.Ranking, at both ends. They carry `call` and `response`.

inline constexpr std::string_view kRankMethod = "/tariff.v1.Ranking/Rank";
inline constexpr std::string_view kRankStreamMethod = "/tariff.v1.Ranking/RankStream";

class GrpcCall;

// A gateway's side of one call. Its requests in flight are charged to `account`.
std::shared_ptr<GrpcCall> ServeRank(Switchboard& board, const Credential& peer,
                                    RequestMemory::Account account);
std::shared_ptr<GrpcCall> ServeRankStream(Switchboard& board, const Credential& peer,
                                          RequestMemory::Account account);

// Makes each link a RankStream call on a connection of its own. It opens only once the server has spoken,
// because the kernel also accepts connections for a process that is frozen.
Switchboard::Dialler RankStreamDialler(StreamOptions options);

}  // namespace tariff
