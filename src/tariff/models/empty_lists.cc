#include "tariff/models/empty_lists.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <csignal>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "absl/functional/function_ref.h"
#include "tariff/models/made_up.h"

namespace tariff::models {
namespace {

constexpr unsigned kLongestTrialSeconds = 20;
// Each set of these takes six whole runs.
constexpr size_t kMostEmptied = 3;

// Each set of these inputs but the empty one. Of many, only each by itself, and all together.
std::vector<InputSet> SetsToTry(const std::vector<size_t>& inputs) {
  const bool combined = inputs.size() <= kMostEmptied;
  std::vector<InputSet> sets(1);
  for (const size_t input : inputs) {
    const size_t extended = combined ? sets.size() : 1;
    for (size_t index = 0; index < extended; ++index) sets.emplace_back(sets[index]).push_back(input);
  }
  sets.erase(sets.begin());
  if (!combined) sets.push_back(inputs);
  return sets;
}

// False also if it crashes or hangs. The child has only this thread, so it must need no other's lock.
bool HoldsInAChild(absl::FunctionRef<bool()> trial) {
  const pid_t child = fork();
  if (child == 0) {
    // It must keep none of the host's links open, and leave no core.
    closefrom(0);
    prctl(PR_SET_DUMPABLE, 0);
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
    std::signal(SIGALRM, SIG_DFL);
    alarm(kLongestTrialSeconds);
    [&]() noexcept { _exit(trial() ? 0 : 1); }();
  }
  int status = -1;
  while (child > 0 && waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  return status == 0;
}

// Scores that change after another run come from memory that a kernel has left unset.
bool Repeats(const MadeUp& emptied, const std::vector<Exact>& before, const MadeUp& full) {
  full.Score().IgnoreError();
  const absl::StatusOr<std::vector<Exact>> after = emptied.Score();
  const auto same = [](Exact a, Exact b) { return a == b || (std::isnan(a) && std::isnan(b)); };
  return !after.ok() || std::ranges::equal(before, *after, same);
}

}  // namespace

std::optional<std::vector<InputSet>> TryEmptyLists(const Checked& model) {
  const Mapping& mapping = model.mapping;
  InputSet open;
  for (size_t index = 0; index < mapping.inputs().size(); ++index) {
    if (mapping.inputs()[index].any_width) open.push_back(index);
  }
  if (open.empty() || !mapping.spec().server.empty()) return std::nullopt;
  const std::vector<InputSet> sets = SetsToTry(open);
  void* shared = mmap(nullptr, sets.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return std::nullopt;
  const absl::Cleanup unmap = [&] { munmap(shared, sets.size()); };
  const std::span passed(static_cast<bool*>(shared), sets.size());
  const int more = model.fewest_items + kTrialItems - 1;
  const bool sound = HoldsInAChild([&] {
    for (size_t set = 0; set < sets.size(); ++set) {
      for (const int items : {model.fewest_items, std::min(mapping.run_items().value_or(more), more)}) {
        MadeUp emptied(mapping, items);
        for (const size_t input : sets[set]) emptied.Empty(input);
        const absl::StatusOr<std::vector<Exact>> scores = emptied.Score();
        passed[set] = passed[set] || scores.ok();
        if (scores.ok() && !Repeats(emptied, *scores, MadeUp(mapping, items))) return false;
      }
    }
    return true;
  });
  if (!sound || std::ranges::count(passed, true) == 0) return std::nullopt;
  std::vector<InputSet> failed;
  for (size_t set = 0; set < sets.size(); ++set) {
    if (!passed[set]) failed.push_back(sets[set]);
  }
  return failed;
}

}  // namespace tariff::models
