#include "tariff/policy/process_drains.h"

#include <algorithm>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

bool EndsInNumber(std::string_view name) {
  const size_t dash = name.rfind('-');
  return dash != std::string_view::npos && dash + 1 < name.size() &&
         std::ranges::all_of(name.substr(dash + 1), absl::ascii_isdigit);
}

// 0.5.0 left out the machine's domain, and cut a long name at its front.
bool IsProcessOf(std::string_view drain, std::string_view host) {
  const size_t start = host.rfind('/') + 1;
  if (!EndsInNumber(drain) || !drain.starts_with(host.substr(0, start))) return false;
  std::string name(host.substr(start, host.find('.', start) - start));
  name += drain.substr(drain.rfind('-'));
  while (!name.empty() && !IsName(name)) name.erase(0, 1);
  return drain.substr(start) == name;
}

}  // namespace

std::vector<std::string> ProcessDrains(const wire::State& state, const std::string& host) {
  std::vector<std::string> drains;
  for (const std::string& name : state.policy().drained()) {
    if (IsProcessOf(name, host) && std::ranges::count(state.exact_drains(), name) == 0)
      drains.push_back(name);
  }
  return drains;
}

void CarryExactDrains(const wire::State& before, wire::State& after) {
  absl::flat_hash_set<std::string> inexact(before.policy().drained().begin(),
                                           before.policy().drained().end());
  for (const std::string& name : before.exact_drains()) inexact.erase(name);
  after.clear_exact_drains();
  for (const std::string& name : after.policy().drained()) {
    if (EndsInNumber(name) && !inexact.contains(name)) after.add_exact_drains(name);
  }
}

void MarkAsProcessDrain(const std::string& name, wire::State& state) {
  auto& exact = *state.mutable_exact_drains();
  exact.erase(std::remove(exact.begin(), exact.end(), name), exact.end());
}

}  // namespace tariff
