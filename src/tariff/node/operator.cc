#include "tariff/node/operator.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <random>
#include <thread>

#include "absl/strings/str_cat.h"
#include "tariff/admin/history.h"
#include "tariff/admin/response.h"
#include "tariff/admin/text.h"
#include "tariff/policy/stored_form.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A coordinator that is silent for this long is passed over. Each round allows that much more.
constexpr Duration kAttempt = 1500ms;
constexpr Duration kPause = 100ms;

Duration Until(Clock::time_point deadline) {
  return std::chrono::duration_cast<Duration>(deadline - Clock::now());
}

bool IsWorthRetrying(const absl::Status& status) {
  // Another coordinator may already trust a new authority.
  return absl::IsUnauthenticated(status) || absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) ||
         absl::IsResourceExhausted(status);
}

absl::StatusOr<wire::AdminResponse> Attempt(const OperatorCall& call, const wire::Message& request,
                                            std::string& used, bool& in_doubt) {
  absl::StatusOr<wire::Message> reply = CallCoordinator(call, request, &used);
  if (!reply.ok()) {
    in_doubt = in_doubt ||
               (!used.empty() && !absl::IsUnauthenticated(reply.status()) && IsWorthRetrying(reply.status()));
    if (!absl::IsDeadlineExceeded(reply.status()) || request.admin_request().has_status())
      return reply.status();
    // A coordinator that took the request and says nothing is most often waiting for the store.
    return absl::Status(
        reply.status().code(),
        absl::StrCat(reply.status().message(), "; `tariff status` says whether the store is within reach"));
  }
  if (!reply->has_admin_response()) return absl::UnavailableError(used + " is not a coordinator");
  absl::Status status = StatusOf(reply->admin_response());
  // A coordinator that gives up on the store may have left a write on its way there.
  in_doubt = (in_doubt || absl::IsUnavailable(status)) && !reply->admin_response().settled();
  if (!status.ok()) return status;
  return std::move(*reply->mutable_admin_response());
}

}  // namespace

absl::StatusOr<wire::AdminResponse> Operator::Ask(const wire::AdminRequest& request) const {
  wire::Message message;
  *message.mutable_admin_request() = request;
  const Clock::time_point deadline = Clock::now() + call_.timeout;
  OperatorCall call = call_;
  Duration patience = kAttempt;
  absl::Status failure = absl::UnavailableError("no time was given");
  std::optional<wire::AdminResponse> cut_off_view;
  absl::Status refused;
  const bool writes = request.has_change() || request.restore().id() != 0;
  bool sent = false;
  bool in_doubt = false;
  while (Clock::now() < deadline) {
    std::string used;
    call.timeout = std::min(patience, Until(deadline));
    if (request.has_change()) message.mutable_admin_request()->mutable_change()->set_in_doubt(in_doubt);
    absl::StatusOr<wire::AdminResponse> response = Attempt(call, message, used, in_doubt);
    if (!response.ok() && !IsWorthRetrying(response.status()))
      return in_doubt && writes && !absl::IsUnknown(response.status())
                 ? RejectedAfterSilence(response.status())
                 : response.status();
    if (response.ok() && (!request.has_status() || response->status().reaches_store())) return response;
    const bool turned_down = absl::IsUnauthenticated(response.status());
    if (response.ok()) {
      cut_off_view = *std::move(response);
    } else if (turned_down) {
      refused = response.status();
    } else if (!sent || (!used.empty() && Clock::now() < deadline)) {
      // What a coordinator said tells more than that the rest are out of reach, or that time is up.
      failure = response.status();
    }
    sent = sent || (!used.empty() && !turned_down);
    std::erase(call.coordinators, used);
    if (!used.empty() && !call.coordinators.empty()) continue;
    if (cut_off_view || (!sent && !refused.ok())) break;
    call.coordinators = call_.coordinators;
    patience += kAttempt;
    std::this_thread::sleep_for(kPause);
  }
  if (cut_off_view) return *std::move(cut_off_view);
  if (!sent && !refused.ok()) return refused;
  if (in_doubt && writes) {
    return absl::UnknownError(absl::StrCat(
        "the change may or may not be stored; see `tariff policy history` (", failure.message(), ")"));
  }
  return absl::UnavailableError(failure.message());
}

