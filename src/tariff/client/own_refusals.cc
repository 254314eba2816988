#include "tariff/client/own_refusals.h"

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"

namespace tariff {

void OwnRefusals::Add(v1::Refusal::Reason reason, uint32_t count) {
  totals_[v1::Refusal::Reason_IsValid(reason) ? reason : v1::Refusal::REASON_UNSPECIFIED] += count;
}

void OwnRefusals::AddStaged(const std::string& product, uint64_t user) {
  constexpr int kMostInAPing = 1000;
  if (staged_.size() == kMostInAPing) return;
  v1::OwnRefusals::Staged& staged = *staged_.Add();
  staged.set_product(product);
  staged.set_user(user);
}

void OwnRefusals::AddPending(uint64_t request, v1::Refusal::Reason reason) { pending_[request] = reason; }

void OwnRefusals::SettlePending() {
  for (const auto& [request, reason] : std::exchange(pending_, {})) Add(reason, 1);
}

void OwnRefusals::Tell(v1::RankRequest& ping) {
  SettlePending();
  if (told_ == totals_) return;
  v1::OwnRefusals& news = *ping.mutable_own_refusals();
  for (size_t reason = 0; reason < totals_.size(); ++reason)
    news.add_counts(static_cast<uint32_t>(std::min<uint64_t>(totals_[reason] - told_[reason], UINT32_MAX)));
  news.mutable_staged()->Swap(&staged_);
  news.set_overdue(std::exchange(overdue_, false));
  told_ = totals_;
}

void OwnRefusals::OnNobodyToTell() {
  SettlePending();
  overdue_ = told_ != totals_;
}

void OwnRefusals::Collect(MetricSink& sink) const {
  for (int reason = 1; reason < v1::Refusal::Reason_ARRAYSIZE; ++reason) {
    sink.Counter("tariff_client_refusals_total", "Requests refused here, and not by a gateway.",
                 static_cast<double>(totals_[reason]),
                 {{"reason", absl::AsciiStrToLower(v1::Refusal::Reason_Name(reason))}});
  }
}

}  // namespace tariff
