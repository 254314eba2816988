#include "tariff/store/backup_challenge.h"

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tariff/store/schema.h"
#include "tariff/store/seal.h"

namespace tariff::store {
namespace {

constexpr uint64_t kAnswerKeys = 16;

std::string AnswerKey(uint64_t nonce) { return absl::StrCat("tariff/1/answer/", nonce % kAnswerKeys); }

}  // namespace

etcd::TxnRequest WriteChallenge(uint64_t nonce) { return WriteValue(kChallengeKey, Digits(nonce)); }

std::optional<uint64_t> NonceIn(const std::string& value) { return NumberIn(value, ""); }

// The value is the nonce's digits, the fleet's, and then the tip.
etcd::TxnRequest WriteCountersignature(uint64_t nonce, const Countersignature& answer) {
  return WriteValue(AnswerKey(nonce),
                    Digits(nonce) + Digits(answer.fleet) + answer.newest.SerializeAsString());
}

etcd::RangeRequest ReadCountersignature(uint64_t nonce) {
  etcd::RangeRequest request;
  request.set_key(AnswerKey(nonce));
  return request;
}

std::optional<Countersignature> CountersignatureIn(const etcd::RangeResponse& response, uint64_t nonce) {
  const std::string asked = Digits(nonce);
  if (response.kvs().empty()) return std::nullopt;
  const std::string& value = response.kvs(0).value();
  Countersignature answer;
  if (value.size() < 2 * asked.size() || !value.starts_with(asked) ||
      !absl::SimpleAtoi(value.substr(asked.size(), asked.size()), &answer.fleet) ||
      !answer.newest.ParseFromString(value.substr(2 * asked.size())))
    return std::nullopt;
  return answer;
}

}  // namespace tariff::store
