// Any bytes, as a policy file or as a message, are rejected or give a policy that every node can use.
#include <cstdlib>

#include "tariff/admin/diff.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/succession.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

void Require(bool holds) {
  if (!holds) std::abort();
}

void Use(const wire::Policy& policy) {
  const absl::StatusOr<SnapshotPtr> snapshot = Snapshot::Make(FirstState(policy));
  Require(snapshot.ok());
  Require(Snapshot::Parse((*snapshot)->SliceFor(0)->bytes()).ok());
  const absl::StatusOr<wire::Policy> reread = ParsePolicy(FormatPolicy(policy), "written");
  Require(reread.ok() && Diff(policy, *reread).empty());
}

}  // namespace
}  // namespace tariff

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer quiet;
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  if (const auto policy = tariff::ParsePolicy(bytes, "input"); policy.ok()) tariff::Use(*policy);
  tariff::wire::Policy policy;
  if (policy.ParseFromString(bytes) && tariff::ValidatePolicy(policy).ok()) tariff::Use(policy);
  return 0;
}
