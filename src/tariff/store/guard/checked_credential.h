#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tariff/disk/descriptor.h"
#include "tariff/net/tls.h"

namespace tariff::store {

// The CN of store.crt. The same authority signs the clients' certificates.
inline constexpr const char* kMemberName = "store";

// etcd and gRPC take up whatever their files hold, even in the middle of a renewal, and gRPC aborts on an
// empty one. So they are given files in memory, which hold the last credential that was found to work.
class CheckedCredential {
 public:
  // Of the member at this HOST:PORT.
  static absl::StatusOr<std::unique_ptr<CheckedCredential>> Make(TlsPtr source, const std::string& member,
                                                                 bool has_peers);

  void Refresh(Time now);

  // The first has the key and its certificates. A child reads them under the same names, if it inherits the
  // descriptors.
  std::string identity_file() const;
  std::string authority_file() const;
  std::vector<int> descriptors() const { return {identity_.get(), authority_.get()}; }
  const std::string& authorities() const { return authorities_; }
  int64_t expires_at() const { return expires_at_; }

 private:
  CheckedCredential(TlsPtr source, std::string host, bool has_peers);
  absl::Status TakeUp();

  TlsPtr source_;
  std::string host_;
  bool has_peers_;
  Tls::Context seen_;
  Descriptor identity_;
  Descriptor authority_;
  std::string authorities_;
  int64_t expires_at_ = 0;
};

}  // namespace tariff::store
