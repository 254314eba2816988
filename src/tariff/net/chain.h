#pragma once

#include <openssl/ssl.h>

#include <cstdint>

#include "absl/status/statusor.h"

namespace tariff {

// When the first certificate of a chain ends, in Unix seconds.
int64_t EndOf(const STACK_OF(X509) * chain);

// Checks a certificate against the context's authorities and today's date, as a full handshake would, and
// returns when its chain ends.
absl::StatusOr<int64_t> CheckChain(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates);

}  // namespace tariff
