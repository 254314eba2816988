#include "tariff/host/cell_allowance.h"

#include <array>

#include "tariff/host/held_pledges.h"
#include "tariff/host/number_claim.h"
#include "tariff/host/planned_allowance.h"

namespace tariff {
namespace {

class CellAllowance final : public Allowance {
 public:
  CellAllowance(Time now, MeshRole& host, Scheduler& scheduler, Ledger* ledger, CellHooks hooks)
      : host_(host), hooks_(std::move(hooks)), planned_(scheduler, ledger), claim_(host) {
    planned_.Start(now);
  }

  bool Adopt(Time now, const Snapshot& state) override {
    const wire::Hello& self = host_.self();
    const std::optional<Snapshot::Seat> seat = state.FindHost(self.region(), self.hardware(), self.number());
    const std::optional<int> hardware = state.FindClass(self.hardware());
    current_ = true;
    planned_.Adopt(now, state, seat ? std::optional(state.Allowance(*seat, self.number())) : std::nullopt,
                   hardware ? static_cast<int>(state.policy().classes(*hardware).lanes()) : 1);
    return seat && hardware;
  }

  bool OnMessage(Time now, Peer& matcher, const wire::Message& message) override {
    if (now >= claim_.expires_at()) {
      Renumber(now, std::nullopt);
      return true;
    }
    if (host_.self().unnumbered()) {
      if (const auto number = claim_.OnMessage(now, matcher, message)) Renumber(now, number);
      return true;
    }
    if (message.has_lease() && current_) planned_.OnGrant(now, matcher, message.lease());
    if (!message.has_beat()) return false;
    claim_.OnBeat(now, matcher.beat);
    pledges_.Note(now, matcher.hello.seat(), matcher.beat);
    if (planned_.OnBeat(now, matcher)) host_.SendBeats(now);
    if (current_ && message.beat().has_paid_in_us()) hooks_.reopen(now);
    return false;
  }
  void OnWork(Time now, const Peer& matcher, const wire::Work& /*work*/, Time sent_at) override {
    if (current_) planned_.OnWork(now, matcher, sent_at);
  }
  void OnGone(const Peer& matcher) override { planned_.OnGone(matcher); }

  // A name belongs to one cell at a time, so its hosts never served on a version that both matchers lack.
  bool Vouched() const override {
    std::array<bool, 2> vouches{};
    for (const Peer* matcher : host_.peers()) {
      if (matcher->beat.vouches() && matcher->version <= host_.version())
        vouches[matcher->hello.seat() == 0 ? 0 : 1] = true;
    }
    return vouches[0] && vouches[1];
  }

  void FillBeat(Time now, const Peer& matcher, wire::Beat& beat) override {
    pledges_.Repeat(now, matcher.hello.seat(), beat);
  }
  // Its lanes are not open yet, and know nothing of a predecessor.
  void Describe(Time now, wire::HostLoad& load) const override {
    if (const std::optional<Time> until = planned_.UnknownUntil())
      load.set_settles_in_us((*until - now).count());
  }
  void AskForLonger(Time now) override {
    wire::Message message;
    *message.mutable_lease() = planned_.Ask(now);
    for (const Peer* peer : host_.peers()) host_.SendCopy(*peer, message);
  }

  Time NextWake() const override { return std::min(planned_.NextWake(), claim_.expires_at()); }
  void OnWake(Time now) override {
    if (now >= claim_.expires_at()) Renumber(now, std::nullopt);
    if (planned_.OnWake(now)) host_.SendBeats(now);
  }

 private:
  void Renumber(Time now, std::optional<uint32_t> number) {
    if (!number) claim_.Renounce();
    current_ = false;
    pledges_ = {};
    hooks_.renumber(now, number);
  }

  MeshRole& host_;
  CellHooks hooks_;
  PlannedAllowance planned_;
  NumberClaim claim_;
  HeldPledges pledges_;
  bool current_ = false;
};

}  // namespace

std::unique_ptr<Allowance> MakeCellAllowance(Time now, MeshRole& host, Scheduler& scheduler, Ledger* ledger,
                                             CellHooks hooks) {
  return std::make_unique<CellAllowance>(now, host, scheduler, ledger, std::move(hooks));
}

}  // namespace tariff
