#include "tariff/policy/process_drains.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <string_view>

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
  std::set<std::string> of_processes(before.ended_process_drains().begin(),
                                     before.ended_process_drains().end());
  std::ranges::copy_if(before.policy().drained(), std::inserter(of_processes, of_processes.end()),
                       EndsInNumber);
  for (const std::string& name : before.exact_drains()) of_processes.erase(name);
  after.clear_exact_drains();
  for (const std::string& name : after.policy().drained()) {
    if (EndsInNumber(name) && of_processes.erase(name) == 0) after.add_exact_drains(name);
  }
  after.mutable_ended_process_drains()->Assign(of_processes.begin(), of_processes.end());
}

}  // namespace tariff
