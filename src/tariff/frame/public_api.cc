#include "tariff/frame/public_api.h"

namespace tariff::frame {
namespace {

template <class T>
void Unpack(Packed<T> packed, google::protobuf::RepeatedField<T>& list) {
  list.Clear();
  if (packed.empty()) return;
  const int size = static_cast<int>(packed.size());
  list.Reserve(size);
  packed.CopyTo(list.AddNAlreadyReserved(size));
}

// A smaller payload is copied sooner than an owner is allocated.
constexpr size_t kLargeBytes = 4 << 10;

void Take(std::string& payload, auto& view) {
  view.bulk = MakeBulk(std::move(payload));
  view.payload = *view.bulk;
}

bool Read(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

const std::string* UnparsedCandidates(const v1::RankRequest& request) {
  static const google::protobuf::Reflection* const reflection = v1::RankRequest::GetReflection();
  const google::protobuf::UnknownFieldSet& unknown = reflection->GetUnknownFields(request);
  const bool has = !unknown.empty() && unknown.field(0).number() == v1::RankRequest::kCandidatesFieldNumber &&
                   unknown.field(0).type() == google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED;
  return has ? &unknown.field(0).length_delimited() : nullptr;
}

bool HasRareFields(const v1::Answer& answer) {
  return !answer.first_host().empty() || answer.first_stages() != 0 || !answer.shadow_depth().empty() ||
         answer.has_explanation() || !answer.receipt().empty() || !answer.warning().empty() ||
         answer.has_measured() || answer.staged();
}

void CopyRareFields(const v1::Answer& answer, v1::Answer& rare) {
  rare.set_first_host(answer.first_host());
  rare.set_first_stages(answer.first_stages());
  rare.set_shadow_depth(answer.shadow_depth());
  if (answer.has_explanation()) *rare.mutable_explanation() = answer.explanation();
  rare.set_receipt(answer.receipt());
  rare.set_warning(answer.warning());
  if (answer.has_measured()) *rare.mutable_measured() = answer.measured();
  rare.set_staged(answer.staged());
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
               .features = Packed<double>::Of(request.features()),
               .payload = request.payload()};
  scratch.clear();
  if (request.has_estimate()) request.estimate().AppendToString(&scratch);
  const size_t estimate_bytes = scratch.size();
  if (request.has_candidates()) request.candidates().AppendToString(&scratch);
  if (request.has_estimate()) view.estimate = std::string_view(scratch).substr(0, estimate_bytes);
  if (request.has_candidates()) view.candidates = std::string_view(scratch).substr(estimate_bytes);
  if (const std::string* unparsed = UnparsedCandidates(request)) view.candidates = *unparsed;
  return view;
}

Answer ViewOf(const v1::Answer& answer) {
  Answer view{.version = Version{answer.version()},
              .price = {answer.price()},
              .quality = answer.has_quality() ? std::optional(answer.quality()) : std::nullopt,
              .depth = answer.depth(),
              .host = answer.host(),
              .items = Packed<uint64_t>::Of(answer.items()),
              .scores = Packed<float>::Of(answer.scores()),
              .payload = answer.payload()};
  if (HasRareFields(answer)) CopyRareFields(answer, view.tail.Edit());
  return view;
}

Call CallOf(const v1::RankRequest& request, std::string& scratch) {
  return {.attempt = {.id = request.tag(),
                      .key = request.copy_key(),
                      .sent_at = Time(Duration(request.sent_us())),
                      .time_left = Duration(request.time_left_us()),
                      .margin = Duration(request.margin_us()),
                      .grace = Duration(request.grace_us()),
                      .casualties = request.casualties(),
                      .retry = request.duplicate(),
                      .may_bounce = request.may_bounce()},
          .refused_before = request.refused_before(),
          .provisional = request.provisional(),
          .stamped = request.has_sent_us(),
          .timed = request.has_time_left_us(),
          .request = ViewOf(request, scratch)};
}

Response ResponseOf(const v1::RankResponse& response) {
  Response view{.tag = response.tag(),
                .request_id = response.request_id(),
                .received = response.received(),
                .product_deadline = Duration(response.product_deadline_us()),
                .provisional = response.provisional()};
  if (response.has_sent_us()) view.sent_at = Time(Duration(response.sent_us()));
  if (response.has_answer()) view.outcome.answer = ViewOf(response.answer());
  if (response.has_error()) view.outcome.error = response.error();
  if (response.has_refusal()) {
    view.outcome.refusal = {.reason = response.refusal().reason(),
                            .casualties = response.casualties(),
                            .gateway_cut_off = response.refusal().gateway_cut_off(),
                            .queues_full = response.refusal().queues_full(),
                            .region = response.refusal().region()};
  }
  return view;
}

Call TakeCall(v1::RankRequest& request, std::string& scratch) {
  Call call = CallOf(request, scratch);
  if (request.payload().size() >= kLargeBytes) Take(*request.mutable_payload(), call.request);
  return call;
}

Response TakeResponse(v1::RankResponse& response) {
  Response view = ResponseOf(response);
  if (response.answer().payload().size() >= kLargeBytes)
    Take(*response.mutable_answer()->mutable_payload(), *view.outcome.answer);
  return view;
}

void Refill(const Request& view, v1::RankRequest& request) {
  request.set_request_id(view.request_id);
  request.set_user_id(view.user_id);
  request.set_affinity_key(view.affinity_key);
  request.set_value(view.value);
  request.set_answer_items(view.answer_items);
  request.set_explain(view.explain);
  request.set_receipt(view.receipt);
  // An empty text would still be allocated, and most are the same as the last.
  if (view.product != request.product()) request.mutable_product()->assign(view.product);
  if (view.surface != request.surface()) request.mutable_surface()->assign(view.surface);
  if (view.traceparent != request.traceparent()) request.mutable_traceparent()->assign(view.traceparent);
  if (!view.payload.empty() || !request.payload().empty()) request.mutable_payload()->assign(view.payload);
  Unpack(view.features, *request.mutable_features());
}

absl::Status Fill(const Request& view, v1::RankRequest& request) {
  request.Clear();
  Refill(view, request);
  if (view.estimate && !Read(*view.estimate, *request.mutable_estimate()))
    return absl::InvalidArgumentError("the estimate cannot be parsed");
  if (view.candidates && !Read(*view.candidates, *request.mutable_candidates()))
    return absl::InvalidArgumentError("the candidates cannot be parsed");
  return absl::OkStatus();
}

void Fill(const Answer& view, v1::Answer& answer) {
  // The other fields are overwritten, and the texts are mostly those of the last answer.
  if (HasRareFields(answer)) answer.Clear();
  // Only those, since a tail must not be able to add items.
  if (view.tail) CopyRareFields(*view.tail, answer);
  answer.set_version(Number(view.version));
  answer.set_price(view.price.amount);
  view.quality ? answer.set_quality(*view.quality) : answer.clear_quality();
  if (view.depth != answer.depth()) answer.mutable_depth()->assign(view.depth);
  if (view.host != answer.host()) answer.mutable_host()->assign(view.host);
  Unpack(view.items, *answer.mutable_items());
  Unpack(view.scores, *answer.mutable_scores());
  if (!view.payload.empty() || !answer.payload().empty()) answer.mutable_payload()->assign(view.payload);
}

void Fill(const Refusal& view, v1::Refusal& refusal) {
  refusal.Clear();
  refusal.set_reason(view.reason);
  refusal.set_gateway_cut_off(view.gateway_cut_off);
  refusal.set_queues_full(view.queues_full);
  if (!view.region.empty()) refusal.mutable_region()->assign(view.region);
}

void Fill(const Response& view, v1::RankResponse& response) {
  const Outcome& outcome = view.outcome;
  response.set_tag(view.tag);
  response.set_request_id(view.request_id);
  view.sent_at ? response.set_sent_us(Stamp(*view.sent_at)) : response.clear_sent_us();
  response.set_received(view.received);
  response.set_product_deadline_us(view.product_deadline.count());
  response.set_provisional(view.provisional);
  response.set_casualties(outcome.refusal ? outcome.refusal->casualties : 0);
  if (outcome.answer) return Fill(*outcome.answer, *response.mutable_answer());
  if (outcome.refusal) return Fill(*outcome.refusal, *response.mutable_refusal());
  outcome.error ? response.set_error(std::string(*outcome.error)) : response.clear_outcome();
}

}  // namespace tariff::frame
