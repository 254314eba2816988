// A matcher's socket traffic alone, in several designs: 5,000 writes a second to 100 processes, each of which
// replies twice, in turns of 2 ms. Prints the CPU time for a request. With `napping`, the processes look for
// input every 5 ms and are never woken by it.
//   g++ -std=c++20 -O2 sockets.cc -luring -o sockets
//   ./sockets epoll|uring|multishot|unix|udp [napping]

#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <ctime>
#include <functional>
#include <random>
#include <string>
#include <vector>

constexpr int kHosts = 100;
constexpr int kRequests = 15'000;
constexpr int kBytes = 150;
constexpr int kBuffers = 256;
std::array<std::array<char, 2048>, kBuffers + 1> buffers;
char* const kRequest = buffers[kBuffers].data();

void StartHost(int link, bool napping) {
  if (fork() != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (;;) {
    if (recv(link, kRequest, kBytes, napping ? MSG_DONTWAIT : 0) < 0) {
      usleep(5000);
      continue;
    }
    for (const int work_us : {3000, 8000}) {
      usleep(work_us);
      send(link, kRequest, kBytes, 0);
    }
  }
}

int Open(int type, sockaddr_in& address) {
  const int made = socket(AF_INET, type, 0);
  const int on = 1;
  setsockopt(made, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t size = sizeof address;
  bind(made, reinterpret_cast<sockaddr*>(&address), size);
  getsockname(made, reinterpret_cast<sockaddr*>(&address), &size);
  return made;
}

struct Hosts {
  Hosts(const std::string& design, bool napping) {
    const int type = design == "udp" ? SOCK_DGRAM : SOCK_STREAM;
    sockaddr_in address{};
    own = Open(type, address);
    const int room = 4 << 20;
    if (design == "udp") setsockopt(own, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
    listen(own, kHosts);
    for (int host = 0; host < kHosts; ++host) {
      std::array<int, 2> ends{};
      if (design == "unix") {
        socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
      } else {
        ends[1] = Open(type, addresses[host]);
        connect(ends[1], reinterpret_cast<sockaddr*>(&address), sizeof address);
        ends[0] = accept(own, nullptr, nullptr);
      }
      links[host] = ends[0];
      StartHost(ends[1], napping);
    }
  }
  int own;
  std::array<int, kHosts> links{};
  std::array<sockaddr_in, kHosts> addresses{};
};

// Writes to these hosts, and returns the bytes that it read.
using Turn = std::function<int(const std::vector<int>&)>;

Turn Epoll(Hosts& hosts) {
  const int epoll = epoll_create1(0);
  for (const int link : hosts.links) {
    epoll_event event{EPOLLIN, {.fd = link}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, link, &event);
  }
  return [&hosts, epoll](const std::vector<int>& chosen) {
    int bytes = 0;
    std::array<epoll_event, kHosts> events{};
    for (int ready = epoll_wait(epoll, events.data(), kHosts, 0); ready-- > 0;)
      bytes += recv(events[ready].data.fd, buffers[0].data(), buffers[0].size(), 0);
    for (const int host : chosen) send(hosts.links[host], kRequest, kBytes, 0);
    return bytes;
  };
}

Turn Datagrams(Hosts& hosts) {
  return [&hosts](const std::vector<int>& chosen) {
    static std::array<mmsghdr, kBuffers> slots;
    static std::array<iovec, kBuffers> parts;
    for (int slot = 0; slot < 64; ++slot) {
      parts[slot] = {buffers[slot].data(), kBytes};
      slots[slot].msg_hdr = {.msg_iov = &parts[slot], .msg_iovlen = 1};
    }
    const int count = recvmmsg(hosts.own, slots.data(), 64, MSG_DONTWAIT, nullptr);
    for (size_t slot = 0; slot < chosen.size(); ++slot) {
      slots[slot].msg_hdr.msg_name = &hosts.addresses[chosen[slot]];
      slots[slot].msg_hdr.msg_namelen = sizeof(sockaddr_in);
    }
    sendmmsg(hosts.own, slots.data(), chosen.size(), 0);
    return std::max(count, 0) * kBytes;
  };
}

Turn Uring(Hosts& hosts, bool multishot) {
  static io_uring ring;
  alignas(4096) static std::array<io_uring_buf, kBuffers> entries;
  // Indexed as an array, since the header's flexible array has the wrong offset in C++.
  const auto provide = [](int buffer) {
    __u16& tail = entries[0].resv;
    io_uring_buf& entry = entries[tail % kBuffers];
    entry.addr = reinterpret_cast<uintptr_t>(buffers[buffer].data());
    entry.len = buffers[buffer].size();
    entry.bid = buffer;
    ++tail;
  };
  io_uring_buf_reg pool{.ring_addr = reinterpret_cast<uintptr_t>(entries.data()), .ring_entries = kBuffers};
  if (io_uring_queue_init(1024, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) < 0 ||
      io_uring_register_files(&ring, hosts.links.data(), kHosts) < 0 ||
      io_uring_register_buf_ring(&ring, &pool, 0) < 0) {
    return nullptr;
  }
  for (int buffer = 0; buffer < kBuffers; ++buffer) provide(buffer);
  const auto await = [multishot](int host) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    (multishot ? io_uring_prep_recv_multishot : io_uring_prep_recv)(entry, host, nullptr, 0, 0);
    entry->flags |= IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
    entry->buf_group = 0;
    entry->user_data = host;
  };
  for (int host = 0; host < kHosts; ++host) await(host);
  return [=](const std::vector<int>& chosen) {
    for (const int host : chosen) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_send(entry, host, kRequest, kBytes, 0);
      entry->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    }
    io_uring_submit_and_get_events(&ring);
    int bytes = 0;
    for (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring, &done) == 0; io_uring_cqe_seen(&ring, done)) {
      bytes += std::max(done->res, 0);
      if (done->flags & IORING_CQE_F_BUFFER) provide(done->flags >> IORING_CQE_BUFFER_SHIFT);
      if (!(done->flags & IORING_CQE_F_MORE)) await(static_cast<int>(done->user_data));
    }
    return bytes;
  };
}

int main(int argc, char** argv) {
  const std::string design = argc > 1 ? argv[1] : "epoll";
  Hosts hosts(design, argc > 2);
  const Turn turn = design == "udp"                              ? Datagrams(hosts)
                    : design == "uring" || design == "multishot" ? Uring(hosts, design == "multishot")
                                                                 : Epoll(hosts);
  if (!turn) return std::puts("io_uring is not available");
  std::mt19937 random(1);
  std::vector<int> chosen;
  const clock_t start = clock();
  for (int sent = 0, received = 0; received < 2 * kRequests * kBytes; usleep(1700)) {
    chosen.resize(std::min(std::poisson_distribution(10)(random), kRequests - sent));
    for (int& host : chosen) host = sent++ % kHosts;
    received += turn(chosen);
  }
  std::printf("%s: %.1f us a request\n", design.c_str(), static_cast<double>(clock() - start) / kRequests);
}
