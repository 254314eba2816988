#pragma once

#include "tariff/net/request_memory.h"
#include "tariff/net/stream.h"
#include "tariff/net/switchboard.h"

namespace tariff {

// The links that stand for calls of tariff.v1.Ranking, at both ends. They carry calls and responses
// as frames, and pings, pulses and reports as messages.

inline constexpr std::string_view kRankMethod = "/tariff.v1.Ranking/Rank";
inline constexpr std::string_view kRankStreamMethod = "/tariff.v1.Ranking/RankStream";

// A message that begins with this byte is no protocol buffer, but a fixed frame: a Call, or a Response. The
// library sends those once a pulse has named its layout, and a stream that has sent one is answered in them.
inline constexpr char kFrameMark = 0;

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
