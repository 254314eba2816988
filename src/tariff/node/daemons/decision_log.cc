#include "tariff/node/daemons/decision_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "tariff/disk/descriptor.h"
#include "tariff/net/log.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;

constexpr int kFormat = 1;

// Of the scorers that ran.
void AddCosts(const Catalog& catalog, const v1::Measured& measured, nlohmann::ordered_json& line) {
  for (int scorer = 0; scorer < std::min(measured.item_cost_us_size(), catalog.scorer_count()); ++scorer) {
    if (!(measured.item_cost_us(scorer) > 0)) continue;
    const std::string& name = catalog.scorers()[scorer].name;
    line["item_cost_us"][name] = measured.item_cost_us(scorer);
    if (scorer >= std::min(measured.pace_size(), measured.call_us_size())) continue;
    line["pace"][name] = measured.pace(scorer);
    line["call_us"][name] = measured.call_us(scorer);
  }
}

void AddReasons(const Decision& decision, nlohmann::ordered_json& line) {
  const wire::Study& study = *decision.work.bid.study;
  line["model"] = decision.work.bid.model;
  line["holdout"] = study.holdout();
  if (study.candidate()) line["staged"] = true;
  line["propensity"] = decision.work.bid.propensity.value_or(1);
  if (study.has_explored_depth() && std::cmp_less(study.explored_depth(), decision.catalog.depth_count())) {
    line["explored_depth"] = decision.catalog.depths()[study.explored_depth()].name;
  }
  if (decision.refusal) line["refused"] = absl::AsciiStrToLower(v1::Refusal::Reason_Name(*decision.refusal));
  if (!decision.answer.has_explanation()) return;
  const v1::Explanation& explanation = decision.answer.explanation();
  line["stop"] = absl::AsciiStrToLower(v1::Explanation::Stop_Name(explanation.stop()));
  const auto next = std::ranges::find(explanation.steps(), false, &v1::Explanation::Step::bought);
  if (next == explanation.steps().end()) return;
  line["next_step"] = {{"depth", next->depth()}, {"worth", next->worth()}, {"cost_ms", next->cost_ms()}};
}

class RotatingFile {
 public:
  RotatingFile(fs::path path, size_t max_bytes) : path_(std::move(path)), max_bytes_(max_bytes) {}

  absl::Status Open() {
    file_ = Descriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
    return file_ ? absl::OkStatus() : Failure();
  }

  absl::Status Append(std::string_view line) {
    if (file_ && !HasItsName()) file_ = Descriptor();
    struct stat file {};
    if (file_ && fstat(file_.get(), &file) == 0 && file.st_size + line.size() > max_bytes_) {
      const fs::path older = fs::path(path_).replace_extension(".1" + path_.extension().string());
      if (rename(path_.c_str(), older.c_str()) != 0 && errno != ENOENT) return Failure();
      file_ = Descriptor();
    }
    if (!file_ && !Open().ok()) return Failure();
    return WriteLine(file_.get(), line) ? absl::OkStatus() : Failure();
  }

 private:
  // False once a tool such as logrotate has moved or deleted it.
  bool HasItsName() const {
    struct stat own {};
    struct stat named {};
    return fstat(file_.get(), &own) == 0 && stat(path_.c_str(), &named) == 0 && own.st_dev == named.st_dev &&
           own.st_ino == named.st_ino;
  }

  absl::Status Failure() const {
    return absl::InvalidArgumentError("cannot write " + path_.string() + ": " +
                                      std::generic_category().message(errno));
  }

  const fs::path path_;
  const size_t max_bytes_;
  Descriptor file_;
};

}  // namespace

absl::StatusOr<std::shared_ptr<DecisionLog>> DecisionLog::Open(const fs::path& file, size_t max_bytes) {
  std::error_code reported_below;
  fs::create_directories(file.parent_path(), reported_below);
  const auto rotating = std::make_shared<RotatingFile>(file, max_bytes / 2);
  if (absl::Status status = rotating->Open(); !status.ok()) return status;
  return std::make_shared<DecisionLog>([rotating](std::string_view line) {
    const absl::Status status = rotating->Append(line);
    if (!status.ok()) WarnRarely(std::string(status.message()));
    return status.ok();
  });
}

void DecisionLog::Write(const Decision& decision) {
  const frame::Request& request = decision.work.request;
  std::vector<double> features(request.features.size());
  request.features.CopyTo(features.data());
  const v1::Answer& answer = decision.answer;
  const wire::Study& study = *decision.work.bid.study;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  nlohmann::ordered_json line = {{"format", kFormat},
                                 {"unix_ms", std::chrono::floor<std::chrono::milliseconds>(now).count()},
                                 {"request_id", request.request_id},
                                 {"user_id", request.user_id},
                                 {"product", decision.catalog.product()},
                                 {"surface", request.surface},
                                 {"value", request.value},
                                 {"features", features},
                                 {"depth", answer.depth()},
                                 {"host", answer.host()},
                                 {"version", answer.version()},
                                 {"price", answer.price()},
                                 {"explored", study.has_explored_depth()},
                                 {"retry", decision.work.attempt.retry},
                                 {"blind", decision.work.bid.blind}};
  if (!request.traceparent.empty()) line["traceparent"] = request.traceparent;
  if (answer.has_quality()) line["quality"] = answer.quality();
  if (answer.measured().has_baseline_quality())
    line["baseline_quality"] = answer.measured().baseline_quality();
  AddCosts(decision.catalog, answer.measured(), line);
  if (answer.first_stages() > 0) {
    line["first_host"] = answer.first_host();
    line["first_stages"] = answer.first_stages();
  }
  AddReasons(decision, line);
  if (!answer.shadow_depth().empty()) line["shadow_depth"] = answer.shadow_depth();
  for (int depth = 0;
       depth < std::min(static_cast<int>(decision.work.bid.gain.size()), decision.catalog.depth_count());
       ++depth) {
    line["estimated_gain"][decision.catalog.depths()[depth].name] = decision.work.bid.gain[depth];
  }
  lines_.Write(line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

}  // namespace tariff
