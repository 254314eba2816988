#include "tariff/frame/public_api.h"

namespace tariff::frame {
namespace {

template <class T>
Packed<T> Pack(const google::protobuf::RepeatedField<T>& list) {
  return Packed<T>(std::span(list.data(), list.size()));
}

template <class T>
void Unpack(Packed<T> packed, google::protobuf::RepeatedField<T>& list) {
  if (packed.empty()) return;
  const int size = static_cast<int>(packed.size());
  list.Reserve(size);
  packed.CopyTo(list.AddNAlreadyReserved(size));
}

bool Read(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

bool HasRareFields(const v1::Answer& answer) {
  return !answer.first_host().empty() || answer.first_stages() != 0 || !answer.shadow_depth().empty() ||
         answer.has_explanation() || !answer.receipt().empty() || !answer.warning().empty() ||
         answer.has_measured() || answer.staged();
}

v1::Answer RareFieldsOf(const v1::Answer& answer) {
  v1::Answer rare;
  rare.set_first_host(answer.first_host());
  rare.set_first_stages(answer.first_stages());
  rare.set_shadow_depth(answer.shadow_depth());
  if (answer.has_explanation()) *rare.mutable_explanation() = answer.explanation();
  rare.set_receipt(answer.receipt());
  rare.set_warning(answer.warning());
  if (answer.has_measured()) *rare.mutable_measured() = answer.measured();
  rare.set_staged(answer.staged());
  return rare;
}

}  // namespace

Request ViewOf(const v1::RankRequest& request, std::string& scratch) {
  Request view{.request_id = request.request_id(),
               .user_id = request.user_id(),
               .affinity_key = request.affinity_key(),
               .value = request.value(),
               .answer_items = request.answer_items(),
               .explain = request.explain(),
               .receipt = request.receipt(),
               .product = request.product(),
               .surface = request.surface(),
               .traceparent = request.traceparent(),
               .features = Pack(request.features()),
               .payload = request.payload()};
  scratch.clear();
  if (request.has_estimate()) request.estimate().AppendToString(&scratch);
  const size_t estimate_bytes = scratch.size();
  if (request.has_candidates()) request.candidates().AppendToString(&scratch);
  if (request.has_estimate()) view.estimate = std::string_view(scratch).substr(0, estimate_bytes);
  if (request.has_candidates()) view.candidates = std::string_view(scratch).substr(estimate_bytes);
  return view;
}

Ranking ViewOf(const v1::Answer& answer, std::string& scratch) {
  scratch.clear();
  if (HasRareFields(answer)) RareFieldsOf(answer).AppendToString(&scratch);
  return {.version = Version{answer.version()},
          .price = {answer.price()},
          .quality = answer.has_quality() ? std::optional(answer.quality()) : std::nullopt,
          .depth = answer.depth(),
          .host = answer.host(),
          .items = Pack(answer.items()),
          .scores = Pack(answer.scores()),
          .tail = scratch,
          .payload = answer.payload()};
}

absl::Status Fill(const Request& view, v1::RankRequest& request) {
  request.Clear();
  request.set_request_id(view.request_id);
  request.set_user_id(view.user_id);
  request.set_affinity_key(view.affinity_key);
  request.set_value(view.value);
  request.set_answer_items(view.answer_items);
  request.set_explain(view.explain);
  request.set_receipt(view.receipt);
  // An empty text would still be allocated.
  if (!view.product.empty()) request.mutable_product()->assign(view.product);
  if (!view.surface.empty()) request.mutable_surface()->assign(view.surface);
  if (!view.traceparent.empty()) request.mutable_traceparent()->assign(view.traceparent);
  if (!view.payload.empty()) request.mutable_payload()->assign(view.payload);
  Unpack(view.features, *request.mutable_features());
  if (view.estimate && !Read(*view.estimate, *request.mutable_estimate()))
    return absl::InvalidArgumentError("the estimate cannot be parsed");
  if (view.candidates && !Read(*view.candidates, *request.mutable_candidates()))
    return absl::InvalidArgumentError("the candidates cannot be parsed");
  return absl::OkStatus();
}

absl::Status Fill(const Ranking& view, v1::Answer& answer) {
  answer.Clear();
  if (!view.tail.empty()) {
    if (!Read(view.tail, answer)) return absl::InvalidArgumentError("the answer's tail cannot be parsed");
    // A tail must not be able to add items.
    answer = RareFieldsOf(answer);
  }
  answer.set_version(Number(view.version));
  answer.set_price(view.price.amount);
  if (view.quality) answer.set_quality(*view.quality);
  answer.mutable_depth()->assign(view.depth);
  answer.mutable_host()->assign(view.host);
  Unpack(view.items, *answer.mutable_items());
  Unpack(view.scores, *answer.mutable_scores());
  if (!view.payload.empty()) answer.mutable_payload()->assign(view.payload);
  return absl::OkStatus();
}

}  // namespace tariff::frame
