// Versions on their way from a coordinator through a matcher to a host, with real keys and frames.
#include "tariff/mesh/signatures.h"

#include <gtest/gtest-spi.h>
#include <openssl/x509.h>

#include "absl/strings/escaping.h"
#include "net/harness.h"
#include "tariff/mesh/read_proof.h"
#include "tariff/net/key_pair.h"
#include "tariff/net/revocation.h"
#include "tariff/net/state_frames.h"
#include "tariff/net/tls_notary.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

SnapshotPtr WithCells(int cells, uint64_t version = 7) {
  wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  for (int index = 1; index < cells; ++index) {
    wire::Policy::Cell& cell = *policy.add_cells() = policy.cells(0);
    cell.set_name(absl::StrCat("more-", index));
    for (std::string& matcher : *cell.mutable_matchers()) matcher = absl::StrCat("m", index, "-", matcher);
    for (auto& pool : *cell.mutable_pools()) pool.set_first(1000 * index);
  }
  wire::State state = FirstState(policy);
  state.set_version(version);
  return Snapshot::Make(state).value();
}

// As the other end of a new link reads it.
SnapshotPtr Carried(const SnapshotPtr& state) {
  std::string frame;
  uint64_t cells = 0;
  StateFrames().Append(frame, state, cells);
  return StateFrames().Read(frame[0], frame.substr(5), cells).value();
}

SnapshotPtr Edited(const SnapshotPtr& genuine, const std::function<void(wire::State&)>& edit) {
  wire::State state = genuine->state();
  edit(state);
  return Carried(Snapshot::Make(state).value()->With(genuine->signature()));
}

struct Party {
  Party(const TlsPtr& credential, wire::Hello::Kind kind)
      : tls(credential), notary(credential), signatures(&notary, kind) {}

  absl::Status Take(const SnapshotPtr& sent) {
    const SnapshotPtr offered = Carried(sent);
    absl::Status status = signatures.Check(*offered);
    if (status.ok()) signatures.Adopt(state = offered);
    return status;
  }
  SnapshotPtr Whole() { return signatures.Signed(state); }
  SnapshotPtr Slice(int region = 0) { return signatures.Signed(state->SliceFor(region)); }
  // A beat each way. Says whether a signature came back.
  bool Hear(Party& other) {
    wire::Beat asked;
    wire::Beat answered;
    asked.set_version(Number(state->version()));
    signatures.FillBeat({}, state, asked);
    other.signatures.FillBeat(asked, other.state, answered);
    signatures.OnBeat(answered);
    return answered.has_signature();
  }
  void Reload() { tls->Refresh(looked_at += FromSeconds(10)); }

  TlsPtr tls;
  TlsNotary notary;
  Signatures signatures;
  SnapshotPtr state;
  Time looked_at = Now();
};

class Signing : public NetTest {
 protected:
  Signing() { Release(WithCells(5)); }

  void Release(const SnapshotPtr& version) {
    coordinator_.state = version;
    EXPECT_EQ(matcher_.Take(coordinator_.Whole()), absl::OkStatus());
  }
  // What a node that has just started says to it.
  std::string Verdict(const SnapshotPtr& sent) const {
    const bool host = sent->state().slice();
    return Party(As(host ? "host" : "router"), host ? wire::Hello::HOST : wire::Hello::GATEWAY)
        .Take(sent)
        .ToString();
  }
  void RenewCoordinator() {
    fs::rename(folder_ / "coordinator.crt", folder_ / "former.crt");
    Issue("coordinator", "ca", 7);
    coordinator_.Reload();
  }

  Party coordinator_{As("coordinator"), wire::Hello::COORDINATOR};
  Party matcher_{As("router"), wire::Hello::MATCHER};
};

TEST_F(Signing, AReadIsProvenToEachOfItsAskersAndToNoOther) {
  std::vector<std::string> nonces;
  while (nonces.size() < 9) {
    nonces.push_back(absl::StrCat("nonce ", nonces.size()));
    const MerkleTree tree(nonces);
    wire::ReadRequest request;
    request.set_nonce(tree.root());
    wire::ReadReply reply = AnswerRead(&coordinator_.notary, request, *coordinator_.state);
    for (size_t leaf = 0; leaf < nonces.size(); ++leaf) {
      *reply.mutable_proof()->mutable_signature()->mutable_path() = tree.PathFrom(leaf);
      EXPECT_TRUE(IsProven(&matcher_.notary, nonces[leaf], reply));
      EXPECT_FALSE(IsProven(&matcher_.notary, "a later nonce", reply));
    }
  }
}

