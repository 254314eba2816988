#include "tariff/store/rpc.h"

#include <arpa/inet.h>
#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/strip.h"
#include "tariff/net/address.h"
#include "tariff/net/loop.h"
#include "tariff/net/names.h"
#include "tariff/store/names.h"

namespace tariff::store {
namespace {

constexpr char kRefused[] = "refused";

// Before each message: a compression flag, and a big-endian length.
constexpr size_t kPrefix = 5;
constexpr size_t kMaxUndelivered = size_t{1} << 30;
// libcurl 7.88 can hold HTTP/2 data in its own buffer while it waits on the socket. So a call is looked at
// again soon after its last bytes, and less often as it stays quiet.
constexpr Duration kSoonestLook = std::chrono::milliseconds(1);
constexpr Duration kLatestLook = std::chrono::milliseconds(100);
constexpr int kLookBackoff = 10;
constexpr long kIdleConnections = 32;

std::string Framed(const std::string& message) {
  std::string frame(kPrefix, '\0');
  const uint32_t length = htonl(message.size());
  std::memcpy(&frame[1], &length, sizeof length);
  return frame + message;
}

std::optional<std::string> TakeMessage(std::string& input) {
  if (input.size() < kPrefix) return std::nullopt;
  uint32_t length = 0;
  std::memcpy(&length, &input[1], sizeof length);
  length = ntohl(length);
  if (input.size() - kPrefix < length) return std::nullopt;
  std::string message = input.substr(kPrefix, length);
  input.erase(0, kPrefix + length);
  return message;
}

std::string Unescaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> plain(
      curl_easy_unescape(nullptr, text.c_str(), 0, nullptr), &curl_free);
  return plain ? plain.get() : text;
}

// Nothing unless the host is a name.
std::optional<HostPort> Named(absl::string_view url) {
  if (!absl::ConsumePrefix(&url, "https://")) return std::nullopt;
  const absl::StatusOr<HostPort> address = ParseAddress(std::string(url));
  return address.ok() && !IsIpAddress(address->host) ? std::optional(*address) : std::nullopt;
}

CURLM* MakeMulti() {
  curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* multi = curl_multi_init();
  curl_multi_setopt(multi, CURLMOPT_PIPELINING, CURLPIPE_MULTIPLEX);
  // The second is for when a server is closing the first. Calls beyond their room wait in libcurl.
  curl_multi_setopt(multi, CURLMOPT_MAX_HOST_CONNECTIONS, 2L);
  curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS, kIdleConnections);
  return multi;
}

}  // namespace

struct Rpc::Transfer {
  Call call;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy{curl_easy_init(), &curl_easy_cleanup};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{nullptr, &curl_slist_free_all};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> connect_to{nullptr, &curl_slist_free_all};
  // Only if its host is a name: that name, where the call goes, and how many addresses it has tried.
  std::string name;
  std::optional<Endpoint> address;
  size_t tries = 0;
  bool begun = false;
  std::array<char, CURL_ERROR_SIZE> error{};
  std::string input;
  Time active = Now();
  // When its server last sent anything, on any call.
  Time* heard = nullptr;
  curl_off_t bytes_moved = 0;
  std::optional<int> grpc_status;
  std::string grpc_message;
  std::optional<absl::Status> end;

  void AddHeader(const char* line) { headers.reset(curl_slist_append(headers.release(), line)); }

  static size_t OnBody(char* data, size_t /*one*/, size_t size, Transfer* self) {
    if (self->input.size() > kMaxUndelivered) return 0;
    *self->heard = Now();
    self->input.append(data, size);
    return size;
  }

  // Trailers come here too.
  static size_t OnHeader(char* data, size_t /*one*/, size_t size, Transfer* self) {
    *self->heard = Now();
    absl::string_view line = absl::StripAsciiWhitespace({data, size});
    int code = 0;
    if (absl::ConsumePrefix(&line, "grpc-message: "))
      self->grpc_message = Unescaped(std::string(line));
    else if (absl::ConsumePrefix(&line, "grpc-status: ") && absl::SimpleAtoi(line, &code))
      self->grpc_status = code;
    return size;
  }

  absl::Status Outcome(CURLcode result) const {
    if (grpc_status) return {static_cast<absl::StatusCode>(*grpc_status), grpc_message};
    if (result == CURLE_OK) return absl::UnavailableError(call.url + " did not answer in gRPC");
    absl::Status failure = absl::UnavailableError(
        absl::StrCat(call.url, ": ", error[0] != 0 ? error.data() : curl_easy_strerror(result)));
    long cause = 0;
    curl_easy_getinfo(easy.get(), CURLINFO_OS_ERRNO, &cause);
    if (cause == ECONNREFUSED) failure.SetPayload(kRefused, {});
    return failure;
  }

