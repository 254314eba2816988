// What one hop must cost a payload: a read from a socket, opening and sealing its TLS records, and a write.
// Everything is warm in one core's cache, and no process is woken, so a router cannot do better.

#include <openssl/evp.h>

#include <array>
#include <ctime>
#include <iostream>

#include "absl/strings/str_format.h"
#include "tariff/net/endpoint.h"

namespace tariff {
namespace {

template <typename Step>
double MicrosecondsOf(Step step) {
  constexpr int kTimes = 5000;
  const std::clock_t start = std::clock();
  for (int time = 0; time < kTimes; ++time) step();
  return static_cast<double>(std::clock() - start) / kTimes;
}

double Cipher(std::string payload) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  const std::array<unsigned char, 16> key{};
  EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_gcm(), nullptr, key.data(), key.data());
  auto* bytes = reinterpret_cast<unsigned char*>(payload.data());
  int size = static_cast<int>(payload.size());
  return 2 * MicrosecondsOf([&] { EVP_EncryptUpdate(cipher.get(), bytes, &size, bytes, size); });
}

double Sockets(std::string payload) {
  const Descriptor port(socket(AF_INET, SOCK_STREAM, 0)), sender(socket(AF_INET, SOCK_STREAM, 0));
  Endpoint at(asio::ip::address_v4::loopback(), 0);
  auto size = static_cast<socklen_t>(at.size());
  if (bind(port.get(), at.data(), size) != 0 || listen(port.get(), 1) != 0 ||
      getsockname(port.get(), at.data(), &size) != 0 || connect(sender.get(), at.data(), size) != 0) {
    throw std::runtime_error(LastError());
  }
  const Descriptor receiver(accept(port.get(), nullptr, nullptr));
  SetSocketOption(sender.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return MicrosecondsOf([&] {
    for (size_t done = 0; done < payload.size();) {
      const ssize_t sent =
          std::max<ssize_t>(send(sender.get(), &payload[done], payload.size() - done, MSG_DONTWAIT), 0);
      done += recv(receiver.get(), &payload[done], sent, MSG_WAITALL);
    }
  });
}

}  // namespace
}  // namespace tariff

int main() {
  std::cout << "payload   AES-128-GCM, both ways   a write and a read   µs for one hop\n";
  for (const size_t kilobytes : {2, 32, 256}) {
    const std::string payload(kilobytes << 10, 'x');
    const double cipher = tariff::Cipher(payload);
    const double sockets = tariff::Sockets(payload);
    std::cout << absl::StrFormat("%3d KiB %24.1f %20.1f %16.1f\n", kilobytes, cipher, sockets,
                                 cipher + sockets);
  }
}
