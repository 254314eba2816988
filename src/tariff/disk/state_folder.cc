#include "tariff/disk/state_folder.h"

#include <cstdlib>

namespace tariff {
namespace {

namespace fs = std::filesystem;

fs::path Variable(const char* name) {
  const char* value = secure_getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace

fs::path StateFolder(const std::string& part) {
  if (fs::path own = Variable("STATE_DIRECTORY"); !own.empty()) return own;
  const fs::path tail = part.empty() ? "tariff" : "tariff/" + part;
  if (const fs::path state = Variable("XDG_STATE_HOME"); !state.empty()) return state / tail;
  const fs::path home = Variable("HOME");
  return home.empty() ? home : home / ".local/state" / tail;
}

}  // namespace tariff
