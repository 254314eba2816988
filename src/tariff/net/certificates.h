#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace tariff {

struct CertificateOptions {
  // Each gets operator-NAME.crt, whose name the history of changes records.
  std::vector<std::string> operators;
  // Names and addresses, besides loopback's, by which stock software reaches store members, gateways and
  // live pages. Tariff's own nodes check a peer's kind, and not its address. The folder's file `hosts` lists
  // those given so far, which count if none is given.
  std::vector<std::string> hosts;
  // Each gets client-NAME.crt, by whose name the policy can give it a share.
  std::vector<std::string> callers;
  // Each host of these ranges, such as east/gen2/0-99 or east/gen2/any, gets
  // host/REGION/CLASS/NUMBER/host.crt, which is good for it alone. A folder with such credentials gets none
  // that hosts share.
  std::vector<std::string> host_keys{};
  // Each, such as ads/ann, gets team/PRODUCT/NAME.crt, which may change only that product.
  std::vector<std::string> teams{};
};

// The file, without its ending, of the operator or the team's member who has this name. It may be empty.
std::string OperatorFile(const std::string& name);

// Makes what is missing of a fleet's credentials in `folder`, each as NAME.crt and NAME.key, and returns the
// names made. `ca` signs client, host, router, coordinator and operator. `store-ca` signs `store`, for etcd's
// members, and `store-client`, so that etcd accepts no other credential. It never overwrites a file.
absl::StatusOr<std::vector<std::string>> MakeCertificates(const std::filesystem::path& folder,
                                                          const CertificateOptions& options = {});

}  // namespace tariff
