#include "tariff/mesh/signatures.h"

#include "absl/strings/str_cat.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

// The same keys sign in TLS, where no statement begins so.
std::string Statement(const std::string& whole, const std::string& slices) {
  return "Tariff version " + Digest({whole, slices});
}

std::string StatementOf(const Snapshot& state, const wire::Signature& signature) {
  return state.state().slice()
             ? Statement(signature.other_digest(), SliceTree::RootOf(state, signature.path()))
             : Statement(state.packing().digest(), signature.other_digest());
}

}  // namespace

absl::Status Signatures::Verify(const Snapshot& state, const wire::Signature& signature) const {
  if (signature.value().empty())
    return absl::UnauthenticatedError("it has no signature; the changelog gives the order of an upgrade");
  return notary_->Verify(signature.signer(), StatementOf(state, signature), signature.value());
}

absl::Status Signatures::Check(const Snapshot& offered) const {
  if (notary_ == nullptr || signs()) return absl::OkStatus();
  // Each version comes over many links.
  if (own_ && own_->version() == offered.version() &&
      (is_router() ? own_->packing().digest() == offered.packing().digest()
                   : own_->bytes() == offered.bytes()))
    return absl::OkStatus();
  const absl::Status status = Verify(offered, offered.signature());
  if (status.ok()) return absl::OkStatus();
  return absl::UnauthenticatedError(absl::StrCat("no coordinator vouches for its version ",
                                                 Number(offered.version()), ": ", status.message()));
}

void Signatures::Adopt(SnapshotPtr own) {
  if (signs()) return;
  own_ = std::move(own);
  tree_.reset();
  bare_ = nullptr;
}

SnapshotPtr Signatures::Signed(const SnapshotPtr& state) {
  if (signs()) return notary_ != nullptr ? Sign(state) : state;
  return state->state().slice() ? Prove(state) : own_;
}

SnapshotPtr Signatures::Sign(const SnapshotPtr& whole) {
  const std::string& signer = notary_->Signer();
  if (whole == bare_ && signed_->signature().signer() == signer) return signed_;
  wire::Signature signature;
  signature.set_signer(signer);
  signature.set_other_digest(SliceTree(*whole).root());
  signature.set_value(notary_->Sign(StatementOf(*whole, signature)));
  bare_ = whole;
  return signed_ = whole->With(std::move(signature));
}

SnapshotPtr Signatures::Prove(const SnapshotPtr& slice) {
  if (slice == bare_) return signed_;
  if (!tree_) tree_.emplace(*own_);
  wire::Signature signature = own_->signature();
  signature.set_other_digest(own_->packing().digest());
  *signature.mutable_path() = tree_->PathFrom(own_->FindCell(slice->policy().cells(0).name()).value_or(0));
  bare_ = slice;
  return signed_ = slice->With(std::move(signature));
}

void Signatures::FillBeat(const wire::Beat& peers, const SnapshotPtr& state, wire::Beat& beat) {
  if (notary_ == nullptr || !state) return;
  if (is_router()) beat.set_signer_issued(Issued(own_->signature()));
  if (!peers.has_signer_issued() || Version{peers.version()} != state->version()) return;
  const SnapshotPtr passed = Signed(state);
  if (Issued(passed->signature()) > peers.signer_issued()) *beat.mutable_signature() = passed->signature();
}

void Signatures::OnBeat(const wire::Beat& beat) {
  if (!beat.has_signature() || notary_ == nullptr || !is_router() || !own_ ||
      Issued(beat.signature()) <= Issued(own_->signature()) || !Verify(*own_, beat.signature()).ok())
    return;
  own_ = own_->With(beat.signature());
  bare_ = nullptr;
}

}  // namespace tariff
