#include "tariff/node/server/sole_voter.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"

namespace tariff::server {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkFile = "sole-voter";

// Renaming the file, or changing its owner, leaves this as it is. Inodes' numbers are reused, and on some
// network disks change with each mount, so they serve only where no time of creation is kept.
absl::StatusOr<std::string> BirthOf(const fs::path& file) {
  struct statx facts {};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_INO, &facts) != 0)
    return absl::ErrnoToStatus(errno, "cannot read " + file.string());
  if ((facts.stx_mask & STATX_BTIME) == 0) return absl::StrCat("inode ", facts.stx_ino, "\n");
  return absl::StrCat("created ", facts.stx_btime.tv_sec, " s ", facts.stx_btime.tv_nsec, " ns\n");
}

absl::Status Mark(const fs::path& file) {
  const fs::path draft = file.string() + ".part";
  const absl::Status made = WriteFile(draft, "");
  const absl::StatusOr<std::string> birth = made.ok() ? BirthOf(draft) : made;
  absl::Status kept = birth.ok() ? WriteFile(draft, *birth) : birth.status();
  if (kept.ok()) kept = SyncTree(file.parent_path());
  if (kept.ok() && std::rename(draft.c_str(), file.c_str()) != 0)
    return absl::ErrnoToStatus(errno, "cannot write " + file.string());
  return kept;
}

absl::Status Claim(const fs::path& file, const std::string& doubt) {
  const absl::StatusOr<std::string> stated = ReadFile(file);
  if (absl::IsNotFound(stated.status())) return Mark(file);
  const absl::StatusOr<std::string> birth = stated.ok() ? BirthOf(file) : stated;
  if (!birth.ok() || (*birth == *stated && doubt.empty())) return birth.status();
  return absl::FailedPreconditionError(
      absl::StrCat(file.parent_path().string(), *birth == *stated ? " may be" : " is",
                   " a copy from when this was the only voter, so it waits to hear from the others. ", doubt,
                   "If this fleet has never had three servers, or those are lost with their changes, delete ",
                   file.string()));
}

// A sentence that says why other servers may vote by now, or nothing.
std::string Doubt(const join::Registry& registry, const std::set<std::string>& running) {
  if (!registry.growth_proof().empty()) return "A host has seen three servers vote. ";
  for (const join::Machine& server : join::Servers(registry)) {
    if (!server.votes() && !running.contains(server.id()))
      return absl::StrCat("It does not hear ", join::Describe(server), ". ");
  }
  return "";
}

}  // namespace

absl::Status MarkSoleVoter(const fs::path& folder) { return Mark(folder / kMarkFile); }

absl::Status SoleVote::Check(const join::Registry& registry, const std::set<std::string>& running) {
  const fs::path file = folder_ / kMarkFile;
  const std::vector<join::Machine> voters = join::Voters(registry);
  if (voters.size() != 1 || voters.front().id() != id_) {
    // A copy that is later written over the folder then makes a new file.
    unlink(file.c_str());
    return absl::OkStatus();
  }
  if (claimed_ && registry.growth_proof() == growth_proof_) return absl::OkStatus();
  absl::Status claim = Claim(file, Doubt(registry, running));
  claimed_ = claim.ok();
  growth_proof_ = registry.growth_proof();
  return claim;
}

}  // namespace tariff::server
