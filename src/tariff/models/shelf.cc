#include "tariff/models/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>
#include <tuple>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

constexpr size_t kMostManifestBytes = 1 << 20;
// A file is seen and then loaded, and once more if it turns out to have external data.
constexpr int kLooksToLoad = 4;
constexpr Duration kStartStep = FromMillis(5);
// A server may give a misfit's codes for a passing fault.
constexpr int kTriesOfAMisfit = 5;
constexpr int kMostLooksARetry = 10;
constexpr int kRestsALoad = 50;
constexpr int kBriefItems = kTrialGrowth * kTrialGrowth;
// Sooner than a host's pace turns stale.
constexpr int kLooksUnrun = 8;
// After requests have needed only other versions for this long.
constexpr Duration kEarlierKept = std::chrono::hours(1);

std::string Subject(const std::string& name, const ScorerSpec& spec) {
  return absl::StrCat("the scorer ", name, " (", spec.file, spec.model, spec.file.empty() ? " at " : "",
                      spec.server, ")");
}

// A file with other inputs needs other dims, and the earlier one must stay all the same.
bool SameButForDims(ScorerSpec spec, const ScorerSpec& other) {
  spec.dims = other.dims;
  return spec == other;
}

void RetimeIfUnrun(const Shelf::Version& version) {
  const bool wanted = version.used_at.load() > Now() - kLooksUnrun * Shelf::kLookPeriod;
  if (!version.mapping.whole() || !wanted || ++version.looks_unrun < kLooksUnrun) return;
  version.looks_unrun = 0;
  if (const std::optional<double> item_us = Retime(version)) version.latest_item_us = *item_us;
}

}  // namespace

void Shelf::Backoff::OnFailure(int64_t look) { retry_at = look + std::min(++failures, kMostLooksARetry); }

bool Shelf::Slot::Serves() const { return !kept.empty() && !kept.front().rests; }

// Made-up items may lie outside what a model is for, so they count only against one that did better.
absl::Status Shelf::CheckNoWorse(const Checked& next, const Slot& slot) {
  if (next.gave_numbers || slot.kept.empty() || !slot.kept.front().version->gave_numbers ||
      slot.excused.contains(next.mapping.model().Version())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      "it scores every made-up item as NaN; if it takes only some values, state a sample");
}

absl::Status Shelf::CheckBriefly(const std::shared_ptr<Model>& model, const Slot& slot) {
  const absl::StatusOr<Checked> checked = WarmUp(slot.spec, model, kBriefItems);
  return checked.ok() ? CheckNoWorse(*checked, slot) : checked.status();
}

void Shelf::DropUnneeded(std::vector<Kept>& kept) {
  if (kept.empty()) return;
  const auto used_at = [](const Kept& one) { return one.version->used_at.load(); };
  const VersionPtr newest = kept.front().version;
  const Time last_use = used_at(std::ranges::max(kept, {}, used_at));
  std::erase_if(kept, [&](const Kept& one) {
    return one.version != newest &&
           (!SameButForDims(one.version->mapping.spec(), newest->mapping.spec()) ||
            newest->mapping.TakesAllOf(one.version->mapping) ||
            last_use > std::max(used_at(one), one.version->passed_at) + kEarlierKept);
  });
  if (kept.size() > kMostVersions)
    kept.erase(std::ranges::min_element(kept.begin() + 1, kept.end(), {}, used_at));
}

absl::StatusOr<std::string> Shelf::ReadManifest() const {
  return ReadFile(folder_ / kManifestName, kMostManifestBytes);
}

absl::Status Shelf::Start(Time until) {
  const absl::StatusOr<std::string> text = ReadManifest();
  if (!text.ok()) return text.status();
  if (absl::Status adopted = Adopt(*text); !adopted.ok()) return adopted;
  seen_ = parsed_ = *text;
  for (const auto& entry : slots_) {
    if (entry.second->busy) continue;
    TakeUpSpec(*entry.second);
    LookAt(entry.second, [this, name = entry.first](Slot& slot) {
      slot.at_start = absl::OkStatus();
      slot.loads.retry_at = 0;
      for (int looks = 0; looks < kLooksToLoad && slot.at_start.ok() && !slot.Serves(); ++looks)
        slot.at_start = Update(name, slot);
    });
  }
  const auto is_busy = [](const auto& entry) { return entry.second->busy.load(); };
  while (std::ranges::any_of(slots_, is_busy) && Now() < until) std::this_thread::sleep_for(kStartStep);
  absl::Status missing;
  for (const auto& [name, held] : slots_) {
    const Slot& slot = *held;
    if (slot.busy) {
      missing.Update(absl::UnavailableError(Subject(name, slot.wanted) + ": its checks have not ended"));
      continue;
    }
    const absl::Status& fault = slot.at_start;
    if (slot.Serves()) continue;
    const std::string cause =
        absl::StrCat(Subject(name, slot.spec), ": ", fault.ok() ? "it is changing" : fault.message());
    const bool misfit = slot.loads.failures >= kTriesOfAMisfit &&
                        (absl::IsInvalidArgument(fault) || absl::IsFailedPrecondition(fault));
    if (slot.spec.server.empty() ? !fault.ok() && !absl::IsUnavailable(fault) : misfit)
      return {fault.code(), cause};
    missing.Update(absl::UnavailableError(cause));
  }
  return missing;
}

