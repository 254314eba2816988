#pragma once

#include <vector>

#include "absl/status/status.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// A response that carries `failure`. The caller sets its tag.
wire::AdminResponse FailedResponse(const absl::Status& failure);
// The reverse.
absl::Status StatusOf(const wire::AdminResponse& response);

// What to ask of Store::History, so that the response stays small.
Version HistoryStart(const wire::AdminRequest::History& request);
int HistoryLimit(const wire::AdminRequest::History& request);
wire::ChangeHistory MakeHistory(const wire::AdminRequest::History& request,
                                const std::vector<SnapshotPtr>& versions);

// Leaves out what only serves to recognise retries.
wire::Change WithoutReceipts(wire::Change change);

// One line, with every field under its name in the .proto file.
std::string ToJson(const google::protobuf::Message& message);

// What a change's rejection means if an earlier attempt got no reply. That one may lie in a paused
// coordinator, and be stored once the policy allows it.
absl::Status RejectedAfterSilence(const absl::Status& rejection);

}  // namespace tariff
