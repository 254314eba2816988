#pragma once

#include <openssl/ssl.h>

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"

namespace tariff {

// In UTF-8, whichever of X.509's encodings the certificate uses.
std::string SubjectField(const X509* certificate, int field);

int64_t UnixSeconds(const ASN1_TIME* time);

// When the first certificate of a chain ends, in Unix seconds.
int64_t EndOf(const STACK_OF(X509) * chain);

// Checks a certificate against the context's authorities and today's date, as a full handshake would, and
// returns when its chain ends. `flags` are those of X509_STORE_CTX_set_flags.
absl::StatusOr<int64_t> CheckChain(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates,
                                   uint32_t flags = 0);

}  // namespace tariff
