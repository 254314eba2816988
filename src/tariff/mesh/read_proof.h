#pragma once

#include <string>

#include "tariff/mesh/notary.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// A version's signature says that it was stored, and not that it is current. Routers pass reads on, but must
// not be able to answer one.
//
// 1. Each asker sends a nonce, which nobody could know before.
// 2. A router asks for many at once, with the root of a Merkle tree of their nonces.
// 3. A coordinator that has the root begins a read, and signs the root with what it finds.
// 4. On the way down, each router adds the path from its asker's nonce.
//
// Without a notary, nothing is signed or checked.

inline constexpr size_t kNonceBytes = 32;

wire::ReadReply AnswerRead(Notary* notary, const wire::ReadRequest& request, const Snapshot& found);
// Whether a coordinator vouches for the reply's `proof`, in answer to this nonce.
bool IsProven(Notary* notary, const std::string& nonce, const wire::ReadReply& reply);

}  // namespace tariff
