// The least that a host can cost: it moves a host's bytes and wakes its lanes, with no TLS, gRPC or
// decisions. Each request has four calls, and is answered after the first and after the last.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <iostream>
#include <random>
#include <thread>

namespace {

using Micros = std::chrono::duration<double, std::micro>;

struct Stage {
  double share;  // of a request's lane time
  int items;
};
constexpr std::array<Stage, 4> kStages = {{{0.17, 200}, {0.28, 400}, {0.33, 100}, {0.22, 25}}};
constexpr size_t kRequestBytes = 300;
constexpr size_t kReplyBytes = 150;
constexpr size_t kItemBytes = 10;

struct Options {
  int lanes = 16;
  double rate = 800;
  double seconds = 10;
  double request_ms = 17;
  size_t payload = 0;
  std::string ranker = "threads";
  bool lanes_write = false;
  bool payload_once = false;

  Micros Length(size_t stage) const { return Micros(request_ms * 1e3 * kStages[stage].share); }
  size_t CallBytes(size_t stage) const { return payload_once && stage > 0 ? 0 : payload; }
};

Micros CpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// A message is its first byte, and padding. The program ends with any socket.
thread_local std::vector<char> buffer;

void Send(int socket, size_t bytes, size_t first = 0) {
  buffer.resize(std::max(buffer.size(), bytes));
  buffer[0] = static_cast<char>(first);
  if (send(socket, buffer.data(), bytes, MSG_NOSIGNAL) < 0) _exit(0);
}

size_t Receive(int socket, size_t bytes) {
  buffer.resize(std::max(buffer.size(), bytes));
  if (recv(socket, buffer.data(), bytes, MSG_WAITALL) <= 0) _exit(0);
  return static_cast<unsigned char>(buffer[0]);
}

std::array<int, 2> Connect(bool tcp) {
  std::array<int, 2> ends{};
  if (!tcp && socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0) return ends;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  ends[0] = socket(AF_INET, SOCK_STREAM, 0);
  if (!tcp || bind(listener, generic, size) != 0 || listen(listener, 1) != 0 ||
      getsockname(listener, generic, &size) != 0 || connect(ends[0], generic, size) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot connect two sockets");
  }
  ends[1] = accept(listener, nullptr, nullptr);
  close(listener);
  const int on = 1;
  for (const int end : ends) setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return ends;
}

// Runs `serve` in a process of its own, at the other end of the socket that it returns.
int Spawn(bool tcp, const std::function<void(int socket)>& serve) {
  const auto [ours, theirs] = Connect(tcp);
  const bool child = fork() == 0;
  close(child ? ours : theirs);
  if (child) serve(theirs);
  return ours;
}

[[noreturn]] void PlayMatcher(const Options& options, int socket) {
  const std::jthread reader([socket] {
    for (;;) Receive(socket, kReplyBytes);
  });
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution gap(options.rate * 1e-6);
  for (auto due = std::chrono::steady_clock::now() + Micros();; due += Micros(gap(random))) {
    std::this_thread::sleep_until(due);
    Send(socket, kRequestBytes + options.payload);
  }
}

[[noreturn]] void PlayRanker(const Options& options, int socket) {
  for (;;) {
    const size_t stage = Receive(socket, 1);
    Receive(socket, kReplyBytes + options.CallBytes(stage));
    std::this_thread::sleep_for(options.Length(stage));
    Send(socket, kItemBytes * kStages[stage].items);
  }
}

class BareHost {
 public:
  explicit BareHost(const Options& options) : options_(options) {
    matcher_ = Spawn(true, std::bind_front(PlayMatcher, options));
    Await(matcher_);
    Await(doorbell_);
    for (int lane = 0; lane < options.lanes; ++lane) {
      if (options.ranker == "threads") {
        std::thread(&BareHost::RunLane, this).detach();
      } else {
        Await(idle_.emplace_back(Spawn(options.ranker == "tcp", std::bind_front(PlayRanker, options))));
      }
    }
  }

