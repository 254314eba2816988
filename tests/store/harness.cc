#include "store/harness.h"

#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/disk/files.h"
#include "tariff/economy/random.h"
#include "tariff/net/certificates.h"
#include "tariff/net/loop.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

template <class T>
T Await(const std::function<void(Store::Callback<T>)>& call) {
  const auto promise = std::make_shared<std::promise<T>>();
  call([promise](Time, T result) { promise->set_value(std::move(result)); });
  return promise->get_future().get();
}

std::string OwnAddress() {
  const pid_t pid = getpid();
  return absl::StrCat("127.", 128 + (pid >> 16), ".", (pid >> 8) & 255, ".", pid & 255);
}

}  // namespace

bool Eventually(const std::function<bool()>& holds) {
  for (const Time limit = Now() + 60s; Now() < limit; std::this_thread::sleep_for(50ms)) {
    if (holds()) return true;
  }
  return false;
}

SnapshotPtr MakeVersion(uint64_t number, const std::string& mark, bool by_operator, uint64_t previous) {
  static const wire::Policy policy = *LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml");
  wire::State state = FirstState(policy);
  state.set_version(number);
  state.mutable_change()->set_version(by_operator ? number : 0);
  state.mutable_change()->set_previous_version(previous);
  state.mutable_change()->set_summary(mark);
  return Snapshot::Make(state).value();
}

std::string Noise(size_t size) {
  std::string noise(size, 0);
  std::ranges::generate(
      noise, [random = Random(1)]() mutable { return static_cast<char>(' ' + random.Next() % 90); });
  return noise;
}

void Garble(const fs::path& file, const std::string& mark) {
  const std::string bytes = ReadFile(file).value();
  std::fstream out(file);
  ASSERT_NE(bytes.find(mark), std::string::npos) << file;
  for (size_t at = 0; (at = bytes.find(mark, at)) != std::string::npos; ++at) {
    out.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(mark[0] ^ 1));
  }
}

std::string MarkOf(const SnapshotPtr& snapshot) {
  return snapshot ? snapshot->state().change().summary() : "none";
}

Client::Client(const StoreAccess& access)
    : store_(MakeEtcdStore(access, [](const auto& task) { task(); }).value()) {}

absl::StatusOr<SnapshotPtr> Client::Read() {
  return Await<absl::StatusOr<SnapshotPtr>>([&](auto done) { store_->Read(done); });
}

absl::Status Client::Swap(uint64_t expected, const SnapshotPtr& next, uint64_t mark) {
  return Await<absl::Status>([&](auto done) { store_->Swap({Version{expected}, mark}, next, done); });
}

std::vector<SnapshotPtr> Client::History(uint64_t at_most, int limit) {
  absl::StatusOr<std::vector<SnapshotPtr>> history;
  EXPECT_TRUE(Eventually([&] {
    history = Await<decltype(history)>([&](auto done) { store_->History(Version{at_most}, limit, done); });
    return history.ok();
  })) << history.status();
  return history.value_or(std::vector<SnapshotPtr>());
}

absl::Status Client::SaveModel(uint64_t number, const std::string& bytes, const std::string& product,
                               uint64_t oldest_kept) {
  return Await<absl::Status>(
      [&](auto done) { store_->SaveModel(product, number, bytes, oldest_kept, done); });
}

std::vector<std::string> Client::Models(const std::string& product) {
  absl::StatusOr<std::vector<std::string>> models;
  EXPECT_TRUE(Eventually([&] {
    return (models = Await<decltype(models)>([&](auto done) { store_->ReadModels(product, done); })).ok();
  })) << models.status();
  return models.value_or(std::vector<std::string>());
}

SnapshotPtr Client::Newest() {
  absl::StatusOr<SnapshotPtr> read;
  EXPECT_TRUE(Eventually([&] { return (read = Read()).ok(); })) << read.status();
  return read.value_or(nullptr);
}

void Client::Append(const std::string& mark, bool by_operator) {
  const SnapshotPtr last = Newest();
  const uint64_t number = last ? Number(last->version()) : 0;
  absl::Status status;
  EXPECT_TRUE(Eventually([&] {
    status =
        Swap(number, MakeVersion(number + 1, mark, by_operator, last ? last->state().change().version() : 0),
             IdOf(last).mark);
    return status.ok() || (absl::IsAborted(status) && MarkOf(Newest()) == mark);
  })) << status;
}

Members::Members(int count, Mode mode, Command flags)
    : mode_(mode),
      flags_(std::move(flags)),
      folder_(fs::temp_directory_path() / absl::StrCat("tariff-store-test-", getpid())),
      access_{{}, folder_ / "certs", ""},
      processes_(count) {
  fs::remove_all(folder_);
  fs::create_directories(folder_);
  EXPECT_TRUE(MakeCertificates(access_.certs, {.operators = {}, .hosts = {OwnAddress()}}).ok());
  for (int member = 0; member < count; ++member) {
    access_.members.push_back(absl::StrCat(OwnAddress(), ":", 14700 + 10 * member));
  }
}

