#include "tariff/net/log.h"

#include <google/protobuf/stubs/logging.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "tariff/net/errands.h"
#include "tariff/net/line_writer.h"
#include "tariff/net/loop.h"

namespace tariff {
namespace {

constexpr Duration kPeriod = std::chrono::seconds(10);
constexpr size_t kLinesPerPeriod = 30;

// This and the statics below are never destroyed, because threads may log while the process exits.
LineWriter& StandardError() {
  static LineWriter* const writer = [] {
    std::atexit(FlushLog);
    return new LineWriter([](std::string_view line) { return WriteLine(STDERR_FILENO, line); });
  }();
  return *writer;
}

class Sink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    StandardError().Write({line.data(), line.size()});
  }
  void flush_() override {}
};

const std::shared_ptr<spdlog::logger>& Logger() {
  static const auto* const logger =
      new std::shared_ptr(std::make_shared<spdlog::logger>("", std::make_shared<Sink>()));
  return *logger;
}

}  // namespace

void WarnRarely(const std::string& text) {
  static std::mutex mutex;
  static auto& said = *new absl::flat_hash_set<std::string>;
  static Time since = kLongAgo;
  const std::lock_guard lock(mutex);
  if (const Time now = Now(); now - since > kPeriod) {
    said.clear();
    since = now;
  }
  if (said.size() == kLinesPerPeriod || !said.insert(text).second) return;
  std::string line = text;
  std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
  Logger()->warn("{}{}", line,
                 said.size() == kLinesPerPeriod ? " (further warnings are dropped for a few seconds)" : "");
}

void Inform(const std::string& text) { Logger()->info(text); }

void Print(std::string line) {
  RunErrand([line = std::move(line)] {
    FlushLog();
    WriteLine(STDOUT_FILENO, line + "\n");
  });
}

void FlushLog() { StandardError().Flush(); }
size_t LostLogLines() { return StandardError().lost(); }

void SetUpLog(std::string_view level) {
  spdlog::set_default_logger(Logger());
  spdlog::set_level(spdlog::level::from_str(std::string(level)));
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel /*level*/, const char* /*file*/, int /*line*/,
                                     const std::string& text) { WarnRarely(text); });
}

}  // namespace tariff