  // Returns the processor time for a request, without scoring.
  Micros Run() {
    const Micros before = CpuTime(CLOCK_PROCESS_CPUTIME_ID);
    std::array<epoll_event, 64> events{};
    while (requests_ < options_.rate * options_.seconds) {
      const int count = epoll_wait(epoll_, events.data(), events.size(), -1);
      for (int index = 0; index < count; ++index) OnInput(events[index].data.fd);
    }
    return (CpuTime(CLOCK_PROCESS_CPUTIME_ID) - before - Micros(burnt_us_)) / requests_;
  }

 private:
  void Await(int socket) const {
    epoll_event event{EPOLLIN, {.fd = socket}};
    epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event);
  }

  static bool Answers(size_t stage) { return stage == 0 || stage + 1 == kStages.size(); }

  void OnInput(int socket) {
    if (socket == doorbell_) {
      eventfd_t replies = 0;
      eventfd_read(doorbell_, &replies);
      return Send(matcher_, replies * kReplyBytes);
    }
    if (socket == matcher_) {
      Receive(socket, kRequestBytes + options_.payload);
      ++requests_;
      Enqueue(0);
      ready_.notify_one();
    } else {
      const size_t stage = calls_[socket];
      Receive(socket, kItemBytes * kStages[stage].items);
      if (Answers(stage)) Send(matcher_, kReplyBytes);
      Enqueue(stage + 1);
      idle_.push_back(socket);
    }
    for (; !idle_.empty() && !queue_.empty(); idle_.pop_back(), queue_.pop_front()) {
      calls_[idle_.back()] = queue_.front();
      Send(idle_.back(), 1 + kReplyBytes + options_.CallBytes(queue_.front()), queue_.front());
    }
  }

  void Enqueue(size_t stage) {
    const std::lock_guard lock(mutex_);
    if (stage < kStages.size()) queue_.push_back(stage);
  }

  [[noreturn]] void RunLane() {
    for (;;) {
      std::unique_lock lock(mutex_);
      ready_.wait(lock, [&] { return !queue_.empty(); });
      const size_t stage = queue_.front();
      queue_.pop_front();
      lock.unlock();
      const Micros from = CpuTime(CLOCK_THREAD_CPUTIME_ID);
      Micros burnt{};
      while (burnt < options_.Length(stage)) burnt = CpuTime(CLOCK_THREAD_CPUTIME_ID) - from;
      burnt_us_ += burnt.count();
      if (Answers(stage) && options_.lanes_write) Send(matcher_, kReplyBytes);
      if (Answers(stage) && !options_.lanes_write) eventfd_write(doorbell_, 1);
      Enqueue(stage + 1);
    }
  }

  const Options options_;
  const int epoll_ = epoll_create1(0);
  const int doorbell_ = eventfd(0, 0);
  int matcher_ = -1;
  int requests_ = 0;
  std::mutex mutex_;
  std::condition_variable ready_;
  std::deque<size_t> queue_;  // each waiting request's next stage
  std::atomic<double> burnt_us_ = 0;
  // With a ranker in other processes: the lanes' sockets, and the stage that each was last sent.
  std::vector<int> idle_;
  std::map<int, size_t> calls_;
};

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Prints the processor time that a host needs only to move its bytes.");
  app.option_defaults()->always_capture_default();
  app.add_option("--lanes", options.lanes)->check(CLI::Range(1, 256));
  app.add_option("--rate", options.rate, "Requests a second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--request-ms", options.request_ms, "Lane time for each")->check(CLI::PositiveNumber);
  app.add_option("--payload-bytes", options.payload)->check(CLI::Range(0, 1 << 20));
  app.add_option("--ranker", options.ranker, "Threads that burn, or processes that sleep behind a socket")
      ->check(CLI::IsMember({"threads", "tcp", "unix"}));
  app.add_flag("--lanes-write", options.lanes_write, "Threads send their own answers");
  app.add_flag("--payload-once", options.payload_once, "Only a request's first call carries its payload");
  CLI11_PARSE(app, argc, argv);
  BareHost host(options);
  std::cout << std::lround(host.Run().count()) << " us a request" << std::endl;
  // The lanes never end.
  _exit(0);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
