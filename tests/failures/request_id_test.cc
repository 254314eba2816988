// Callers need not name their requests.
#include <deque>

#include "failures/trial.h"

namespace tariff::lab {
namespace {

// A gateway's network, as if no caller set `request_id` and 1 request in 20 were a second copy.
class Unnamed final : public Network {
 public:
  explicit Unnamed(Network& network) : network_(network) {}

  LinkId Dial(const std::string& address) override { return network_.Dial(address); }
  void Send(LinkId link, wire::Message&& message) override {
    if (message.has_work()) {
      v1::RankRequest& request = *message.mutable_work()->mutable_request();
      request.clear_request_id();
      request.set_duplicate(++sent_ % 20 == 0);
    }
    network_.Send(link, std::move(message));
  }
  void SendState(LinkId link, const SnapshotPtr& snapshot) override { network_.SendState(link, snapshot); }
  void Close(LinkId link) override { network_.Close(link); }

 private:
  Network& network_;
  int sent_ = 0;
};

double LiftOnTwoHosts(const sim::Options& options) {
  Trial trial(Script(12s, "regions.east = { hosts = { gen2 = 2 }, rate = 100 }"), options);
  trial.run().RunUntil(12s);
  return trial.Lift(2s, 11s);
}

TEST(UnnamedRequests, AreNotTakenForCopiesOfEachOther) {
  std::deque<Unnamed> networks;
  sim::Options unnamed;
  unnamed.parts.gateway = [&](GatewayConfig config, Network& network, ValueModel* model) {
    return MakeGateway(std::move(config), networks.emplace_back(network), model);
  };
  EXPECT_GT(LiftOnTwoHosts(unnamed), 0.97 * LiftOnTwoHosts({}));
}

}  // namespace
}  // namespace tariff::lab
