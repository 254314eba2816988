#include "tariff/net/chain.h"

#include <algorithm>
#include <ctime>
#include <memory>

#include "tariff/economy/utf8.h"

namespace tariff {

std::string SubjectField(const X509* certificate, int field) {
  // X.509 allows 64 letters.
  constexpr int kMostBytes = 256;
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const X509_NAME_ENTRY* entry = X509_NAME_get_entry(subject, X509_NAME_get_index_by_NID(subject, field, -1));
  unsigned char* bytes = nullptr;
  const int size = entry == nullptr ? 0 : ASN1_STRING_to_UTF8(&bytes, X509_NAME_ENTRY_get_data(entry));
  const std::string text(bytes, bytes + std::clamp(size, 0, kMostBytes));
  OPENSSL_free(bytes);
  return WholeLetters(text);
}

int64_t UnixSeconds(const ASN1_TIME* time) {
  tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return timegm(&fields);
}

int64_t EndOf(const STACK_OF(X509) * chain) {
  int64_t first_end = INT64_MAX;
  for (int link = 0; link < sk_X509_num(chain); ++link)
    first_end = std::min(first_end, UnixSeconds(X509_get0_notAfter(sk_X509_value(chain, link))));
  return first_end;
}

absl::StatusOr<int64_t> CheckChain(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates,
                                   uint32_t flags) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), certificate, intermediates);
  X509_STORE_CTX_set_flags(check.get(), flags);
  if (X509_verify_cert(check.get()) == 1) return EndOf(X509_STORE_CTX_get0_chain(check.get()));
  return absl::InvalidArgumentError(X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

}  // namespace tariff
