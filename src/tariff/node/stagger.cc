#include "tariff/node/stagger.h"

#include <fstream>
#include <sstream>
#include <string>
#include <thread>

#include "tariff/economy/random.h"
#include "tariff/node/seed.h"

namespace tariff {
namespace {

constexpr Duration kLongestPause = FromMillis(1500);
// Of the time that it ran.
constexpr double kUsualWait = 0.1;

}  // namespace

Duration StartPause(std::string_view schedstat, double chance) {
  double ran = 0;
  double waited = 0;
  std::istringstream(std::string(schedstat)) >> ran >> waited;
  return waited > kUsualWait * ran ? FromSeconds(chance * Seconds(kLongestPause)) : Duration{};
}

void StaggerStart() {
  std::string schedstat;
  std::getline(std::ifstream("/proc/self/schedstat"), schedstat);
  std::this_thread::sleep_for(StartPause(schedstat, Random(SeedOrRandom(0)).Uniform()));
}

}  // namespace tariff
