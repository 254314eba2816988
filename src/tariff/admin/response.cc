#include "tariff/admin/response.h"

#include <google/protobuf/util/json_util.h>
#include <google/protobuf/util/type_resolver_util.h>

#include <algorithm>

namespace tariff {
namespace {

constexpr uint32_t kMaxEntries = 100;
constexpr uint32_t kMaxEntriesWithPolicies = 2;

}  // namespace

wire::AdminResponse FailedResponse(const absl::Status& failure) {
  wire::AdminResponse response;
  response.set_code(failure.raw_code());
  response.set_error(std::string(failure.message()));
  return response;
}

absl::Status StatusOf(const wire::AdminResponse& response) {
  return {static_cast<absl::StatusCode>(response.code()), response.error()};
}

Version HistoryStart(const wire::AdminRequest::History& request) {
  return Version{request.at_most() == 0 ? uint64_t{INT64_MAX} : request.at_most()};
}

int HistoryLimit(const wire::AdminRequest::History& request) {
  return static_cast<int>(
      std::clamp(request.limit(), 1U, request.with_policies() ? kMaxEntriesWithPolicies : kMaxEntries));
}

wire::ChangeHistory MakeHistory(const wire::AdminRequest::History& request,
                                const std::vector<SnapshotPtr>& versions) {
  wire::ChangeHistory history;
  for (const SnapshotPtr& version : versions) {
    wire::ChangeHistory::Entry& entry = *history.add_entries();
    *entry.mutable_change() = WithoutReceipts(version->state().change());
    if (request.with_policies()) *entry.mutable_policy() = version->policy();
  }
  return history;
}

wire::Change WithoutReceipts(wire::Change change) {
  change.clear_recent_ids();
  change.clear_recent_versions();
  change.clear_forgotten_version();
  change.clear_former_unix_ms();
  change.clear_decided_version();
  change.clear_planner_entries();
  change.clear_product_edits();
  change.clear_product_edits_after();
  return change;
}

std::string ToJson(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  // By way of deterministic bytes, so that maps come out in the order of their keys.
  static const std::unique_ptr<google::protobuf::util::TypeResolver> resolver(
      google::protobuf::util::NewTypeResolverForDescriptorPool(
          "tariff", google::protobuf::DescriptorPool::generated_pool()));
  std::string json;
  // It fails only on an Any, which no message here holds.
  google::protobuf::util::BinaryToJsonString(resolver.get(), "tariff/" + message.GetTypeName(),
                                             SerializeInOrder(message), &json, options);
  return json;
}

absl::Status RejectedAfterSilence(const absl::Status& rejection) {
  return absl::UnknownError(
      std::string(rejection.message()) +
      "; but an earlier attempt got no clear reply, and may yet be stored; see `tariff policy history`");
}

}  // namespace tariff
