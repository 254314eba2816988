#include "lab/real/delay_line.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nfnetlink_queue.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <deque>

#include "fmt/format.h"
#include "lab/real/try.h"
#include "tariff/net/loop.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

// --queue-balance needs two.
constexpr int kLeastWorkers = 2;
constexpr int kMostWorkers = 16;
constexpr uint32_t kMostHeld = 1 << 20;
// The system's limit applies, and must cover the packets that arrive while a worker is off the processor.
constexpr int kReceiveBytes = 64 << 20;
// If a release is this near, new packets wait to be heard of until then, which saves wake-ups.
constexpr Duration kTick = 150us;

struct alignas(nlmsghdr) Message {
  std::array<char, 256> bytes{};

  nlmsghdr* Begin(uint16_t type, uint16_t queue) {
    nlmsghdr* header = mnl_nlmsg_put_header(bytes.data());
    header->nlmsg_type = (NFNL_SUBSYS_QUEUE << 8) | type;
    header->nlmsg_flags = NLM_F_REQUEST;
    static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(header, sizeof(nfgenmsg)))->res_id = htons(queue);
    return header;
  }
};

int FindPacketNumber(const nlattr* attribute, void* number) {
  if (mnl_attr_get_type(attribute) != NFQA_PACKET_HDR) return MNL_CB_OK;
  *static_cast<std::optional<uint32_t>*>(number) =
      uint32_t{static_cast<nfqnl_msg_packet_hdr*>(mnl_attr_get_payload(attribute))->packet_id};
  return MNL_CB_STOP;
}

// Serves one queue of each delay.
class Worker {
 public:
  Worker(int index, int workers, DelayLine::Tally& tally) : index_(index), workers_(workers), tally_(tally) {}

  absl::Status Open(const std::vector<Duration>& delays);
  [[noreturn]] void Run();

 private:
  struct Queue {
    uint16_t number = 0;
    Duration delay{};
    uint32_t newest = 0;
    std::deque<std::pair<Time, uint32_t>> held;  // when each is due, and its number
  };

  absl::Status Bind(uint16_t queue);
  // True if more may be waiting.
  bool Receive();
  // Returns when the next packet is due.
  Time Release(Time now);

  int index_;
  int workers_;
  DelayLine::Tally& tally_;
  std::shared_ptr<mnl_socket> socket_;
  std::vector<Queue> queues_;
};

absl::Status Worker::Open(const std::vector<Duration>& delays) {
  mnl_socket* socket = mnl_socket_open2(NETLINK_NETFILTER, SOCK_CLOEXEC | SOCK_NONBLOCK);
  if (socket == nullptr) return SystemError("open a netfilter socket");
  socket_.reset(socket, mnl_socket_close);
  if (mnl_socket_bind(socket, 0, MNL_SOCKET_AUTOPID) != 0 ||
      setsockopt(mnl_socket_get_fd(socket), SOL_SOCKET, SO_RCVBUF, &kReceiveBytes, sizeof kReceiveBytes) !=
          0) {
    return SystemError("set up a netfilter socket");
  }
  for (const Duration delay : delays) {
    queues_.push_back({static_cast<uint16_t>(queues_.size() * workers_ + index_), delay, 0, {}});
    LAB_TRY(Bind(queues_.back().number));
  }
  return absl::OkStatus();
}

absl::Status Worker::Bind(uint16_t queue) {
  Message message;
  nlmsghdr* header = message.Begin(NFQNL_MSG_CONFIG, queue);
  header->nlmsg_flags |= NLM_F_ACK;
  const nfqnl_msg_config_cmd command{NFQNL_CFG_CMD_BIND, 0, htons(AF_INET)};
  const nfqnl_msg_config_params params{0, NFQNL_COPY_META};
  mnl_attr_put(header, NFQA_CFG_CMD, sizeof command, &command);
  mnl_attr_put(header, NFQA_CFG_PARAMS, sizeof params, &params);
  mnl_attr_put_u32(header, NFQA_CFG_QUEUE_MAXLEN, htonl(kMostHeld));
  mnl_attr_put_u32(header, NFQA_CFG_FLAGS, htonl(NFQA_CFG_F_GSO));
  mnl_attr_put_u32(header, NFQA_CFG_MASK, htonl(NFQA_CFG_F_GSO));
  if (mnl_socket_sendto(socket_.get(), header, header->nlmsg_len) >= 0) {
    const ssize_t size = mnl_socket_recvfrom(socket_.get(), message.bytes.data(), message.bytes.size());
    if (size > 0 && mnl_cb_run(message.bytes.data(), size, 0, 0, nullptr, nullptr) >= 0)
      return absl::OkStatus();
  }
  return SystemError("bind a netfilter queue (the kernel needs nfnetlink_queue)");
}

