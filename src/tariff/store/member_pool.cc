#include "tariff/store/member_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "tariff/store/backup_challenge.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHedgeAfter = 300ms;
// A call that was passed to a dead leader is lost, so only one that is made after the election succeeds.
constexpr Duration kHedgeAgainAfter = 120ms;
constexpr Duration kEagerProbes = 500ms;
constexpr Duration kCalmProbes = 10s;
// Once as many tries have failed as members serve.
constexpr Duration kRetryAfter = 100ms;
// Members report a watch's progress twice a second. This also covers a handshake across an ocean.
constexpr Duration kWatchSilence = 1500ms;

absl::Status Unavailable(absl::string_view cause) {
  return absl::UnavailableError(absl::StrCat("the store is unavailable: ", cause));
}

// A certificate without a name is an invalid argument to etcd.
bool IsDenial(const absl::Status& status) {
  return absl::IsPermissionDenied(status) || absl::StrContains(status.message(), "user name is empty");
}

}  // namespace

Time NextProbe(Time probed_at, Time troubled_at) {
  return probed_at + std::clamp((probed_at - troubled_at) / 2, kEagerProbes, kCalmProbes);
}

MemberPool::MemberPool(const StoreAccess& access, std::function<void(const std::string&)> on_state,
                       std::function<void(uint64_t)> on_challenge)
    : on_state_(std::move(on_state)),
      on_challenge_(std::move(on_challenge)),
      prefix_(access.prefix),
      serves_(access.members.size()),
      rpc_(access) {
  for (const std::string& member : access.members) members_.push_back({.url = UrlOf(member, Port::kClient)});
}

void MemberPool::Add(const QuestionPtr& question) {
  question->deadline = Now() + kCallLimit;
  question->order.resize(members_.size());
  std::iota(question->order.begin(), question->order.end(), 0);
  std::ranges::stable_sort(question->order, {}, [&](int member) {
    return std::pair(!members_[member].watched, members_[member].latency);
  });
  questions_.push_back(question);
}

void MemberPool::Try(Time now, const QuestionPtr& question) {
  // Other questions need not wait for the slow member's timeout to pass it over.
  if (question->last_asked) Doubt(members_[*question->last_asked], kHedgeAfter);
  for (size_t passed = 0; passed < members_.size(); ++passed) {
    const int member = question->order[question->tries++ % members_.size()];
    if (!members_[member].watched) continue;
    const Duration again = question->urgency == kAwaited ? kHedgeAgainAfter : kCallLimit;
    question->try_at = now + (question->last_asked ? again : kHedgeAfter);
    question->last_asked = member;
    return question->send(question, member);
  }
  question->try_at = kNever;
}

bool MemberPool::Settles(Question& question, int member, const absl::Status& status) {
  const Time now = Now();
  if (!status.ok()) Doubt(members_[member], kCallLimit);
  if (question.settled) return false;
  if (status.ok()) return question.settled = true;
  question.last_error = std::string(status.message());
  const bool lap_ended = ++question.failures >= std::ranges::count_if(members_, &Member::watched);
  question.try_at = std::min(question.try_at, lap_ended ? now + kRetryAfter : now);
  return false;
}

void MemberPool::Turn() {
  const Time now = Now();
  Time wake = now + 1s;
  for (Member& member : members_) {
    if (member.watch_at <= now) guarded() ? Watch(member) : Poll(member);
    if (ProbeAt(member) <= now) Probe(member);
    wake = std::min({wake, member.watch_at, ProbeAt(member)});
  }
  // Waiting would not help, and a command would time out before it heard why.
  const bool denied = std::ranges::none_of(members_, &Member::watched) &&
                      std::ranges::any_of(members_, IsDenial, &Member::trouble);
  for (const QuestionPtr& question : questions_) {
    if (question->settled) continue;
    if (question->deadline <= now || (denied && !question->last_asked)) {
      question->settled = true;
      question->fail(question->last_asked ? Unavailable(question->last_error) : WhyNoneServes());
      continue;
    }
    if (question->try_at <= now) Try(now, question);
    wake = std::min({wake, question->try_at, question->deadline});
  }
  questions_.remove_if([](const QuestionPtr& question) { return question->settled; });
  rpc_.Poll(wake - now);
  for (size_t member = 0; member < members_.size(); ++member) serves_[member] = members_[member].watched;
}

// A denial is the likelier cause, since all members would give it if they were up.
absl::Status MemberPool::WhyNoneServes() const {
  const auto denying = std::ranges::find_if(members_, IsDenial, &Member::trouble);
  if (denying == members_.end()) return Unavailable(members_.front().trouble.message());
  return absl::PermissionDeniedError(denying->trouble.message());
}

