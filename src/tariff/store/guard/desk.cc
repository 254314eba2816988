#include "tariff/store/guard/desk.h"
#include "tariff/store/checksum.h"

#include <grpcpp/grpcpp.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "absl/time/clock.h"
#include "tariff/net/loop.h"
#include "tariff/store/guard/disk_watch.h"
#include "tariff/wire/guard.grpc.pb.h"

namespace tariff::store {
namespace {

// For reports, beside one for each member that may be fetching a seed.
constexpr int kSpareThreads = 3;
constexpr int kCertificateCheckSeconds = 1;

// gRPC aborts if it is refused a thread as it starts, so this throws first. Release 1.51 takes one for each
// core, up to 32, and six for timers, executors and certificates.
void CheckRoomForThreads(int servers) {
  std::vector<std::jthread> threads(servers + std::clamp<int64_t>(sysconf(_SC_NPROCESSORS_CONF), 2, 32) + 6);
  for (std::jthread& thread : threads) {
    thread = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    });
  }
}

// They follow their files, as etcd's do.
std::shared_ptr<grpc::ServerCredentials> Credentials(const GuardOptions& member) {
  namespace tls = grpc::experimental;
  // Debian's gRPC has no setting for the least version. TLS 1.3 ignores this list, and an older version
  // cannot use it with certificates.
  setenv("GRPC_SSL_CIPHER_SUITES", "PSK", 1);
  tls::TlsServerCredentialsOptions options(std::make_shared<tls::FileWatcherCertificateProvider>(
      member.key_file, member.certificate_file, member.authority_file, kCertificateCheckSeconds));
  options.watch_identity_key_cert_pairs();
  options.watch_root_certs();
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return tls::TlsServerCredentials(options);
}

class GrpcDesk final : public Desk, public wire::Guard::Service {
 public:
  ~GrpcDesk() override {
    if (server_) server_->Shutdown(std::chrono::system_clock::now());
  }

  absl::Status Listen(const GuardOptions& options) {
    client_ = Tls::Load(options.access.certs, "store-client", "store-ca").value_or(nullptr);
    // By default gRPC starts and ends threads as calls come, and refuses a call for which it gets none.
    const int threads = static_cast<int>(options.access.members.size()) + kSpareThreads;
    CheckRoomForThreads(threads);
    const auto credentials = Credentials(options);
    const std::string address = AddressOf(BoundAddress(options), Port::kGuard);
    server_ = grpc::ServerBuilder()
                  .AddListeningPort(address, credentials)
                  .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
                  .SetMaxReceiveMessageSize(kMaxDatabaseBytes)
                  .SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(threads))
                  .SetSyncServerOption(grpc::ServerBuilder::MIN_POLLERS, threads)
                  .SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, threads)
                  .RegisterService(this)
                  .BuildAndStart();
    return server_ ? absl::OkStatus() : absl::UnavailableError("cannot listen on " + address);
  }

  void Publish(const wire::GuardReport& report, std::shared_ptr<const std::string> seed) override {
    const std::lock_guard lock(mutex_);
    report_ = report;
    seed_ = std::move(seed);
  }

  std::optional<wire::GuardOrder> TakeOrder() override {
    const std::lock_guard lock(mutex_);
    if (order_ && order_->has_restore()) report_.set_has_backup(true);
    return std::exchange(order_, std::nullopt);
  }

  grpc::Status Report(grpc::ServerContext*, const wire::GuardQuestion*, wire::GuardReport* report) override {
    if (client_) client_->RefreshAside(Now());
    const std::lock_guard lock(mutex_);
    // Such a member can neither vote nor compare logs, so others must count it as silent.
    disk_.Tick(Now());
    if (disk_.Hangs(Now())) return {grpc::UNAVAILABLE, "its disk hangs"};
    *report = report_;
    report->set_unix_ms(absl::ToUnixMillis(absl::Now()));
    if (client_) report->set_client_expires_at(client_->expires_at());
    return grpc::Status::OK;
  }

  grpc::Status Seed(grpc::ServerContext*, const wire::Founding* founding,
                    wire::StoreDatabase* seed) override {
    const std::lock_guard lock(mutex_);
    if (!seed_ || founding->id() != report_.founding().id()) return {grpc::NOT_FOUND, "the offer has ended"};
    seed->set_snapshot(*seed_);
    return grpc::Status::OK;
  }

  grpc::Status Order(grpc::ServerContext*, const wire::GuardOrder* order,
                     wire::GuardReport* report) override {
    const std::lock_guard lock(mutex_);
    if (order->has_restore()) {
      const uint32_t sum = Checksum(order->restore().snapshot());
      const bool has_another =
          (report_.has_backup() || (order_ && order_->has_restore())) && sum != backup_sum_;
      if (has_another || report_.phase() != wire::GuardReport::WAITING || report_.has_position())
        return {grpc::FAILED_PRECONDITION, "another restore has come first, or the member holds data"};
      backup_sum_ = sum;
    }
    if (order->recover().has_keeps() && (order_ || report_.accepts_loss()))
      return {grpc::FAILED_PRECONDITION, "another order has come first"};
    order_ = *order;
    *report = report_;
    return grpc::Status::OK;
  }

 private:
  // store-client.crt, whose end nothing else on a member watches. Null if it is unusable.
  TlsPtr client_;
  std::mutex mutex_;
  DiskWatch disk_;
  wire::GuardReport report_;
  std::shared_ptr<const std::string> seed_;
  std::optional<wire::GuardOrder> order_;
  // Of the last backup that it was ordered to restore.
  uint32_t backup_sum_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Desk>> Desk::Open(const GuardOptions& options) {
  auto desk = std::make_unique<GrpcDesk>();
  if (absl::Status listening = desk->Listen(options); !listening.ok()) return listening;
  return desk;
}

std::vector<absl::StatusOr<Report>> Survey(Rpc& rpc, const std::vector<std::string>& members) {
  constexpr Duration kSilence = std::chrono::seconds(2);
  std::vector<absl::StatusOr<Report>> reports(members.size());
  size_t pending = members.size();
  for (size_t i = 0; i < members.size(); ++i) {
    rpc.Start(UrlOf(members[i], Port::kGuard), kReport, {}, kSilence, [&, i](absl::StatusOr<Report> report) {
      reports[i] = std::move(report);
      --pending;
    });
  }
  while (pending > 0) rpc.Poll(kSilence);
  return reports;
}

}  // namespace tariff::store