void Worker::Run() {
  prctl(PR_SET_NAME, "delay-line");
  prctl(PR_SET_TIMERSLACK, 1000);
  pollfd input{mnl_socket_get_fd(socket_.get()), POLLIN, 0};
  for (;;) {
    // On busy cores each sleep lasts milliseconds, so nothing may be left unread before one.
    while (Receive()) continue;
    const Time next = Release(Now());
    const Duration wait = std::clamp<Duration>(next - Now(), 0us, 999ms);
    const timespec limit{0, std::chrono::nanoseconds(wait).count()};
    ppoll(&input, wait > kTick ? 1 : 0, &limit, nullptr);
  }
}

bool Worker::Receive() {
  constexpr size_t kBatch = 64;
  static std::array<Message, kBatch> messages;
  std::array<iovec, kBatch> buffers{};
  std::array<mmsghdr, kBatch> slots{};
  for (size_t i = 0; i < kBatch; ++i) {
    buffers[i] = {messages[i].bytes.data(), messages[i].bytes.size()};
    slots[i].msg_hdr.msg_iov = &buffers[i];
    slots[i].msg_hdr.msg_iovlen = 1;
  }
  const int count = recvmmsg(mnl_socket_get_fd(socket_.get()), slots.data(), kBatch, 0, nullptr);
  const Time now = Now() + 1us;  // Now() rounds down, and no packet may be early
  for (int i = 0; i < count; ++i) {
    const auto* header = reinterpret_cast<const nlmsghdr*>(messages[i].bytes.data());
    if (!mnl_nlmsg_ok(header, static_cast<int>(slots[i].msg_len)) ||
        NFNL_SUBSYS_ID(header->nlmsg_type) != NFNL_SUBSYS_QUEUE)
      continue;
    std::optional<uint32_t> number;
    mnl_attr_parse(header, sizeof(nfgenmsg), FindPacketNumber, &number);
    Queue& queue = queues_[ntohs(static_cast<nfgenmsg*>(mnl_nlmsg_get_payload(header))->res_id) / workers_];
    if (!number) continue;
    tally_.dropped += ntohl(*number) - std::exchange(queue.newest, ntohl(*number)) - 1;
    queue.held.emplace_back(now + queue.delay, *number);
  }
  return count == kBatch;
}

Time Worker::Release(Time now) {
  Time next = now + 1s;
  for (Queue& queue : queues_) {
    auto& held = queue.held;
    std::optional<uint32_t> last;
    for (; !held.empty() && held.front().first <= now; held.pop_front()) {
      const Duration late = now - held.front().first;
      ++tally_.lateness[late < 100us ? 0 : late < 1ms ? 1 : late < 10ms ? 2 : 3];
      last = held.front().second;
    }
    if (!held.empty()) next = std::min(next, held.front().first);
    if (!last) continue;
    Message message;
    nlmsghdr* header = message.Begin(NFQNL_MSG_VERDICT_BATCH, queue.number);
    const nfqnl_msg_verdict_hdr verdict{htonl(NF_ACCEPT), *last};
    mnl_attr_put(header, NFQA_VERDICT_HDR, sizeof verdict, &verdict);
    mnl_socket_sendto(socket_.get(), header, header->nlmsg_len);
  }
  return next;
}

}  // namespace

absl::StatusOr<std::unique_ptr<DelayLine>> DelayLine::Start(const std::vector<Duration>& delays) {
  std::unique_ptr<DelayLine> line(new DelayLine);
  void* shared = mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return SystemError("map shared memory");
  line->tally_.reset(new (shared) Tally, [](Tally* tally) { munmap(tally, sizeof(Tally)); });
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  const int workers = delays.empty() ? 0 : std::clamp(CPU_COUNT(&cores), kLeastWorkers, kMostWorkers);
  for (int index = 0; index < workers; ++index) {
    Worker worker(index, workers, *line->tally_);
    LAB_TRY(worker.Open(delays));
    absl::StatusOr<Process> process = Process::Fork([&worker] { worker.Run(); });
    if (!process.ok()) return process.status();
    line->workers_.push_back(*std::move(process));
  }
  return line;
}

std::string DelayLine::Queues(size_t delay) const {
  return fmt::format("{}:{}", delay * workers_.size(), (delay + 1) * workers_.size() - 1);
}

std::string DelayLine::Report() const {
  const auto& late = tally_->lateness;
  std::string text = fmt::format("{} within 0.1 ms of their time, {} within 1 ms, {} within 10 ms, {} later",
                                 late[0].load(), late[1].load(), late[2].load(), late[3].load());
  if (const uint64_t dropped = tally_->dropped; dropped > 0)
    text += fmt::format("; {} were LOST, so raise net.core.rmem_max", dropped);
  return text;
}

}  // namespace tariff::lab
