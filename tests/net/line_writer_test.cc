#include "tariff/net/line_writer.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>
#include <future>

#include "net/harness.h"
#include "tariff/disk/files.h"

namespace tariff {
namespace {

TEST(LineWriter, AStalledSinkCostsOnlyLines) {
  std::promise<void> resume;
  const auto written = std::make_shared<std::atomic<size_t>>();
  LineWriter writer([resumed = resume.get_future().share(), written](std::string_view /*line*/) {
    resumed.wait();
    return ++*written > 0;
  });
  for (int line = 0; line < 3000; ++line) writer.Write(std::string(1024, 'x'));
  EXPECT_EQ(writer.lost(), 3000 - 1024);
  resume.set_value();
  while (*written < 1024) writer.Flush();
}

TEST(LineWriter, AFileThatFillsHoldsWholeLinesAndGoesOnWhenThereIsRoom) {
  const std::string path = testing::TempDir() + "tariff-lines-" + std::to_string(getpid());
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600));
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit full{10, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &full);
  const std::array fitted = {WriteLine(file.get(), "first\n"), WriteLine(file.get(), "second\n")};
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_THAT(fitted, testing::ElementsAre(true, false));
  EXPECT_TRUE(WriteLine(file.get(), "third\n"));
  EXPECT_EQ(ReadFile(path).value(), "first\nthird\n");
  unlink(path.c_str());
}

TEST(LineWriter, AReaderThatHasGoneDoesNotEndTheProgram) {
  const auto before = std::signal(SIGPIPE, SIG_DFL);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  close(ends[0]);
  const Descriptor pipe(ends[1]);
  LineWriter writer([&](std::string_view line) { return WriteLine(pipe.get(), line); });
  writer.Write("a warning\n");
  while (writer.lost() == 0) writer.Flush();
  EXPECT_EQ(writer.lost(), 1);
  std::signal(SIGPIPE, before);
}

}  // namespace
}  // namespace tariff