void Shelf::Refresh() {
  ++looks_;
  const absl::StatusOr<std::string> text = ReadManifest();
  const std::string stamp = text.ok() ? *text : text.status().ToString();
  if (std::exchange(seen_, stamp) == stamp && std::exchange(parsed_, stamp) != stamp) {
    if (const absl::Status adopted = text.ok() ? Adopt(*text) : text.status(); !adopted.ok())
      spdlog::error("{}; the scorers stay as they were, and no file is loaded",
                    std::string(adopted.message()));
  }
  for (const auto& entry : slots_) {
    if (entry.second->busy) continue;
    TakeUpSpec(*entry.second);
    LookAt(entry.second, [this, name = entry.first](Slot& slot) {
      DropUnneeded(slot.kept);
      UpdateAndLog(name, slot);
      for (const Kept& kept : slot.kept) {
        if (!kept.rests) RetimeIfUnrun(*kept.version);
      }
      Publish(slot);
    });
  }
  Publish();
  // They are freed once the lock is.
  std::vector<VersionPtr> unused;
  const std::lock_guard lock(mutex_);
  std::erase_if(versions_, [&](const VersionPtr& version) {
    return version.use_count() == 1 && unused.emplace_back(version);
  });
}

void Shelf::LookAt(const std::shared_ptr<Slot>& slot, const std::function<void(Slot&)>& look) const {
  if (!runner_ || slot->spec.server.empty()) return look(*slot);
  slot->busy = true;
  runner_(slot->wanted.server, [slot, look] {
    look(*slot);
    slot->busy = false;
  });
}

void Shelf::HeedAlarms() {
  for (const auto& [key, slot] : slots_) {
    const auto alarms = [](const Kept& kept) { return kept.version->mapping.model().TakeAlarm(); };
    if (!slot->busy && !slot->spec.server.empty() && std::ranges::count_if(slot->kept, alarms) > 0)
      LookAt(slot, [this, name = key](Slot& alarmed) { UpdateAndLog(name, alarmed); });
  }
}

void Shelf::UpdateAndLog(const std::string& name, Slot& slot) {
  const absl::Status fault = Update(name, slot);
  // A retry's text may differ by as little as the name of a temporary folder.
  if (fault.ok() || (slot.loads.failures > 1 && !slot.complaint.empty())) return;
  std::string complaint(fault.message());
  // Any further lines are for pasting.
  complaint.insert(std::min(complaint.find('\n'), complaint.size()),
                   slot.Serves() ? "; its earlier model stays" : "; it gets no work");
  if (std::exchange(slot.complaint, complaint) != complaint)
    spdlog::error("{}: {}", Subject(name, slot.spec), complaint);
}

absl::Status Shelf::Adopt(const std::string& manifest_text) {
  absl::StatusOr<Manifest> manifest = ParseManifest(manifest_text, folder_ / kManifestName);
  if (!manifest.ok()) return manifest.status();
  adopted_ = manifest_text;
  const std::lock_guard lock(mutex_);
  answer_items_ = manifest->answer_items;
  products_answer_items_ = manifest->products_answer_items;
  std::erase_if(slots_, [&](const auto& slot) { return !manifest->scorers.contains(slot.first); });
  for (auto& [name, spec] : manifest->scorers) {
    if (!spec.file.empty()) spec.file = folder_ / spec.file;
    slots_.try_emplace(name, std::make_shared<Slot>()).first->second->wanted = spec;
  }
  return absl::OkStatus();
}

void Shelf::TakeUpSpec(Slot& slot) const {
  const ScorerSpec& spec = slot.wanted;
  if (slot.spec == spec) return;
  if (slot.spec.server != spec.server || slot.spec.model != spec.model) slot.excused.clear();
  slot.spec = spec;
  slot.source = open_(spec);
  slot.seen = slot.loaded = std::nullopt;
}

