#include "tariff/models/empty_lists.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <csignal>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/strings/match.h"
#include "tariff/models/made_up.h"

namespace tariff::models {
namespace {

constexpr unsigned kLongestTrialSeconds = 20;
// Each set of these takes six whole runs.
constexpr size_t kMostEmptied = 3;

// Each set of these inputs but the empty one. Of many, only each by itself, and all together.
std::vector<std::vector<size_t>> SetsToTry(const std::vector<size_t>& inputs) {
  const bool combined = inputs.size() <= kMostEmptied;
  std::vector<std::vector<size_t>> sets(1);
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

// Any other error than a guard's is harmless. Scores that change after another run come from memory that a
// kernel has left unset.
bool Repeats(const MadeUp& emptied, const MadeUp& full) {
  const absl::StatusOr<std::vector<Exact>> before = emptied.Score();
  if (absl::StrContains(before.status().message(), kTakesNoEmptyList)) return false;
  full.Score().IgnoreError();
  const absl::StatusOr<std::vector<Exact>> after = emptied.Score();
  const auto same = [](Exact a, Exact b) { return a == b || (std::isnan(a) && std::isnan(b)); };
  return !before.ok() || !after.ok() || std::ranges::equal(*before, *after, same);
}

}  // namespace

bool SurvivesEmptyLists(const Checked& model) {
  const Mapping& mapping = model.mapping;
  std::vector<size_t> open;
  for (size_t index = 0; index < mapping.inputs().size(); ++index) {
    if (mapping.inputs()[index].any_width) open.push_back(index);
  }
  if (open.empty() || !mapping.spec().server.empty()) return false;
  const int more = model.fewest_items + kTrialItems - 1;
  return HoldsInAChild([&] {
    for (const std::vector<size_t>& inputs : SetsToTry(open)) {
      for (const int items : {model.fewest_items, std::min(mapping.run_items().value_or(more), more)}) {
        MadeUp emptied(mapping, items);
        for (const size_t input : inputs) emptied.Empty(input);
        if (!Repeats(emptied, MadeUp(mapping, items))) return false;
      }
    }
    return true;
  });
}

}  // namespace tariff::models
