#include "tariff/models/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

constexpr size_t kMostManifestBytes = 1 << 20;
// A file is seen and then loaded, and once more if it turns out to have external data.
constexpr int kLooksToLoad = 4;
// A server may give a misfit's codes for a passing fault.
constexpr int kTriesOfAMisfit = 5;
constexpr int kMostLooksARetry = 10;
constexpr int kRestsALoad = 50;
// Sooner than a host's pace turns stale.
constexpr int kLooksUnrun = 8;
// After requests have fitted only the new file for this long.
constexpr Duration kEarlierKept = std::chrono::hours(1);

std::string Subject(const std::string& name, const ScorerSpec& spec) {
  return absl::StrCat("the scorer ", name, " (", spec.file, spec.model, spec.file.empty() ? " at " : "",
                      spec.server, ")");
}

// Made-up items may lie outside what a model is for, so these count only against one that did better.
absl::Status CheckNoWorse(const Checked& next, const Checked& served) {
  if (served.gave_numbers && next.warm() && !next.gave_numbers)
    return absl::FailedPreconditionError("it scores every made-up item as NaN");
  if (served.warm() && !next.warm() && served.mapping.spec() == next.mapping.spec()) {
    return absl::FailedPreconditionError(
        "it fails on made-up items; if it takes only some values, state a sample");
  }
  return absl::OkStatus();
}

void RetimeIfUnrun(const Shelf::Version& version) {
  const bool wanted = version.used_at.load() > Now() - kLooksUnrun * Shelf::kLookPeriod;
  if (!version.warm() || !version.mapping.whole() || !wanted || ++version.looks_unrun < kLooksUnrun) return;
  version.looks_unrun = 0;
  if (const std::optional<double> item_us = Retime(version)) version.latest_item_us = *item_us;
}

}  // namespace

absl::StatusOr<std::string> Shelf::ReadManifest() const {
  return ReadFile(folder_ / kManifestName, kMostManifestBytes);
}

