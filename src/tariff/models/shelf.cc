#include "tariff/models/shelf.h"

#include <spdlog/spdlog.h>

#include "absl/strings/str_cat.h"
#include "tariff/disk/files.h"
#include "tariff/models/warm_up.h"

namespace tariff::models {
namespace {

constexpr size_t kMostManifestBytes = 1 << 20;

std::string Subject(const std::string& name, const ScorerSpec& spec) {
  return absl::StrCat("the scorer ", name, " (", spec.file, spec.model, spec.file.empty() ? " at " : "",
                      spec.server, ")");
}

}  // namespace

absl::Status Shelf::Start() {
  const absl::StatusOr<std::string> text = ReadFile(folder_ / kManifestName, kMostManifestBytes);
  if (!text.ok()) return text.status();
  if (absl::Status adopted = Adopt(*text); !adopted.ok()) return adopted;
  seen_ = judged_ = *text;
  for (auto& [name, slot] : slots_) {
    while (!slot.served) {
      slot.judged.reset();
      if (const absl::Status fault = Update(name, slot); !fault.ok())
        return {fault.code(), absl::StrCat(Subject(name, slot.spec), ": ", fault.message())};
    }
  }
  Publish();
  return absl::OkStatus();
}

void Shelf::Refresh() {
  const absl::StatusOr<std::string> text = ReadFile(folder_ / kManifestName, kMostManifestBytes);
  const std::string stamp = text.ok() ? *text : text.status().ToString();
  if (std::exchange(seen_, stamp) == stamp && std::exchange(judged_, stamp) != stamp) {
    if (const absl::Status adopted = text.ok() ? Adopt(*text) : text.status(); !adopted.ok())
      spdlog::error("{}; the scorers stay as they were", std::string(adopted.message()));
  }
  for (auto& [name, slot] : slots_) {
    const std::string complaint(Update(name, slot).message());
    if (!complaint.empty() && std::exchange(slot.complaint, complaint) != complaint) {
      spdlog::error("{}: {}; {}", Subject(name, slot.spec), complaint,
                    slot.served ? "its earlier model stays" : "it gets no work");
    }
    Publish();
  }
  std::erase_if(versions_, [](const auto& version) { return version.use_count() == 1; });
}

absl::Status Shelf::Adopt(const std::string& manifest_text) {
  absl::StatusOr<Manifest> manifest = ParseManifest(manifest_text, folder_ / kManifestName);
  if (!manifest.ok()) return manifest.status();
  answer_items_ = manifest->answer_items;
  products_answer_items_ = manifest->products_answer_items;
  std::erase_if(slots_, [&](const auto& slot) { return !manifest->scorers.contains(slot.first); });
  for (auto& [name, spec] : manifest->scorers) {
    if (!spec.file.empty()) spec.file = folder_ / spec.file;
    Slot& slot = slots_[name];
    if (slot.spec == spec) continue;
    slot.spec = spec;
    slot.source = open_(spec);
    slot.seen = slot.judged = std::nullopt;
  }
  return absl::OkStatus();
}

absl::Status Shelf::Update(const std::string& name, Slot& slot) {
  if (!slot.source.ok()) return slot.source.status();
  const absl::StatusOr<std::string> stamp = (*slot.source)->Stamp();
  if (!stamp.ok()) {
    if (slot.served && slot.served->spec() == slot.spec) slot.served.reset();
    slot.seen = slot.judged = std::nullopt;
    return stamp.status();
  }
  if (std::exchange(slot.seen, *stamp) != *stamp || slot.judged == *stamp) return absl::OkStatus();
  return Load(name, slot);
}

absl::Status Shelf::Load(const std::string& name, Slot& slot) {
  ModelSource& source = **slot.source;
  absl::StatusOr<std::unique_ptr<Model>> model = source.Load();
  // It has changed meanwhile, or has turned out to have more files, which may still be changing.
  if (source.Stamp().value_or("") != slot.seen) return absl::OkStatus();
  absl::StatusOr<Mapping> mapping = model.ok() ? Mapping::Make(slot.spec, *std::move(model)) : model.status();
  const absl::StatusOr<WarmUpReport> warm = mapping.ok() ? WarmUp(*mapping) : mapping.status();
  if (!absl::IsUnavailable(warm.status())) slot.judged = slot.seen;
  if (!warm.ok()) return warm.status();
  // Made-up items may lie outside what a model is for, so this counts only against one that did better.
  if (slot.served && slot.gave_numbers && warm->item_us > 0 && !warm->gave_numbers)
    return absl::FailedPreconditionError("it scores every made-up item as NaN");
  slot.served = versions_.emplace_back(std::make_shared<const Mapping>(*std::move(mapping)));
  slot.gave_numbers = warm->gave_numbers;
  slot.complaint.clear();
  if (warm->item_us > 0) {
    spdlog::info("{} is loaded and warm, at {:.3g} us an item", Subject(name, slot.spec), warm->item_us);
  } else {
    spdlog::warn("{} is loaded but cold, since an input of any width has no sample",
                 Subject(name, slot.spec));
  }
  return absl::OkStatus();
}

void Shelf::Publish() {
  Stock next{answer_items_, {}, products_answer_items_};
  for (const auto& [name, slot] : slots_) {
    if (slot.served) next.scorers[name] = slot.served;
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
