// What a host pays to record a grant, beside what a write call for each would cost.
#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <unistd.h>

#include "tariff/node/host/ledger_writer.h"

namespace tariff {
namespace {

std::filesystem::path Scratch() {
  return std::filesystem::temp_directory_path() / ("tariff-bench-" + std::to_string(getpid()));
}

void LedgerMapped(benchmark::State& state) {
  auto writer = LedgerWriter::Open(Scratch(), 64 << 20);
  if (!writer.ok()) return state.SkipWithError("cannot open a ledger");
  // Time moves on, so that a writer which has outrun the disk tries again.
  for (Time now; state.KeepRunning(); now += std::chrono::minutes(1)) (*writer)->OnGrant({.start = now});
  writer->reset();
  std::filesystem::remove_all(Scratch());
}
BENCHMARK(LedgerMapped);

void LedgerWriteCall(benchmark::State& state) {
  const int file = creat(Scratch().c_str(), 0600);
  const std::array<char, sizeof(ledger_format::Frame) + sizeof(ledger_format::GrantBody)> record{};
  while (state.KeepRunning()) benchmark::DoNotOptimize(write(file, record.data(), record.size()));
  close(file);
  std::filesystem::remove(Scratch());
}
BENCHMARK(LedgerWriteCall);

}  // namespace
}  // namespace tariff