// One member's trouble may move the leader, and so change which of them is quickest.
void MemberPool::Doubt(Member& member, Duration latency) {
  member.latency = std::max(member.latency, latency);
  troubled_at_ = Now();
}

Time MemberPool::ProbeAt(const Member& member) const {
  return guarded() && member.watched && !member.probing ? NextProbe(member.probed_at, troubled_at_) : kNever;
}

// A linearizable read goes by the leader and a quorum, as a write does. It also keeps a connection open.
void MemberPool::Probe(Member& member) {
  member.probing = true;
  const auto record = [this, &member, sent = Now()](const auto& response) {
    member.probing = false;
    member.probed_at = Now();
    member.latency = member.probed_at - sent;
    if (!response.ok()) Doubt(member, kCallLimit);
  };
  rpc_.Start(member.url, kRange, ReadVersion(), kWatchSilence, record, /*require_leader=*/true);
}

// A watch starts from the present and is followed by a read, so no compaction can leave a gap.
void MemberPool::Watch(Member& member) {
  etcd::WatchRequest request;
  request.mutable_create()->set_key(kChallengeKey);
  request.mutable_create()->set_range_end(kStateKey + std::string(1, '\0'));
  request.mutable_create()->set_progress_notify(true);
  member.watch_at = kNever;
  rpc_.Start({member.url, kWatch.path, request.SerializeAsString(), kWatchSilence, /*require_leader=*/true,
              [this, &member](const std::string& bytes) { return OnWatchMessage(member, bytes); },
              [this, &member](const absl::Status& status) { OnLost(member, status); },
              /*endless=*/true});
}

// By default etcd reports a watch's progress every ten minutes, so one that hangs would go unnoticed.
void MemberPool::Poll(Member& member) {
  etcd::RangeRequest read = ReadVersion();
  prefix_.Add(read);
  member.watch_at = kNever;
  const auto record = [this, &member, sent = Now()](const auto& response) {
    if (!response.ok()) return OnLost(member, response.status());
    member.latency = Now() - sent;
    member.watch_at = Now() + kEagerProbes;
    OnServing(member);
    const Version before = std::exchange(member.polled, VersionIn(*response));
    if (before != member.polled || member.missed_read) ReadFrom(member);
  };
  rpc_.Start(member.url, kRange, read, kWatchSilence, record, /*require_leader=*/true);
}

void MemberPool::OnServing(Member& member) {
  member.watched = true;
  member.trouble = Member().trouble;
  for (const QuestionPtr& question : questions_) {
    if (question->try_at == kNever) question->try_at = kLongAgo;
  }
}

void MemberPool::OnLost(Member& member, const absl::Status& why) {
  if (std::exchange(member.trouble, why) != why && IsDenial(why)) {
    spdlog::error(
        "{} denies this coordinator access: {}. Its user needs to read and write under --store-prefix",
        member.url, std::string(why.message()));
  }
  if (member.watched) Doubt(member, kCallLimit);
  member.watched = false;
  member.watch_at = Now() + 2 * kRetryAfter;
}

void MemberPool::ReadFrom(Member& member) {
  etcd::RangeRequest read = ReadState();
  read.set_serializable(true);
  prefix_.Add(read);
  rpc_.Start(member.url, kRange, read, kCallLimit, [this, &member](const auto& found) {
    member.missed_read = !found.ok();
    if (found.ok() && !found->kvs().empty() && CheckNewest(*found).ok()) on_state_(found->kvs(0).value());
  });
}

absl::Status MemberPool::OnWatchMessage(Member& member, const std::string& bytes) {
  etcd::WatchResponse response;
  if (absl::Status parsed = Rpc::Parse(bytes, response); !parsed.ok()) return parsed;
  if (response.canceled()) return absl::CancelledError("the watch fell behind a compaction");
  const std::string* state = nullptr;
  for (const auto& event : response.events()) {
    if (event.kv().key() == kStateKey) {
      state = &event.kv().value();
    } else if (const std::optional<uint64_t> nonce = NonceIn(event.kv().value())) {
      on_challenge_(*nonce);
    }
  }
  if (state != nullptr) on_state_(*state);
  if (response.created()) {
    OnServing(member);
    ReadFrom(member);
  }
  if (std::exchange(member.missed_read, false)) return absl::UnavailableError("the first read failed");
  return absl::OkStatus();
}

}  // namespace tariff::store
