#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "absl/strings/str_cat.h"
#include "policy/sample_policy.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

TEST(ShownPolicy, CanBeReadBackHoweverLarge) {
  wire::Policy policy = SamplePolicy();
  const wire::Policy::Cell model = policy.cells(0);
  const std::string domain(80, 'x');
  for (uint32_t index = 0; index < 16'000; ++index) {
    wire::Policy::Cell& cell = *policy.add_cells() = model;
    cell.set_name(absl::StrCat("c", index));
    for (const int seat : {0, 1})
      cell.set_matchers(
          seat, absl::StrCat("m", index, ".", domain.substr(40), ".", domain.substr(40), ":710", seat));
    for (wire::Policy::Pool& pool : *cell.mutable_pools()) pool.set_first(100 + 10 * index);
  }
  ASSERT_EQ(ValidatePolicy(policy), absl::OkStatus());
  const std::filesystem::path path =
      std::filesystem::path(testing::TempDir()) / absl::StrCat("shown-", getpid());
  std::ofstream(path) << FormatPolicy(policy);
  EXPECT_GT(std::filesystem::file_size(path), kMaxPolicyBytes);
  EXPECT_EQ(LoadPolicyFile(path).status(), absl::OkStatus());
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace tariff
