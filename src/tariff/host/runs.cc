#include "tariff/host/runs.h"

#include <algorithm>

namespace tariff {

Runs::Run& Runs::Open(Time now, uint64_t key, Time due) {
  for (; !finished_.empty() && finished_.top().first <= now; finished_.pop())
    runs_.erase(finished_.top().second);
  return runs_[key] = {.due = due};
}

Runs::Run* Runs::Find(uint64_t key) {
  const auto found = runs_.find(key);
  return found == runs_.end() ? nullptr : &found->second;
}

void Runs::End(uint64_t key) {
  Run& run = runs_.at(key);
  if (!run.answered()) return static_cast<void>(runs_.erase(key));
  run.finished = true;
  run.copies.clear();
  finished_.emplace(run.due, key);
}

std::vector<uint64_t> Runs::KeysOn(LinkId link) const {
  std::vector<uint64_t> keys;
  for (const auto& [key, run] : runs_) {
    if (std::ranges::count(run.copies, link, &Copy::link) > 0) keys.push_back(key);
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace tariff
