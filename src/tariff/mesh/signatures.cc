#include "tariff/mesh/signatures.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

constexpr size_t kMostKept = 32;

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

bool Signatures::Crossed::Add(Version version, const wire::Signature& signature) {
  if (version < version_) return false;
  if (std::exchange(version_, version) != version) signers_.clear();
  const size_t signer = std::hash<std::string>()(signature.signer());
  if (std::ranges::count(signers_, signer) > 0) return false;
  if (signers_.size() > 2 * kMostKept) signers_.clear();
  signers_.push_back(signer);
  return true;
}

absl::Status Signatures::Verify(const Snapshot& state, const wire::Signature& signature) const {
  if (notary_ == nullptr || signature.value().empty())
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

bool Signatures::MayWait(const Snapshot& offered) const {
  if (offered.signature().value().empty() || Issued(offered.signature()) > 0) return false;
  // A link that stays open keeps the tables for later versions, so they must be known to be true.
  return !is_router() || (own_ && own_->packing().tables() == offered.packing().tables());
}

void Signatures::Adopt(SnapshotPtr own) {
  if (signs()) return;
  own_ = std::move(own);
  if (is_router()) kept_ = {own_->signature()};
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
  *signature.mutable_path() = tree_->PathFrom(static_cast<int>(slice->state().slice_region()));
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

std::optional<wire::Signature> Signatures::Another(const SnapshotPtr& state, Crossed& crossed) {
  if (notary_ == nullptr) return std::nullopt;
  const SnapshotPtr passed = Signed(state);
  if (crossed.Add(state->version(), passed->signature())) return passed->signature();
  for (const wire::Signature& kept : kept_) {
    if (!crossed.Add(state->version(), kept)) continue;
    wire::Signature signature = passed->signature();
    signature.set_signer(kept.signer());
    signature.set_value(kept.value());
    return signature;
  }
  return std::nullopt;
}

bool Signatures::Keep(const wire::Signature& signature) {
  if (notary_ == nullptr || kept_.empty()) return false;
  const auto issued = [&](const wire::Signature& kept) { return Issued(kept); };
  const auto same = [&](const wire::Signature& kept) { return kept.signer() == signature.signer(); };
  const bool further =
      !signature.value().empty() && std::ranges::none_of(kept_, same) && Verify(*own_, signature).ok();
  if (further) {
    if (kept_.size() == kMostKept) kept_.erase(std::ranges::min_element(kept_, {}, issued));
    kept_.push_back(signature);
  }
  // A revocation may have changed which is the best.
  const wire::Signature& best = *std::ranges::max_element(kept_, {}, issued);
  if (best.signer() != own_->signature().signer()) {
    own_ = own_->With(best);
    bare_ = nullptr;
  }
  return further;
}

}  // namespace tariff