TEST_F(Signing, ARouterCanNeitherAnswerAReadNorChangeTheAnswer) {
  wire::ReadRequest request;
  request.set_nonce("nonce");
  const auto passes = [&](Party& signer, const std::function<void(wire::ReadReply&)>& edit) {
    wire::ReadReply reply = AnswerRead(&signer.notary, request, *signer.state);
    edit(reply);
    return IsProven(&matcher_.notary, request.nonce(), reply);
  };
  EXPECT_TRUE(passes(coordinator_, [](auto& /*reply*/) {}));
  EXPECT_FALSE(passes(matcher_, [](auto& /*reply*/) {}));
  EXPECT_FALSE(passes(coordinator_, [](auto& reply) { reply.mutable_proof()->set_version(1); }));
  EXPECT_FALSE(passes(coordinator_, [](auto& reply) { reply.mutable_proof()->set_fleet(99); }));
}

TEST_F(Signing, EveryRegionsHostsTakeTheirSlice) {
  wire::Policy policy = WithCells(1)->policy();
  while (policy.regions_size() < 9) {
    wire::Policy::Region added = policy.regions(0);
    added.set_name("more" + std::to_string(policy.regions_size()));
    for (const wire::Policy::Region& other : policy.regions()) (*added.mutable_rtt_ms())[other.name()] = 10;
    *policy.add_regions() = added;
    wire::State state = WithPolicy(WithCells(1, 10 + policy.regions_size())->state(), policy);
    Release(Snapshot::Make(std::move(state)).value());
    EXPECT_EQ(Verdict(matcher_.Whole()), "OK");
    for (int region = 0; region < policy.regions_size(); ++region)
      EXPECT_EQ(Verdict(matcher_.Slice(region)), "OK") << region;
  }
}

TEST_F(Signing, NoPartOfAVersionOrASliceCanBeChanged) {
  const std::vector<std::function<void(wire::State&)>> edits = {
      [](wire::State& state) { state.set_version(8); },
      [](wire::State& state) { state.set_fleet(8); },
      [](wire::State& state) { state.mutable_policy()->set_deadline_ms(99); },
      [](wire::State& state) { state.mutable_policy()->add_drained("more-4"); },
      [](wire::State& state) { state.mutable_plan()->mutable_regions(0)->add_pools()->set_hosts(1); },
      [](wire::State& state) { state.mutable_plan()->mutable_regions(0)->set_class_prices(0, 3); }};
  for (const SnapshotPtr& genuine : {matcher_.Whole(), matcher_.Slice(0)}) {
    EXPECT_EQ(Verdict(Edited(genuine, [](wire::State& /*state*/) {})), "OK");
    for (const auto& edit : edits)
      EXPECT_THAT(Verdict(Edited(genuine, edit)), HasSubstr("not what was signed"));
    EXPECT_THAT(Verdict(genuine->With({})), HasSubstr("no signature"));
  }
  EXPECT_THAT(Verdict(Edited(matcher_.Whole(), [](wire::State& state) { state.add_caps()->set_since(9); })),
              HasSubstr("not what was signed"));
}

TEST_F(Signing, ASliceCannotBringACell) {
  const SnapshotPtr both = Edited(matcher_.Slice(0), [&](wire::State& state) {
    state.mutable_policy()->mutable_regions(0)->clear_hosts();
    *state.mutable_policy()->add_cells() = matcher_.Whole()->policy().cells(0);
  });
  EXPECT_THAT(Verdict(both), HasSubstr("not what was signed"));
}

TEST_F(Signing, AVersionThatANodeHasDoesNotVouchForAnotherOfItsNumber) {
  EXPECT_TRUE(matcher_.signatures.Check(*Carried(matcher_.state->With({}))).ok());
  EXPECT_FALSE(matcher_.Take(WithCells(4)->With(matcher_.Whole()->signature())).ok());
}