Members::~Members() {
  KillAll();
  fs::remove_all(folder_);
}

void Members::Create() {
  for (int member = 0; member < size(); ++member)
    Start(member, mode_ == kGuarded ? Command{"--new"} : Command{});
  EXPECT_TRUE(mode_ == kBare || Eventually([&] { return AllVoting(); }));
}

void Members::Start(int member, const Command& flags) {
  Command command = wrapper;
  if (mode_ == kBare) {
    std::vector<Seat> roster;
    roster.reserve(access_.members.size());
    for (const std::string& address : access_.members) roster.push_back({0, address});
    const auto options = Complete({.access = access_, .listen = access_.members[member], .data = {}});
    command = RunMember(options.value(), DiskOf(member), roster);
    command.emplace_back("--initial-cluster-state=new");
  } else {
    const char* path = std::getenv("PATH");
    command.insert(command.begin(), {"env", absl::StrCat("PATH=", path == nullptr ? "" : path)});
    command.insert(command.end(), {std::string(TARIFF_BIN_DIR) + "/tariff", "store", "run", "--listen",
                                   access_.members[member], "--members", absl::StrJoin(access_.members, ","),
                                   "--data", DiskOf(member), "--certs", access_.certs});
  }
  command.insert(command.end(), flags_.begin(), flags_.end());
  command.insert(command.end(), flags.begin(), flags.end());
  processes_[member] = Child::Start(command, STDERR_FILENO).value();
}

void Members::StartAll() {
  for (int member = 0; member < size(); ++member) {
    if (!processes_[member]) Start(member);
  }
}

void Members::Kill(int member, Disk disk) {
  const pid_t etcd = processes_[member] ? EtcdPid(member) : 0;
  processes_[member].reset();
  // It dies with its guard, and a process that has ended has no working directory.
  std::error_code error;
  EXPECT_TRUE(
      Eventually([&] { return fs::read_symlink(absl::StrCat("/proc/", etcd, "/cwd"), error).empty(); }));
  if (disk != kKept) fs::remove_all(DiskOf(member));
  if (disk == kOld) fs::copy(DiskOf(member) += ".old", DiskOf(member), fs::copy_options::recursive);
}

void Members::KillAll(Disk disk) {
  for (int member = 0; member < size(); ++member) Kill(member, disk);
}

void Members::SaveDisk(int member) {
  Signal(member, SIGSTOP);
  fs::copy(DiskOf(member), DiskOf(member) += ".old", fs::copy_options::recursive);
  Signal(member, SIGCONT);
}

void Members::Signal(int member, int signal) {
  kill(GuardPid(member), signal);
  if (const pid_t etcd = EtcdPid(member); etcd != 0) kill(etcd, signal);
}

pid_t Members::EtcdPid(int member) const {
  std::error_code error;
  for (const auto& process : fs::directory_iterator("/proc", error)) {
    pid_t pid = 0;
    pid_t parent = 0;
    std::string name;
    std::string state;
    std::ifstream(process.path() / "stat") >> pid >> name >> state >> parent;
    if (parent == GuardPid(member) && name == "(etcd)") return pid;
  }
  return 0;
}

Report Members::ReportOf(int member) const {
  return ReadStatus(Only(member))->front().report.value_or(Report());
}

bool Members::Says(int member, const std::string& words) const {
  return Eventually([&] { return ReportOf(member).note().find(words) != std::string::npos; });
}

bool Members::Keeps(int member, const std::string& prefix) const {
  return Eventually([&] {
    return std::ranges::any_of(fs::directory_iterator(DiskOf(member)), [&](const auto& entry) {
      return entry.path().filename().string().starts_with(prefix);
    });
  });
}

fs::path Members::DatabaseOf(int member) const {
  std::pair<fs::file_time_type, fs::path> latest(fs::file_time_type::min(), "");
  for (const auto& copy : fs::directory_iterator(DiskOf(member))) {
    std::error_code absent;
    if (!copy.path().filename().string().starts_with("copy-")) continue;
    latest = std::max(latest, {fs::last_write_time(copy.path() / "label", absent), copy.path()});
  }
  return latest.second / "etcd/member/snap/db";
}

bool Members::AllVoting() const {
  return std::ranges::all_of(ReadStatus(access_).value(), [](const MemberStatus& member) {
    return member.report.ok() && member.report->phase() == Report::VOTING && member.report->quorum();
  });
}

int Members::Leader() const {
  int member = 0;
  EXPECT_TRUE(Eventually([&] { return ReportOf(member = (member + 1) % size()).leader(); }));
  return member;
}

}  // namespace tariff::store
