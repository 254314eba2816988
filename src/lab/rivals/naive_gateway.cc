#include <map>

#include "lab/rivals/naive.h"
#include "tariff/economy/estimate.h"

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

  void OnCallerMessage(Time now, LinkId link, const Credential& /*caller*/,
                       wire::Message&& message) override {
    v1::RankRequest& request = *message.mutable_call();
    Caller& caller = callers_[link];
    if (request.ping()) return Pulse(link, request.tag());
    ++caller.received;
    const std::optional<std::pair<int, const Peer*>> route = snapshot() ? Route() : std::nullopt;
    if (!route) return;
    ++caller.open;
    calls_[++sent_] = {link, request.tag(), request.request_id(), now};
    pulse_at_ = std::min(pulse_at_, now + kPulse);

    wire::Message out;
    wire::Work& work = *out.mutable_work();
    work.set_id(sent_);
    const Duration time_left =
        request.has_time_left_us() ? Duration(request.time_left_us()) : snapshot()->deadline();
    work.set_time_left_us((time_left - snapshot()->RoundTrip(regions_.front(), route->first)).count());
    work.set_value(static_cast<float>(request.value()));
    Estimate(request, work);
    *work.mutable_request() = std::move(request);
    Send(*route->second, std::move(out));
  }

  void Estimate(const v1::RankRequest& request, wire::Work& work) {
    MakeBlind(snapshot()->pipelines().first().catalog(), work);
    std::vector<float> quality(work.gain_size());
    const std::span costs(work.mutable_item_cost_us()->mutable_data(), work.item_cost_us_size());
    if (model_ == nullptr || !model_->Estimate(request, quality, costs).ok()) return;
    for (int depth = 0; depth < work.gain_size(); ++depth)
      work.set_gain(depth, quality[depth] - quality[kBaseline]);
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

  void OnPeerMessage(Time /*now*/, Peer& /*peer*/, wire::Message&& message) override {
    const auto call = calls_.extract(message.reply().id());
    if (!call || !callers_.contains(call.mapped().caller)) return;
    --callers_[call.mapped().caller].open;
    v1::RankResponse response;
    response.set_request_id(call.mapped().request_id);
    if (message.reply().has_answer()) {
      *response.mutable_answer() = message.reply().answer();
    } else {
      *response.mutable_refusal() = message.reply().refusal();
    }
    Respond(call.mapped().caller, call.mapped().tag, std::move(response));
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
    v1::RankResponse response;
    response.mutable_pulse()->set_serving(Serving());
    if (snapshot()) response.mutable_pulse()->set_deadline_us(snapshot()->deadline().count());
    Respond(link, tag, std::move(response));
  }

  void Respond(LinkId link, uint64_t tag, v1::RankResponse&& response) {
    response.set_tag(tag);
    response.set_received(callers_[link].received);
    wire::Message message;
    *message.mutable_response() = std::move(response);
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