TEST_F(Signing, OnlyThisFleetsCoordinatorsCanSign) {
  ASSERT_TRUE(MakeCertificates(folder_ / "other").ok());
  const auto signed_by = [&](const TlsPtr& tls) {
    return Party(tls, wire::Hello::COORDINATOR).signatures.Signed(WithCells(2));
  };
  for (const char* name : {"router", "host", "client", "operator"})
    EXPECT_THAT(Verdict(signed_by(As(name))), HasSubstr("not a coordinator's"));
  EXPECT_THAT(Verdict(signed_by(Tls::Load(folder_ / "other", "coordinator").value())), HasSubstr("issuer"));

  wire::Signature borrowed = signed_by(As("router"))->signature();
  borrowed.set_signer(coordinator_.notary.Signer());
  EXPECT_THAT(Verdict(WithCells(2)->With(borrowed)), HasSubstr("not what was signed"));

  // A router makes itself an authority.
  const std::string router = matcher_.notary.Signer();
  Issue("coordinator", "router", 7);
  Append("coordinator.crt", "router.crt");
  const KeyPair forged = LoadKeyPair(folder_ / "coordinator");
  const TlsPtr thief = As("router");
  SSL_CTX_use_certificate(thief->context().get(), forged.certificate.get());
  SSL_CTX_use_PrivateKey(thief->context().get(), forged.key.get());
  wire::Signature chained = signed_by(thief)->signature();
  chained.mutable_signer()->append(router);
  EXPECT_THAT(Verdict(WithCells(2)->With(chained)), HasSubstr("bad certificate: invalid CA"));
}

TEST_F(Signing, AMalformedSignerIsRefused) {
  const wire::Signature genuine = matcher_.Whole()->signature();
  for (const std::string& signer :
       {std::string(), genuine.signer().substr(0, 100), genuine.signer() + "x", std::string(1 << 20, '0')}) {
    wire::Signature signature = genuine;
    signature.set_signer(signer);
    EXPECT_THAT(Verdict(matcher_.state->With(signature)), HasSubstr("bad certificate"));
  }
}

TEST_F(Signing, AnOperatorsOwnKeysAndIntermediatesWillDo) {
  Issue("ca", "", 90, true);
  Issue("issuer", "ca", 20, true);
  Issue("router", "ca", 20);
  for (const char* key : {"rsa:2048", "rsa-pss", "ed25519", "ec -pkeyopt ec_paramgen_curve:P-384"}) {
    OpenSsl(absl::StrCat("req -x509 -newkey ", key, " -nodes -keyout coordinator.key -out coordinator.crt",
                         " -subj /OU=coordinator/CN=own -CA issuer.crt -CAkey issuer.key"));
    Append("coordinator.crt", "issuer.crt");
    coordinator_.Reload();
    EXPECT_EQ(Verdict(coordinator_.Whole()), "OK") << key;
  }
}

TEST_F(Signing, TheSignerBringsIntermediatesThatOnlyItsOwnAuthoritiesName) {
  Issue("ca", "", 90, true);
  Issue("upper", "ca", 30, true);
  Issue("lower", "upper", 20, true);
  Issue("coordinator", "lower", 7);
  Issue("router", "ca", 20);
  Party gateway(As("router"), wire::Hello::GATEWAY);
  Append("ca.crt", "upper.crt");
  Append("ca.crt", "lower.crt");
  coordinator_.Reload();
  EXPECT_EQ(gateway.Take(coordinator_.Whole()), absl::OkStatus());
}

TEST_F(Signing, ASecondCopyOfAVersionKeepsItsOwnSignature) {
  StateFrames frames;
  frames.Remember(matcher_.state);
  RenewCoordinator();
  std::string frame;
  uint64_t cells = 0;
  StateFrames().Append(frame, coordinator_.Whole(), cells);
  EXPECT_EQ(frames.Read(kStateFrame, frame.substr(5), cells).value()->signature().signer(),
            coordinator_.notary.Signer());
}

TEST_F(Signing, ARouterLetsNoOfferWithUnknownCellsWait) {
  const wire::Signature genuine = matcher_.Whole()->signature();
  ASSERT_TRUE(Revoke(folder_, folder_ / "coordinator.crt").ok());
  matcher_.Reload();
  EXPECT_TRUE(matcher_.signatures.MayWait(*WithCells(5, 8)->With(genuine)));
  EXPECT_FALSE(matcher_.signatures.MayWait(*WithCells(4, 8)->With(genuine)));
}