  bool WasSent() const {
    long bytes = 0;
    curl_easy_getinfo(easy.get(), CURLINFO_REQUEST_SIZE, &bytes);
    return bytes > 0;
  }

  void EndIfMoved() {
    if (call.endless && address && !end && HasMoved(*LastAddresses(name), *address))
      end = absl::UnavailableError(name + " no longer stands for " + address->address().to_string());
  }

  bool IsSilent(Time now) {
    curl_off_t up = 0;
    curl_off_t down = 0;
    curl_easy_getinfo(easy.get(), CURLINFO_SIZE_UPLOAD_T, &up);
    curl_easy_getinfo(easy.get(), CURLINFO_SIZE_DOWNLOAD_T, &down);
    if (std::exchange(bytes_moved, up + down) != up + down) active = now;
    return begun && !end && now - active > call.silence;
  }
};

Rpc::Rpc(StoreAccess access) : access_(std::move(access)), multi_(MakeMulti()) {
  // Side by side, though the members may be called in turn.
  for (const std::string& member : access_.members) {
    if (const std::optional<HostPort> named = Named(UrlOf(member, Port::kClient))) LastAddresses(named->host);
  }
}

Rpc::~Rpc() {
  for (Transfer& transfer : transfers_) curl_multi_remove_handle(multi_, transfer.easy.get());
  transfers_.clear();
  curl_multi_cleanup(multi_);
}

void Rpc::Start(Call call) {
  Transfer& transfer = transfers_.emplace_back();
  transfer.call = std::move(call);
  transfer.call.request = Framed(transfer.call.request);
  transfer.AddHeader("content-type: application/grpc");
  transfer.AddHeader("te: trailers");
  if (transfer.call.require_leader) transfer.AddHeader("hasleader: true");
  Resolve(transfer);
}

// libcurl would wait for its own look-up as it ends a call, and with it every other call.
void Rpc::Resolve(Transfer& transfer) {
  const std::optional<HostPort> named = Named(transfer.call.url);
  if (!named) return Begin(transfer);
  const std::optional<Endpoints> addresses = LastAddresses(named->host);
  if (!addresses) return;
  if (!addresses->ok()) {
    transfer.end = addresses->status();
    return;
  }
  Endpoint& address = in_use_[transfer.call.url];
  if (HasMoved(*addresses, address)) address = (*addresses)->front();
  transfer.name = named->host;
  transfer.address = address;
  // Unlike CURLOPT_RESOLVE, this keeps a call off the connections to the name's other addresses.
  const std::string target = FormatAddress({address.address().to_string(), named->port});
  transfer.connect_to.reset(curl_slist_append(nullptr, ("::" + target).c_str()));
  Begin(transfer);
}

void Rpc::Begin(Transfer& transfer) {
  transfer.begun = true;
  transfer.heard = &heard_.try_emplace({transfer.call.url, transfer.address}, kLongAgo).first->second;
  transfer.active = Now();
  const Call& call = transfer.call;
  const auto set = [&](CURLoption option, auto value) {
    curl_easy_setopt(transfer.easy.get(), option, value);
  };
  if (absl::string_view socket = call.url; absl::ConsumePrefix(&socket, "unix:")) {
    set(CURLOPT_UNIX_SOCKET_PATH, std::string(socket).c_str());
    set(CURLOPT_URL, ("http://localhost" + call.path).c_str());
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_2_PRIOR_KNOWLEDGE});
    set(CURLOPT_FORBID_REUSE, 1L);
  } else {
    set(CURLOPT_URL, (call.url + call.path).c_str());
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_2TLS});
    set(CURLOPT_PIPEWAIT, 1L);
    set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_3});
    set(CURLOPT_CAINFO, (access_.certs / "store-ca.crt").c_str());
    // It may be replaced.
    set(CURLOPT_CA_CACHE_TIMEOUT, 0L);
    set(CURLOPT_CONNECT_TO, transfer.connect_to.get());
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    set(CURLOPT_SSLCERT, (access_.certs / "store-client.crt").c_str());
    set(CURLOPT_SSLKEY, (access_.certs / "store-client.key").c_str());
    if (!access_.bind.empty()) set(CURLOPT_INTERFACE, ("host!" + access_.bind).c_str());
  }
  set(CURLOPT_PROXY, "");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_HTTPHEADER, transfer.headers.get());
  set(CURLOPT_POSTFIELDS, call.request.data());
  set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call.request.size()));
  set(CURLOPT_WRITEFUNCTION, &Transfer::OnBody);
  set(CURLOPT_WRITEDATA, &transfer);
  set(CURLOPT_HEADERFUNCTION, &Transfer::OnHeader);
  set(CURLOPT_HEADERDATA, &transfer);
  set(CURLOPT_ERRORBUFFER, transfer.error.data());
  set(CURLOPT_PRIVATE, &transfer);
  curl_multi_add_handle(multi_, transfer.easy.get());
}

