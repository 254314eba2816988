#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/economy/units.h"
#include "tariff/net/endpoint.h"
#include "tariff/store/access.h"

namespace tariff::store {

// A method's path, with its types.
template <class Request, class Response>
struct Method {
  const char* path;
};

// gRPC calls to etcd and to guards, on libcurl, which unlike grpc++ can bind its source address. The calls to
// a server share one connection, so that repeating a slow one costs no handshake. It is dropped if it is
// silent for as long as a call allows. Of a name's addresses one is used, until a call fails there. All but
// Wake() is for one thread, and callbacks run inside Poll().
class Rpc {
 public:
  struct Call {
    // https://HOST:PORT, or unix:PATH for a private etcd, without TLS.
    std::string url;
    std::string path;
    std::string request;
    // The call fails after this long without a byte in either direction, once its host's name is looked up.
    Duration silence{};
    // etcd then fails the call if its member knows no leader.
    bool require_leader = false;
    // An error ends the call.
    std::function<absl::Status(const std::string&)> on_message;
    std::function<void(absl::Status)> on_end;
    // It would never end by itself, so it ends once its host's name has moved.
    bool endless = false;
  };
  template <class Response>
  using Done = std::function<void(absl::StatusOr<Response>)>;

  explicit Rpc(StoreAccess access);
  Rpc(const Rpc&) = delete;
  Rpc& operator=(const Rpc&) = delete;
  // Calls still in flight end without a callback.
  ~Rpc();

  void Start(Call call);
  // Waits for at most `limit`, and delivers what has arrived.
  void Poll(Duration limit);
  // Ends a Poll() early, from any thread.
  void Wake();

  template <class Request, class Response>
  void Start(const std::string& url, Method<Request, Response> method, const Request& request,
             Duration silence, std::type_identity_t<Done<Response>> done, bool require_leader = false) {
    auto response = std::make_shared<Response>();
    Start({url, method.path, request.SerializeAsString(), silence, require_leader,
           [response](const std::string& bytes) { return Parse(bytes, *response); },
           [response, done = std::move(done)](const absl::Status& status) {
             done(status.ok() ? absl::StatusOr<Response>(std::move(*response)) : status);
           }});
  }

  // These poll until the call has ended. They are not for use inside a callback.
  absl::Status Await(Call call);
  template <class Request, class Response>
  absl::StatusOr<Response> Await(const std::string& url, Method<Request, Response> method,
                                 const Request& request, Duration silence = std::chrono::seconds(3)) {
    std::optional<absl::StatusOr<Response>> result;
    Start(url, method, request, silence, [&](auto response) { result = std::move(response); });
    while (!result) Poll(silence);
    return *std::move(result);
  }

  static absl::Status Parse(const std::string& bytes, google::protobuf::MessageLite& message);

 private:
  struct Transfer;

  void Resolve(Transfer& transfer);
  void Begin(Transfer& transfer);
  void EndSilent();
  // After a failure. Returns whether the call has begun again, at another address.
  bool PassOver(Transfer& transfer);
  void Deliver();

  StoreAccess access_;
  void* multi_;
  std::list<Transfer> transfers_;
  // By URL and address.
  std::map<std::pair<std::string, std::optional<Endpoint>>, Time> heard_;
  // By URL, where its host is a name.
  std::map<std::string, Endpoint> in_use_;
};

// Whether a call failed because its machine is there, and nothing listens on the port.
bool WasRefused(const absl::Status& failure);

}  // namespace tariff::store