TEST_F(Signing, AVersionOutlastsTheEndOfItsSignersCertificate) {
  const TlsPtr tls = As("coordinator");
  X509* certificate = SSL_CTX_get0_certificate(tls->context().get());
  X509_gmtime_adj(X509_getm_notAfter(certificate), -60);
  X509_sign(certificate, LoadKeyPair(folder_ / "ca").key.get(), EVP_sha256());
  ASSERT_EQ(matcher_.Take(Party(tls, wire::Hello::COORDINATOR).signatures.Signed(WithCells(2, 8))),
            absl::OkStatus());
  EXPECT_EQ(Verdict(matcher_.Slice()), "OK");
}

using KnownBugOfSigning = Signing;

TEST_F(KnownBugOfSigning, AKeyThatHasExpiredAndBeenRenewedSignsANewVersion) {
  const TlsPtr former = As("coordinator");
  X509* certificate = SSL_CTX_get0_certificate(former->context().get());
  X509_gmtime_adj(X509_getm_notAfter(certificate), -60);
  X509_sign(certificate, LoadKeyPair(folder_ / "ca").key.get(), EVP_sha256());
  RenewCoordinator();
  Release(WithCells(5, 8));
  const bool taken =
      matcher_.Take(Party(former, wire::Hello::COORDINATOR).signatures.Signed(WithCells(2, 9))).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(taken), "taken");
}

TEST_F(Signing, ARenewedSignatureReachesRoutersThroughEachOtherBeforeTheOldIsRevoked) {
  Party neighbour(As("router"), wire::Hello::MATCHER);
  ASSERT_EQ(neighbour.Take(matcher_.Whole()), absl::OkStatus());
  const SnapshotPtr slice = neighbour.state->SliceFor(0);
  const SnapshotPtr before = neighbour.signatures.Signed(slice);
  EXPECT_FALSE(matcher_.Hear(coordinator_));
  RenewCoordinator();
  EXPECT_TRUE(matcher_.Hear(coordinator_));
  EXPECT_FALSE(matcher_.Hear(neighbour));
  EXPECT_TRUE(neighbour.Hear(matcher_));
  EXPECT_FALSE(neighbour.Hear(matcher_) || matcher_.Hear(coordinator_));

  ASSERT_TRUE(Revoke(folder_, folder_ / "former.crt").ok());
  EXPECT_THAT(Verdict(before), HasSubstr("revoked"));
  EXPECT_EQ(Verdict(neighbour.signatures.Signed(slice)), "OK");
}

TEST_F(Signing, ARevokedSignerGivesWayEvenToAnEarlierOne) {
  Party earlier(As("coordinator"), wire::Hello::RELAY);
  earlier.state = coordinator_.state;
  RenewCoordinator();
  ASSERT_TRUE(matcher_.Hear(coordinator_));
  ASSERT_TRUE(Revoke(folder_, folder_ / "coordinator.crt").ok());
  matcher_.Reload();
  EXPECT_TRUE(matcher_.Hear(earlier));
  EXPECT_EQ(Verdict(matcher_.Slice()), "OK");
}

TEST_F(Signing, ASignatureForAnotherStateReplacesNone) {
  RenewCoordinator();
  coordinator_.state = WithCells(4);
  EXPECT_TRUE(matcher_.Hear(coordinator_));
  EXPECT_EQ(Verdict(matcher_.Slice()), "OK");
}

TEST_F(Signing, FalseCellsAreNotKeptForLaterVersions) {
  std::string frame;
  uint64_t cells = 0;
  StateFrames().Append(frame, WithCells(3), cells);
  StateFrames frames;
  ASSERT_TRUE(frames.Read(kStateFrame, frame.substr(5), cells).ok());
  EXPECT_EQ(frames.own_tables(), 0);
}

// Matchers and coordinators of different releases must agree on this.
TEST(SliceTree, HasTheRootThatReleasesAgreeOn) {
  EXPECT_EQ(absl::BytesToHexString(SliceTree(*WithCells(3)).root()),
            "805cffacc83d387655aade487bf77bb1555052ea83318469d292532a58b1bfa2");
}

}  // namespace
}  // namespace tariff