absl::StatusOr<wire::ChangeResult> Operator::Change(wire::ChangeRequest request) const {
  std::random_device entropy;
  if (request.id() == 0) request.set_id(std::uniform_int_distribution<uint64_t>(1)(entropy));
  if (request.unix_ms() == 0) request.set_unix_ms(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  wire::AdminRequest admin;
  *admin.mutable_change() = std::move(request);
  const absl::StatusOr<wire::AdminResponse> response = Ask(admin);
  if (!response.ok()) return response.status();
  return response->changed();
}

absl::StatusOr<wire::ChangeResult> Operator::Restore(Version version, const std::string& history) const {
  wire::AdminRequest admin;
  admin.mutable_restore()->set_history(history);
  admin.mutable_restore()->set_version(Number(version));
  admin.mutable_restore()->set_preview(true);
  const absl::StatusOr<wire::AdminResponse> preview = Ask(admin);
  if (!preview.ok()) return preview.status();
  *admin.mutable_restore() = preview->restore();
  std::random_device entropy;
  admin.mutable_restore()->set_id(std::uniform_int_distribution<uint64_t>(1)(entropy));
  admin.mutable_restore()->set_unix_ms(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  const absl::StatusOr<wire::AdminResponse> response = Ask(admin);
  if (!response.ok()) return response.status();
  return response->changed();
}

absl::StatusOr<wire::State> Operator::Read(Present* present) const {
  wire::AdminRequest admin;
  admin.mutable_read()->set_with_arriving(present != nullptr);
  const absl::StatusOr<wire::AdminResponse> response = Ask(admin);
  if (!response.ok()) return response.status();
  if (present != nullptr) {
    *present = {{response->arriving().begin(), response->arriving().end()}, response->time()};
  }
  wire::State state = response->state();
  *state.mutable_policy() = AsStated(state.policy());
  return state;
}

absl::StatusOr<wire::ChangeHistory> Operator::History(const wire::AdminRequest::History& request) const {
  wire::AdminRequest admin;
  *admin.mutable_history() = request;
  const absl::StatusOr<wire::AdminResponse> response = Ask(admin);
  if (!response.ok()) return response.status();
  wire::ChangeHistory history = response->history();
  for (wire::ChangeHistory::Entry& entry : *history.mutable_entries()) {
    if (entry.has_policy()) *entry.mutable_policy() = AsStated(entry.policy());
  }
  return history;
}

absl::StatusOr<wire::Models> Operator::Models(const std::string& product) const {
  wire::AdminRequest admin;
  admin.mutable_models()->set_product(product);
  const absl::StatusOr<wire::AdminResponse> response = Ask(admin);
  if (!response.ok()) return response.status();
  wire::Models models;
  for (const std::string& bytes : response->models().models()) {
    if (!models.add_models()->ParseFromString(bytes)) models.mutable_models()->RemoveLast();
  }
  return models;
}

absl::StatusOr<wire::FleetStatus> Operator::Status(const std::string& product, bool with_nodes) const {
  wire::AdminRequest admin;
  admin.mutable_status()->set_with_nodes(with_nodes);
  admin.mutable_status()->set_product(product);
  const absl::StatusOr<wire::AdminResponse> response = Ask(admin);
  if (!response.ok()) return response.status();
  return response->status();
}

absl::Status Operator::AwaitInForce(Version version, Duration timeout, bool with_model,
                                    const std::string& product) const {
  const Clock::time_point deadline = Clock::now() + timeout;
  std::string lacking;
  do {
    OperatorCall call = call_;
    call.timeout = std::max(Until(deadline), kAttempt);
    const absl::StatusOr<wire::FleetStatus> status = Operator(call).Status(product);
    lacking = status.ok() ? DescribeLacking(*status, version, with_model)
                          : absl::StrCat("a fleet whose state is unknown: ", status.status().message());
    if (lacking.empty()) return absl::OkStatus();
    std::this_thread::sleep_for(kPause);
  } while (Clock::now() < deadline);
  return absl::DeadlineExceededError(
      absl::StrCat("version ", Number(version), " is stored, but not yet in force in ", lacking));
}

absl::StatusOr<wire::ChangeHistory::Entry> Operator::PolicyAt(Version version) const {
  return FindPolicyAt(std::bind_front(&Operator::History, this), version);
}

}  // namespace tariff
