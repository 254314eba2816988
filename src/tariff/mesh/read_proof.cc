#include "tariff/mesh/read_proof.h"

#include "absl/strings/str_cat.h"
#include "tariff/policy/digest.h"
#include "tariff/policy/merkle_tree.h"

namespace tariff {
namespace {

// The same keys sign versions and in TLS, where no statement begins so.
std::string Statement(const std::string& nonce, const wire::ReadReply& reply) {
  const wire::ReadProof& proof = reply.proof();
  return "Tariff read " + Digest({MerkleTree::RootOf(nonce, proof.signature().path()),
                                  absl::StrCat(proof.fleet()), absl::StrCat(proof.version()), "whole"});
}

}  // namespace

wire::ReadReply AnswerRead(Notary* notary, const wire::ReadRequest& request, const Snapshot& found) {
  wire::ReadReply reply;
  reply.set_id(request.id());
  reply.set_version(Number(found.version()));
  wire::ReadProof& proof = *reply.mutable_proof();
  proof.set_fleet(found.state().fleet());
  proof.set_version(reply.version());
  if (notary == nullptr) return reply;
  proof.mutable_signature()->set_signer(notary->Signer());
  proof.mutable_signature()->set_value(notary->Sign(Statement(request.nonce(), reply)));
  return reply;
}

bool IsProven(Notary* notary, const std::string& nonce, const wire::ReadReply& reply) {
  const wire::Signature& signature = reply.proof().signature();
  return notary == nullptr ||
         notary->Verify(signature.signer(), Statement(nonce, reply), signature.value()).ok();
}

}  // namespace tariff
