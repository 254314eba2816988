#include <map>

#include "lab/rivals/naive.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/public_api.h"

namespace tariff::lab::rivals {
namespace {

constexpr float kClearlyCheaper = 0.7F;
constexpr Duration kPulse = std::chrono::milliseconds(5);
constexpr Duration kForgetAfter = std::chrono::seconds(2);

class Gateway final : public NaiveRole {
 public:
  Gateway(const GatewayConfig& config, Network& network, ValueModel* model, double shift)
      : NaiveRole(network, Introduce(wire::Hello::GATEWAY, config.region), config.seed),
        coordinators_(config.coordinators),
        model_(model),
        shift_(shift),
        random_(config.seed) {}

  void Start(Time now) override { KeepLinks(now, coordinators_); }
  bool Serving() const override { return First(wire::Hello::MATCHER) != nullptr; }

 private:
  struct Caller {
    uint64_t received = 0;
    int open = 0;
  };
  struct Call {
    LinkId caller{};
    uint64_t tag = 0;
    uint64_t request_id = 0;
    Time arrived;
  };

  void OnVersion(Time now) override {
    std::vector<std::string> addresses = coordinators_;
    cells_.assign(snapshot()->policy().regions_size(), {});
    for (const wire::Policy::Cell& cell : snapshot()->policy().cells()) {
      cells_[snapshot()->FindRegion(cell.region()).value_or(0)].push_back(cell.name());
      addresses.insert(addresses.end(), cell.matchers().begin(), cell.matchers().end());
    }
    KeepLinks(now, addresses);
    regions_ = ByDistance(*snapshot(), snapshot()->FindRegion(self().region()).value_or(0));
    if (model_ != nullptr) model_->Adopt(snapshot()->pipelines().first().catalog());
  }

  void OnCallerGone(Time /*now*/, LinkId link) override { callers_.erase(link); }

  void OnCallerMessage(Time /*now*/, LinkId link, const Credential& /*caller*/,
                       wire::Message&& message) override {
    if (message.call().ping()) Pulse(link, message.call().tag());
  }

  void OnCallerCall(Time now, LinkId link, const Credential& /*caller*/, frame::Call& call) override {
    Caller& caller = callers_[link];
    ++caller.received;
    const std::optional<std::pair<int, const Peer*>> route = snapshot() ? Route() : std::nullopt;
    if (!route) return;
    ++caller.open;
    calls_[++sent_] = {link, call.attempt.id, call.request.request_id, now};
    pulse_at_ = std::min(pulse_at_, now + kPulse);

    frame::Work work{.attempt = {.id = sent_}, .request = call.request};
    const Duration time_left = call.timed ? call.attempt.time_left : snapshot()->deadline();
    work.attempt.time_left = time_left - snapshot()->RoundTrip(regions_.front(), route->first);
    work.bid.value = static_cast<float>(call.request.value);
    Estimate(call.request, work.bid);
    network().SendFrame(route->second->link, &work);
  }

  void Estimate(const frame::Request& view, frame::Bid& bid) {
    MakeBlind(snapshot()->pipelines().first().catalog(), bid);
    std::vector<float> quality(bid.gain.size());
    v1::RankRequest request;
    if (model_ == nullptr || !frame::Fill(view, request).ok() ||
        !model_->Estimate(request, quality, bid.item_cost_us).ok())
      return;
    for (size_t depth = 0; depth < quality.size(); ++depth)
      bid.gain[depth] = quality[depth] - quality[kBaseline];
  }

  std::optional<std::pair<int, const Peer*>> Route() {
    const bool shifts = random_.Uniform() < shift_;
    std::optional<std::pair<int, const Peer*>> best;
    float bar = 0;
    for (const int region : regions_) {
      const std::vector<std::string>& cells = cells_[region];
      if (cells.empty()) continue;
      const Peer* balancer = First(wire::Hello::MATCHER, cells[random_.Next() % cells.size()]);
      if (balancer == nullptr) continue;
      const float price = balancer->beat.cell().price();
      const bool in_reach = snapshot()->RoundTrip(regions_.front(), region) < snapshot()->deadline() * 2 / 3;
      if (best && !(shifts && in_reach && price < bar)) continue;
      bar = best ? price : price * kClearlyCheaper;
      best = {region, balancer};
    }
    return best;
  }

  void OnPeerMessage(Time /*now*/, Peer& /*peer*/, wire::Message&& /*message*/) override {}

  void OnPeerReply(Time /*now*/, Peer& /*peer*/, frame::Reply& reply) override {
    const auto call = calls_.extract(reply.id);
    if (!call || !callers_.contains(call.mapped().caller)) return;
    Caller& caller = callers_[call.mapped().caller];
    --caller.open;
    frame::Response response{
        .tag = call.mapped().tag, .request_id = call.mapped().request_id, .received = caller.received};
    response.outcome.answer = std::move(reply.outcome.answer);
    if (!response.outcome.answer)
      response.outcome.refusal = {.reason = reply.outcome.refusal.value_or(frame::Refusal{}).reason};
    network().SendFrame(call.mapped().caller, &response);
  }

  Time NextTick() const override { return pulse_at_; }

  void OnTick(Time now) override {
    for (; !calls_.empty() && now - calls_.begin()->second.arrived > kForgetAfter;
         calls_.erase(calls_.begin())) {
      if (const auto caller = callers_.find(calls_.begin()->second.caller); caller != callers_.end())
        --caller->second.open;
    }
    pulse_at_ = calls_.empty() ? kNever : now + kPulse;
    for (const auto& [link, caller] : callers_) {
      if (caller.open > 0) Pulse(link, 0);
    }
  }

  void Pulse(LinkId link, uint64_t tag) {
    wire::Message message;
    v1::RankResponse& response = *message.mutable_response();
    response.mutable_pulse()->set_serving(Serving());
    if (snapshot()) response.mutable_pulse()->set_deadline_us(snapshot()->deadline().count());
    response.set_tag(tag);
    response.set_received(callers_[link].received);
    network().Send(link, std::move(message));
  }

  void FillBeat(Time /*now*/, const Peer& /*peer*/, wire::Beat& /*beat*/) override {}

  std::vector<std::string> coordinators_;
  ValueModel* model_;
  double shift_;
  Random random_;
  std::vector<int> regions_;                     // nearest first
  std::vector<std::vector<std::string>> cells_;  // by region
  std::map<LinkId, Caller> callers_;
  std::map<uint64_t, Call> calls_;
  uint64_t sent_ = 0;
  Time pulse_at_ = kNever;
};

}  // namespace

std::unique_ptr<Role> MakeNaiveGateway(const GatewayConfig& config, Network& network, ValueModel* model,
                                       double shift) {
  return std::make_unique<Gateway>(config, network, model, shift);
}

}  // namespace tariff::lab::rivals
