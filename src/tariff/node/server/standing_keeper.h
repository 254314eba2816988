#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tariff/join/machine_folder.h"
#include "tariff/node/server/standing.h"

namespace tariff::server {

// A server's Standing, kept in step with its folder. Any thread may use it.
class StandingKeeper {
 public:
  explicit StandingKeeper(join::MachineFolder& folder);

  // Has the folder heed what another machine knows. It touches the disk only if that shows the folder to be
  // old.
  absl::Status Learn(const join::Registry& news);
  void OnListened();
  void OnHost(const std::string& id);
  // Returns whether the server has begun or ceased to answer.
  bool OnServer(const std::string& address, std::optional<Report> report);
  void OnQuorum(const join::Registry& registry);
  absl::Status Overrule();
  // Whether this server could use a vote, and what else it waits for.
  void SetState(bool fit, std::string wait);

  Standing::Verdict Judge();
  // Unavailable while the server answers no operator. Neither of these two waits for the disk.
  absl::Status CheckAnswers() const;
  int setbacks() const;
  Report report() const;
  // By address, of the servers that answer.
  std::map<std::string, Report> heard() const;

 private:
  absl::Status Conclude();

  join::MachineFolder& folder_;
  mutable std::mutex mutex_;
  Standing standing_;
  // What the mark's file was last written for.
  std::optional<std::pair<Mark, std::map<std::string, bool>>> saved_;
  bool fit_ = false;
  std::string other_wait_;
  // It is written under both mutexes.
  mutable std::mutex verdict_mutex_;
  Standing::Verdict verdict_;
};

}  // namespace tariff::server