absl::Status Shelf::Start() {
  const absl::StatusOr<std::string> text = ReadManifest();
  if (!text.ok()) return text.status();
  if (absl::Status adopted = Adopt(*text); !adopted.ok()) return adopted;
  seen_ = parsed_ = *text;
  absl::Status missing;
  for (auto& [name, slot] : slots_) {
    absl::Status fault;
    slot.retry_at = 0;
    for (int looks = 0; looks < kLooksToLoad && fault.ok() && !slot.served; ++looks)
      fault = Update(name, slot);
    if (slot.served) continue;
    const std::string cause =
        absl::StrCat(Subject(name, slot.spec), ": ", fault.ok() ? "it is changing" : fault.message());
    const bool misfit = slot.failures >= kTriesOfAMisfit &&
                        (absl::IsInvalidArgument(fault) || absl::IsFailedPrecondition(fault));
    if (slot.spec.server.empty() ? !fault.ok() : misfit) return {fault.code(), cause};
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
  for (auto& [name, slot] : slots_) {
    if (slot.earlier && slot.served->used_at.load() > slot.earlier->used_at.load() + kEarlierKept)
      slot.earlier.reset();
    UpdateAndLog(name, slot);
    if (slot.served) RetimeIfUnrun(*slot.served);
  }
  Publish();
  std::erase_if(versions_, [](const auto& version) { return version.use_count() == 1; });
}

void Shelf::HeedAlarms() {
  for (auto& [name, slot] : slots_) {
    if (slot.served && !slot.spec.server.empty() && slot.served->mapping.model().TakeAlarm())
      UpdateAndLog(name, slot);
  }
}

void Shelf::UpdateAndLog(const std::string& name, Slot& slot) {
  const absl::Status fault = Update(name, slot);
  // A retry's text may differ by as little as the name of a temporary folder.
  if (fault.ok() || (slot.failures > 1 && !slot.complaint.empty())) return;
  const std::string complaint =
      absl::StrCat(fault.message(), "; ", slot.served ? "its earlier model stays" : "it gets no work");
  if (std::exchange(slot.complaint, complaint) != complaint)
    spdlog::error("{}: {}", Subject(name, slot.spec), complaint);
}

absl::Status Shelf::Adopt(const std::string& manifest_text) {
  absl::StatusOr<Manifest> manifest = ParseManifest(manifest_text, folder_ / kManifestName);
  if (!manifest.ok()) return manifest.status();
  adopted_ = manifest_text;
  answer_items_ = manifest->answer_items;
  products_answer_items_ = manifest->products_answer_items;
  std::erase_if(slots_, [&](const auto& slot) { return !manifest->scorers.contains(slot.first); });
  for (auto& [name, spec] : manifest->scorers) {
    if (!spec.file.empty()) spec.file = folder_ / spec.file;
    Slot& slot = slots_[name];
    if (slot.spec == spec) continue;
    slot.spec = spec;
    slot.source = open_(spec);
    slot.seen = slot.loaded = std::nullopt;
  }
  return absl::OkStatus();
}

absl::Status Shelf::Update(const std::string& name, Slot& slot) {
  if (!slot.source.ok()) return slot.source.status();
  const absl::StatusOr<std::string> stamp = (*slot.source)->Stamp();
  const std::optional<std::string> offered = stamp.ok() ? std::optional(*stamp) : std::nullopt;
  const bool changed = std::exchange(slot.seen, offered) != offered;
  if (changed) slot.retry_at = slot.failures = 0;
  if (slot.served) {
    Model& model = slot.served->mapping.model();
    if (offered && offered == slot.loaded && !model.Outdated()) return absl::OkStatus();
    if (!model.Remains()) {
      slot.served.reset();
      slot.complaint.clear();
      Publish();
    }
  }
  if (!stamp.ok() || (changed && slot.spec.server.empty()) || looks_ < slot.retry_at) return stamp.status();
  const Time began = Now();
  absl::Status loaded = Load(name, slot);
  slot.failures = loaded.ok() ? 0 : slot.failures + 1;
  // Loads are not metered, and a large file's is long.
  const int64_t rest = slot.spec.server.empty() ? (Now() - began) * kRestsALoad / kLookPeriod : 0;
  if (!loaded.ok()) slot.retry_at = looks_ + std::min(slot.failures, kMostLooksARetry) + rest;
  return loaded;
}

absl::Status Shelf::Load(const std::string& name, Slot& slot) {
  ModelSource& source = **slot.source;
  const bool is_file = slot.spec.server.empty();
  // The stamp is the same before and after this, so the two lay on the disk together.
  if (is_file && ReadManifest().value_or("") != adopted_) return absl::OkStatus();
  absl::StatusOr<std::unique_ptr<Model>> model = source.Load();
  // It has changed meanwhile, or has turned out to have more files, which may still be changing.
  if (is_file && source.Stamp().value_or("") != slot.seen) return absl::OkStatus();
  if (!model.ok()) return model.status();
  absl::StatusOr<Checked> checked = WarmUp(slot.spec, *std::move(model));
  if (!checked.ok()) return checked.status();
  // The version that answered may be newer than the metadata by which it was checked.
  if (!is_file && source.Stamp().value_or("") != slot.seen) return absl::OkStatus();
  if (absl::Status compared = slot.served ? CheckNoWorse(*checked, *slot.served) : absl::OkStatus();
      !compared.ok())
    return compared;
  Serve(name, slot, *std::move(checked));
  return absl::OkStatus();
}

void Shelf::Serve(const std::string& name, Slot& slot, Checked checked) {
  const VersionPtr next = versions_.emplace_back(std::make_shared<const Version>(std::move(checked)));
  const VersionPtr before = std::exchange(slot.served, next);
  const auto takes_others = [&](const VersionPtr& version) {
    return version && slot.spec.server.empty() && version->mapping.spec() == slot.spec &&
           version->mapping.model().signature().inputs != next->mapping.model().signature().inputs;
  };
  if (!takes_others(slot.earlier)) slot.earlier.reset();
  if (takes_others(before) && (!slot.earlier || before->used_at.load() != kLongAgo)) slot.earlier = before;
  slot.loaded = slot.seen;
  slot.complaint.clear();
  Publish();
  const std::string subject = Subject(name, slot.spec);
  if (next->warm()) {
    spdlog::info("{} is loaded and warm, at {:.3g} us an item", subject, next->item_us);
  } else {
    spdlog::warn("{} is loaded but cold, since an input of any width has no sample", subject);
  }
  if (slot.earlier)
    spdlog::warn("{} has other inputs, so its earlier model stays for requests that fit only that", subject);
}

void Shelf::Publish() {
  Stock next{answer_items_, {}, products_answer_items_};
  for (const auto& [name, slot] : slots_) {
    if (slot.served) next.scorers[name] = {slot.served, slot.earlier};
  }
  const std::lock_guard lock(mutex_);
  if (next == *stock_) return;
  stock_ = std::make_shared<const Stock>(std::move(next));
  ++revision_;
}

std::shared_ptr<const Shelf::Stock> Shelf::stock() const {
  const std::lock_guard lock(mutex_);
  return stock_;
}

}  // namespace tariff::models
