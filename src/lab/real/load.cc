#include "lab/real/load.h"

#include <sys/mman.h>

#include <thread>

#include "lab/real/try.h"

namespace tariff::lab {

using namespace std::chrono_literals;

absl::StatusOr<std::unique_ptr<Load>> Load::Make(const Launch& launch, const LoadShare& share) {
  void* shared = mmap(nullptr, sizeof(SenderDesk), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return SystemError("map shared memory");
  auto load = std::make_unique<Load>();
  load->desk_.reset(new (shared) SenderDesk, [](SenderDesk* desk) { munmap(desk, sizeof(SenderDesk)); });
  absl::StatusOr<Process> process = Process::Fork([&] { RunSender(launch, share, *load->desk_); });
  if (!process.ok()) return process.status();
  load->process_ = *std::move(process);
  return load;
}

void Load::Collect() {
  const size_t given = desk_->rows_given;
  for (size_t row = desk_->rows_taken; row < given; ++row)
    rows_.push_back(desk_->rows[row % desk_->rows.size()]);
  desk_->rows_taken = given;
}

std::vector<RecordRow> Load::TakeRows() {
  Collect();
  return std::exchange(rows_, {});
}

void Load::Stop() {
  desk_->stop = true;
  for (; process_.pid() != 0 && !process_.Poll(); std::this_thread::sleep_for(1ms)) Collect();
}

absl::Status Load::CheckAlive() {
  process_.Poll();
  if (process_.pid() != 0 || desk_->finished) return absl::OkStatus();
  return absl::InternalError(desk_->failure[0] != 0 ? desk_->failure.data() : "a sender of the load died");
}

absl::StatusOr<std::vector<std::unique_ptr<Load>>> ConnectLoads(const Launch& launch, Time deadline,
                                                                Interrupts& interrupts) {
  std::vector<std::unique_ptr<Load>> loads;
  for (const LoadShare& share : launch.placement.loads) {
    if (share.machine != launch.placement.self) continue;
    absl::StatusOr<std::unique_ptr<Load>> load = Load::Make(launch, share);
    if (!load.ok()) return load.status();
    loads.push_back(*std::move(load));
  }
  while (!std::ranges::all_of(loads, &Load::Serving)) {
    for (const std::unique_ptr<Load>& load : loads) LAB_TRY(load->CheckAlive());
    if (Now() > deadline) return absl::DeadlineExceededError("the clients reached no gateway in time");
    LAB_TRY(interrupts.SleepUntil(Now() + 10ms));
  }
  return loads;
}

}  // namespace tariff::lab
