#include "lab/real/recorder.h"

#include "fmt/format.h"

namespace tariff::lab {

Recorder::Recorder(const std::vector<std::unique_ptr<Load>>& loads, RunSink& sink)
    : loads_(loads), sink_(sink), thread_([this](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(10))) Move();
      }) {}

void Recorder::Finish() {
  thread_ = {};
  for (const std::unique_ptr<Load>& load : loads_) load->Stop();
  Move();
}

void Recorder::Move() {
  for (const std::unique_ptr<Load>& load : loads_) {
    for (const RecordRow& row : load->TakeRows()) {
      sink_.Add(row);
      ++(row.outcome == RecordRow::Outcome::kAnswered  ? answered_
         : row.outcome == RecordRow::Outcome::kRefused ? refused_
                                                       : lost_);
    }
  }
}

std::string Recorder::Tally() const {
  return fmt::format("{} answered, {} refused, {} lost", answered_.load(), refused_.load(), lost_.load());
}

}  // namespace tariff::lab