void Rpc::Poll(Duration limit) {
  const Time now = Now();
  for (Transfer& transfer : transfers_) {
    if (!transfer.begun && !transfer.end) Resolve(transfer);
    transfer.EndIfMoved();
    if (transfer.end) limit = {};
    if (transfer.begun) limit = std::min(limit, transfer.active + transfer.call.silence - now);
    // Nothing is due on a watch that has had a whole message.
    const bool rests = transfer.call.endless && transfer.bytes_moved > 0 && transfer.input.empty();
    limit = std::min(
        limit,
        rests ? kLatestLook : std::clamp(kLookBackoff * (now - transfer.active), kSoonestLook, kLatestLook));
  }
  const auto wait_ms = std::chrono::ceil<std::chrono::milliseconds>(std::max(limit, Duration(0))).count();
  curl_multi_poll(multi_, nullptr, 0, static_cast<int>(wait_ms), nullptr);
  int count = 0;
  curl_multi_perform(multi_, &count);
  while (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
    Transfer* transfer = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
    transfer->end = transfer->Outcome(message->data.result);
  }
  EndSilent();
  Deliver();
}

// A connection closes only with its last call, so one that seems dead must lose them all.
void Rpc::EndSilent() {
  const Time now = Now();
  for (Transfer& silent : transfers_) {
    if (!silent.IsSilent(now)) continue;
    const bool dead = now - *silent.heard > silent.call.silence;
    for (Transfer& transfer : transfers_) {
      if (transfer.end || (dead ? transfer.heard != silent.heard : &transfer != &silent)) continue;
      transfer.end = absl::DeadlineExceededError(transfer.call.url + " is silent");
    }
  }
}

bool Rpc::PassOver(Transfer& transfer) {
  if (!transfer.address || (!absl::IsUnavailable(*transfer.end) && !absl::IsDeadlineExceeded(*transfer.end)))
    return false;
  // A name that has had addresses keeps some.
  std::vector<Endpoint> addresses = **LastAddresses(transfer.name);
  StartAfter(*transfer.address, addresses);
  if (Endpoint& in_use = in_use_[transfer.call.url]; in_use == *transfer.address) in_use = addresses.front();
  if (transfer.WasSent() || ++transfer.tries >= addresses.size()) return false;
  transfer.end.reset();
  curl_easy_reset(transfer.easy.get());
  Resolve(transfer);
  return true;
}

void Rpc::Deliver() {
  for (auto it = transfers_.begin(); it != transfers_.end();) {
    Transfer& transfer = *it;
    while (const std::optional<std::string> message = TakeMessage(transfer.input)) {
      const absl::Status status = transfer.call.on_message(*message);
      if (status.ok()) continue;
      transfer.end = status;
      break;
    }
    if (!transfer.end) {
      ++it;
      continue;
    }
    // libcurl would otherwise keep an HTTP/2 connection whose call was abandoned.
    curl_easy_setopt(transfer.easy.get(), CURLOPT_FORBID_REUSE, 1L);
    curl_multi_remove_handle(multi_, transfer.easy.get());
    if (PassOver(transfer)) continue;
    transfer.call.on_end(*transfer.end);
    it = transfers_.erase(it);
  }
}

void Rpc::Wake() { curl_multi_wakeup(multi_); }

absl::Status Rpc::Await(Call call) {
  std::optional<absl::Status> result;
  const Duration silence = call.silence;
  call.on_end = [&](const absl::Status& status) { result = status; };
  Start(std::move(call));
  while (!result) Poll(silence);
  return *result;
}

bool WasRefused(const absl::Status& failure) { return failure.GetPayload(kRefused).has_value(); }

absl::Status Rpc::Parse(const std::string& bytes, google::protobuf::MessageLite& message) {
  if (message.ParseFromString(bytes)) return absl::OkStatus();
  return absl::DataLossError("a reply is not a valid " + message.GetTypeName());
}

}  // namespace tariff::store
