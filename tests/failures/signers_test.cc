// Coordinators with certificates of their own, which some nodes have stopped trusting.
#include <gtest/gtest-spi.h>

#include <deque>

#include "failures/liar.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

// A certificate is a number, and the higher is the later. Those in `revoked` are not trusted.
class Keyed final : public Liar, private Notary {
 public:
  Keyed(Network& network, int certificate, const std::vector<int>& revoked)
      : Liar(network, [](wire::Message& /*message*/) {}),
        signer_(std::to_string(certificate)),
        revoked_(revoked) {}
  Notary* notary() override { return this; }
  void Refuse(LinkId link, const std::string& why) override {
    ++refusals;
    Liar::Refuse(link, why);
  }

  int refusals = 0;

 private:
  const std::string& Signer() override { return signer_; }
  std::string Sign(const std::string& statement) override { return signer_ + statement; }
  absl::StatusOr<int64_t> Issued(const std::string& signer) override {
    if (std::ranges::count(revoked_, std::stoi(signer)) > 0) return absl::UnauthenticatedError("revoked");
    return std::stoi(signer);
  }
  absl::Status Verify(const std::string& signer, const std::string& statement,
                      const std::string& signature) override {
    return signature == signer + statement ? Issued(signer).status() : absl::UnauthenticatedError("forged");
  }

  std::string signer_;
  const std::vector<int>& revoked_;
};

class Signers : public testing::Test {
 protected:
  // Each start of a coordinator has the next certificate, from 1.
  Trial& Begin(Duration duration, std::string_view events = "") {
    sim::Options options;
    options.parts.coordinator = [this, starts = 0](CoordinatorConfig config, Network& network,
                                                   Store& store) mutable {
      return MakeCoordinator(std::move(config), keyed_.emplace_back(network, ++starts, none_), store);
    };
    options.parts.matcher = [this](MatcherConfig config, Network& network) {
      return MakeMatcher(std::move(config), keyed_.emplace_back(network, 0, none_));
    };
    options.parts.gateway = [this](GatewayConfig config, Network& network, ValueModel* model) {
      return MakeGateway(std::move(config), keyed_.emplace_back(network, 0, at_gateways_), model);
    };
    options.parts.host = [this](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                                Ledger* ledger) {
      return MakeHost(std::move(config), keyed_.emplace_back(network, 0, at_hosts_), ranker, lanes, ledger);
    };
    options.folders_last = folders_last_;
    return trial_.emplace(Script(duration, kThreeRegions, events), options);
  }
  // Whether a host that restarts now serves within 2 s.
  bool HostComesBack(Duration now) {
    const NodeId host = trial_->Find(Kind::kHost);
    trial_->run().RunUntil(now);
    trial_->engine().Kill(host);
    trial_->engine().Start(host);
    trial_->run().RunUntil(now + 2s);
    return trial_->Serving(host);
  }
  // Links closed since the last call.
  int Refusals() {
    int sum = 0;
    for (Keyed& node : keyed_) sum += std::exchange(node.refusals, 0);
    return sum;
  }

  const std::vector<int> none_;
  const std::vector<int> first_seven_ = {1, 2, 3, 4, 5, 6, 7};
  std::vector<int> at_gateways_;
  std::vector<int> at_hosts_;
  std::deque<Keyed> keyed_;
  bool folders_last_ = false;
  std::optional<Trial> trial_;
};

TEST_F(Signers, HostsAndGatewaysMayHearOfARevocationBeforeTheirMatchers) {
  for (const int revoked : {1, 2, 6}) {
    SCOPED_TRACE(revoked);
    at_hosts_ = at_gateways_ = {};
    Trial& trial =
        Begin(9s, R"({ at_s = 3, do = "budget", value = 0.79 }, { at_s = 4, do = "budget", value = 0.78 },
                                { at_s = 5, do = "budget", value = 0.77 }, { at_s = 8, do = "budget", value = 0.76 })");
    trial.run().RunUntil(2s);
    at_hosts_ = {revoked};
    if (revoked != 6) at_gateways_ = {revoked};
    const double before = trial.Metric(trial.Find(Kind::kHost), "tariff_version");
    EXPECT_TRUE(HostComesBack(6s));
    trial.FinishAndCheck();
    EXPECT_GT(trial.Metric(trial.Find(Kind::kHost, 1), "tariff_version"), before + 2);
    EXPECT_EQ(trial.Unanswered(), 0);
    EXPECT_EQ(Refusals(), 0);
  }
}