absl::Status Shelf::Update(const std::string& name, Slot& slot) {
  const absl::StatusOr<std::string> stamp = slot.source.ok() ? (*slot.source)->Stamp() : slot.source.status();
  const std::optional<std::string> offered = stamp.ok() ? std::optional(*stamp) : std::nullopt;
  const bool changed = std::exchange(slot.seen, offered) != offered;
  const auto up_to_date = [&] {
    return offered && offered == slot.loaded && slot.Serves() &&
           !slot.kept.front().version->mapping.model().Outdated();
  };
  if (changed) slot.loads = {};
  for (Kept& kept : slot.kept) {
    if (changed) kept.checks = {};
    if (&kept != &slot.kept.front() || !up_to_date()) RestOrWake(name, slot, kept);
  }
  if (!stamp.ok() || up_to_date() || (changed && slot.spec.server.empty()) || looks_ < slot.loads.retry_at)
    return stamp.status();
  const Time began = Now();
  absl::Status loaded = Load(name, slot);
  // Loads are not metered, and a large file's is long.
  const int64_t rest = slot.spec.server.empty() ? (Now() - began) * kRestsALoad / kLookPeriod : 0;
  if (loaded.ok()) {
    slot.loads = {};
  } else {
    slot.loads.OnFailure(looks_ + rest);
  }
  return loaded;
}

void Shelf::RestOrWake(const std::string& name, Slot& slot, Kept& kept) {
  const VersionPtr before = kept.version;
  const Mapping& mapping = before->mapping;
  if (!kept.rests && !mapping.model().Remains()) {
    kept.rests = true;
    slot.complaint.clear();
    Publish(slot);
  }
  if (!kept.rests || looks_ < kept.checks.retry_at) return;
  kept.checks.OnFailure(looks_);
  const std::shared_ptr<Model> again = mapping.model().Reopen();
  if (!again) return;
  absl::StatusOr<Checked> checked = WarmUp(mapping.spec(), again);
  if (!checked.ok() || (before->gave_numbers && !checked->gave_numbers)) return;
  kept = {std::make_shared<const Version>(*std::move(checked))};
  kept.version->used_at = before->used_at.load();
  slot.complaint.clear();
  Publish(slot);
  spdlog::info("{} has passed its checks again", Subject(name, mapping.spec()));
}

absl::Status Shelf::Load(const std::string& name, Slot& slot) {
  ModelSource& source = **slot.source;
  const bool is_file = slot.spec.server.empty();
  // The stamp is the same before and after this, so the two lay on the disk together.
  if (is_file && ReadManifest().value_or("") != adopted_) return absl::OkStatus();
  const absl::StatusOr<std::shared_ptr<Model>> model = source.Load();
  // It has changed meanwhile, or has turned out to have more files, which may still be changing.
  if (is_file && source.Stamp().value_or("") != slot.seen) return absl::OkStatus();
  if (!model.ok()) return model.status();
  // Requests for the version that serves wait behind a check's long runs, so a refused one must first pass
  // short ones.
  if (!is_file && slot.Serves() && slot.loads.failures > 0) {
    if (absl::Status brief = CheckBriefly(*model, slot); !brief.ok()) return brief;
  }
  absl::StatusOr<Checked> checked = WarmUp(slot.spec, *model);
  if (!checked.ok()) return checked.status();
  // The version that answered may be newer than the metadata by which it was checked.
  if (!is_file && source.Stamp().value_or("") != slot.seen) return absl::OkStatus();
  if (absl::Status compared = CheckNoWorse(*checked, slot); !compared.ok()) return compared;
  Serve(name, slot, *std::move(checked));
  return absl::OkStatus();
}

void Shelf::Serve(const std::string& name, Slot& slot, Checked checked) {
  const VersionPtr next = std::make_shared<const Version>(std::move(checked));
  if (!slot.spec.server.empty() && !next->gave_numbers) slot.excused.insert(next->mapping.model().Version());
  slot.kept.insert(slot.kept.begin(), Kept{next});
  DropUnneeded(slot.kept);
  slot.loaded = slot.seen;
  slot.complaint.clear();
  Publish(slot);
  const std::string subject = Subject(name, slot.spec);
  spdlog::info("{} is loaded and warm, at {:.3g} us an item", subject, next->item_us);
  if (slot.kept.size() > 1)
    spdlog::warn("{} has other inputs, so its earlier model stays for requests that fit only that", subject);
}

void Shelf::Publish(Slot& slot) {
  std::unique_lock lock(mutex_);
  slot.published.clear();
  for (const Kept& kept : slot.kept) {
    versions_.insert(kept.version);
    if (slot.Serves() && !kept.rests) slot.published.push_back(kept.version);
  }
  lock.unlock();
  Publish();
}

void Shelf::Publish() {
  const std::lock_guard lock(mutex_);
  Stock next{answer_items_, {}, products_answer_items_};
  for (const auto& [name, slot] : slots_) {
    if (!slot->published.empty()) next.scorers[name] = slot->published;
  }
  if (next == *stock_) return;
  stock_ = std::make_shared<const Stock>(std::move(next));
  ++revision_;
}

std::shared_ptr<const Shelf::Stock> Shelf::stock() const {
  const std::lock_guard lock(mutex_);
  return stock_;
}

}  // namespace tariff::models