TEST_F(Signers, AHostTakesNoVersionWhoseSignersAreAllRevoked) {
  Trial& trial = Begin(8s, R"({ at_s = 2.5, do = "budget", value = 0.79 })");
  trial.run().RunUntil(2s);
  at_hosts_ = first_seven_;
  const double before = trial.Metric(trial.Find(Kind::kHost, 1), "tariff_version");
  EXPECT_FALSE(HostComesBack(3s));
  EXPECT_EQ(trial.Metric(trial.Find(Kind::kHost, 1), "tariff_version"), before);
  at_hosts_ = {};
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(7s), 0);
}

TEST_F(Signers, ACoordinatorThatRestartsAloneSignsTheRoutersVersionAgain) {
  Trial& trial = Begin(8s, R"({ at_s = 2, do = "kill", role = "control", region = "west" },
                              { at_s = 2, do = "kill", role = "control", region = "north" },
                              { at_s = 3, for_s = 0.5, do = "kill", role = "control", region = "east" })");
  trial.run().RunUntil(5s);
  at_hosts_ = first_seven_;
  EXPECT_TRUE(HostComesBack(5s));
}

TEST_F(Signers, ACoordinatorThatRestartsAloneSignsItThoughALaterOneWasNeverReleased) {
  Trial& trial = Begin(8s, R"({ at_s = 2, do = "pause", role = "control", region = "west" },
                              { at_s = 2, do = "pause", role = "control", region = "north" },
                              { at_s = 3, for_s = 0.5, do = "kill", role = "control", region = "east" })");
  trial.run().RunUntil(2100ms);
  const NodeId coordinator = trial.Find(Kind::kCoordinator);
  trial.engine().Call(coordinator, [&](Time now) {
    wire::Message message;
    wire::ChangeRequest& change = *message.mutable_admin_request()->mutable_change();
    change.mutable_budget()->set_share(0.99);
    constexpr LinkId kOperator{1 << 30};
    trial.run().fleet().role(coordinator)->OnOpen(now, kOperator, {Credential::Kind::kOperator, "ann"});
    trial.run().fleet().role(coordinator)->OnMessage(now, kOperator, std::move(message));
  });
  trial.run().RunUntil(5s);
  ASSERT_EQ(trial.run().fleet().store().newest()->policy().fleet_budget(), 0.99);
  at_hosts_ = first_seven_;
  EXPECT_TRUE(HostComesBack(5s));
}

TEST_F(Signers, CoordinatorsThatAllRestartWithoutTheStoreSignTheVersionInTheirFolders) {
  folders_last_ = true;
  Trial& trial = Begin(8s, R"({ at_s = 2, do = "kill", role = "store" },
                              { at_s = 3, for_s = 0.5, do = "kill", role = "control" })");
  trial.run().RunUntil(5s);
  at_hosts_ = first_seven_;
  EXPECT_TRUE(HostComesBack(5s));
}

// With empty folders they have no version to sign, and a router's copy may be the work of the key that is
// being revoked.
using KnownBugSigners = Signers;
TEST_F(KnownBugSigners, CoordinatorsThatAllRestartWithoutTheStoreCannotReplaceARevokedSignature) {
  Trial& trial = Begin(8s, R"({ at_s = 2, do = "kill", role = "store" },
                              { at_s = 3, for_s = 0.5, do = "kill", role = "control" })");
  trial.run().RunUntil(5s);
  at_hosts_ = first_seven_;
  const bool serves = HostComesBack(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(serves), "serves");
}

}  // namespace
}  // namespace tariff::lab
