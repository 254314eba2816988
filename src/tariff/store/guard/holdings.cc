#include "tariff/store/guard/holdings.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include <ranges>
#include "absl/functional/function_ref.h"
#include "tariff/disk/files.h"
#include "tariff/mesh/store.h"
#include "tariff/store/checksum.h"
#include "tariff/store/schema.h"
#include "tariff/store/seal.h"

namespace tariff::store {
namespace {

using Sums = google::protobuf::Map<uint64_t, uint32_t>;

// The pages that say which transaction the file is at, on a machine with the largest pages.
constexpr size_t kHeadSize = 128 << 10;
// A record may leave this much of its pages unused.
constexpr int64_t kSlack = 4096;
// A refill by release 0.1.0 passes over this many versions. It makes no entry, and goes on naming a change
// that the store may lack.
constexpr uint64_t kUnmarkedLeap = 1 << 20;

std::string_view ValueOf(const Keyspace& keys, const std::string& key) {
  const auto found = keys.values.find(key);
  return found == keys.values.end() ? std::string_view() : found->second;
}

std::pair<uint64_t, uint64_t> Span(const Sums& sums) {
  std::pair<uint64_t, uint64_t> span(UINT64_MAX, 0);
  for (const auto& [number, sum] : sums) span = {std::min(span.first, number), std::max(span.second, number)};
  return span;
}

const Sums& ModelsOf(const Holdings& holdings, const std::string& product) {
  if (product == kDefaultProduct) return holdings.models();
  const auto found = holdings.products().find(product);
  return (found != holdings.products().end() ? found->second : Holdings::Models::default_instance()).models();
}

void AddModel(const ModelName& name, uint32_t sum, Holdings& holdings) {
  Sums& sums = name.product == kDefaultProduct
                   ? *holdings.mutable_models()
                   : *(*holdings.mutable_products())[name.product].mutable_models();
  sums[name.number] = sum;
}

bool AnyProduct(const Holdings& holdings, absl::FunctionRef<bool(const std::string&)> holds) {
  return holds(std::string(kDefaultProduct)) ||
         std::ranges::any_of(holdings.products(), [&](const auto& one) { return holds(one.first); });
}

// Each change names the one before it, back to a break such as a restore, or to the oldest that is kept.
bool IsChained(const wire::State& newest, const std::map<uint64_t, uint64_t>& previous) {
  std::pair<uint64_t, uint64_t> link(newest.version(), newest.change().version());
  const auto may_be_break = [&] { return link.second == 0 || link.first >= link.second + kUnmarkedLeap; };
  for (const auto& entry : std::views::reverse(previous)) {
    if (entry.first != link.second) return may_be_break();
    link = entry;
  }
  return !previous.empty() || may_be_break();
}

bool Lacks(const Holdings& later, const Holdings& earlier) {
  const auto lacks = [](const Sums& kept, const Sums& before, uint64_t from) {
    return std::ranges::any_of(
        before, [&](const auto& one) { return one.first >= from && !kept.contains(one.first); });
  };
  const auto lacks_model = [&](const std::string& product) {
    const uint64_t newest = Span(ModelsOf(later, product)).second;
    return lacks(ModelsOf(later, product), ModelsOf(earlier, product),
                 newest + 1 - std::min(newest, KeptModels(product)));
  };
  return later.version() < earlier.version() ||
         lacks(later.history(), earlier.history(),
               later.history().empty() ? 0 : Span(later.history()).first) ||
         AnyProduct(earlier, lacks_model);
}

// Only entries without a seal can differ and yet pass for sound.
bool Differ(const Holdings& a, const Holdings& b) {
  const auto differ = [](const Sums& some, const Sums& others) {
    return std::ranges::any_of(some, [&](const auto& one) {
      return others.contains(one.first) && others.at(one.first) != one.second;
    });
  };
  return differ(a.history(), b.history()) || AnyProduct(a, [&](const std::string& product) {
           return differ(ModelsOf(a, product), ModelsOf(b, product));
         });
}

// Release 3.4 leaves a seed's private member there, and 3.5 before 3.5.20 records no promotion. A learner may
// also be a true one, which passes.
bool HasStaleMembers(const Keyspace& keys) {
  if (!keys.release.starts_with("3.4.") && !keys.release.starts_with("3.5.")) return false;
  std::set<std::string> addresses;
  return std::ranges::any_of(keys.members, [&](const std::string& text) {
    auto member = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
    if (!member.is_object()) return true;
    const std::string urls =
        member["peerURLs"].dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    return member["isLearner"] == true || urls.starts_with(R"(["unix:)") || !addresses.insert(urls).second;
  });
}

}  // namespace

Holdings TakeStock(const Keyspace& keys) {
  const google::protobuf::LogSilencer of_bad_strings;
  Holdings holdings;
  holdings.set_stale_members(HasStaleMembers(keys));
  bool sound = keys.whole;
  std::map<uint64_t, uint64_t> previous;
  for (const auto& [key, value] : keys.values) {
    if (const std::optional<uint64_t> version = NumberIn(key, kHistoryPrefix)) {
      const absl::StatusOr<wire::State> entry = OutlineOf(value);
      if (!entry.ok() || entry->version() != *version) {
        sound = false;
        continue;
      }
      (*holdings.mutable_history())[*version] = Checksum(value);
      previous[*version] = entry->change().previous_version();
      holdings.set_version(*version);
    } else if (const std::optional<ModelName> model = ModelAt(key)) {
      const bool broken = !IsModel(value, *model);
      if (!broken) AddModel(*model, Checksum(value), holdings);
      sound &= !broken;
    } else if (key != kStateKey && IsSealed(value)) {
      // It is its key that is damaged.
      sound = false;
    }
  }
  const std::string_view number = ValueOf(keys, kVersionKey);
  const std::string_view state = ValueOf(keys, kStateKey);
  if (number.empty() && state.empty()) {
    sound &= previous.empty() && (!keys.used || !keys.values.empty());
  } else if (const absl::StatusOr<wire::State> newest = OutlineOf(state);
             newest.ok() && IsVersion(state, number)) {
    holdings.set_version(std::max(holdings.version(), newest->version()));
    holdings.set_fleet(newest->fleet());
    sound &= holdings.version() == newest->version() && IsChained(*newest, previous);
  } else if (newest.ok() && IsSealed(state)) {
    holdings.set_version(std::max(holdings.version(), newest->version()));
    holdings.set_harm(Holdings::MISCOUNTS);
    return holdings;
  } else {
    sound = false;
  }
  if (!sound) holdings.set_harm(Holdings::DAMAGED);
  return holdings;
}

std::optional<Holdings> TakeStockOfFile(const std::filesystem::path& file) {
  const std::string bytes = ReadFile(file).value_or("");
  std::string head(std::min(kHeadSize, bytes.size()), 0);
  std::ifstream(file, std::ios::binary).read(head.data(), std::ssize(head));
  const Holdings holdings = TakeStock(ReadKeyspace(bytes));
  if (holdings.harm() != Holdings::NONE && !bytes.starts_with(head)) return std::nullopt;
  return holdings;
}

bool Covers(const Holdings& later, const Holdings& earlier) {
  return !Lacks(later, earlier) && !Differ(later, earlier);
}

bool Refute(const std::vector<Holdings>& witnesses, const Holdings& own) {
  const auto against =
      std::ranges::count_if(witnesses, [&](const Holdings& other) { return Differ(own, other); });
  return against > 1 + std::ssize(witnesses) - against ||
         std::ranges::any_of(witnesses, [&](const Holdings& other) { return Lacks(own, other); });
}

std::map<std::string, std::string> Salvage(const Keyspace& keys) {
  const Holdings holdings = TakeStock(keys);
  std::map<std::string, std::string> values;
  for (const auto& [key, value] : keys.values) {
    const std::optional<uint64_t> version = NumberIn(key, kHistoryPrefix);
    const std::optional<ModelName> model = ModelAt(key);
    if ((version && holdings.history().contains(*version)) ||
        (model && ModelsOf(holdings, model->product).contains(model->number)))
      values[key] = value;
  }
  if (holdings.version() == 0) return values;
  const std::string number = values[kVersionKey] = Digits(holdings.version());
  values[kStateKey] =
      ValueOf(keys, holdings.history().contains(holdings.version()) ? kHistoryPrefix + number : kStateKey);
  return values;
}

std::optional<uint64_t> Overflow(const Keyspace& keys, int64_t bytes) {
  for (const auto& [key, value] : keys.values) {
    if (!key.starts_with(kHistoryPrefix)) bytes -= std::ssize(key) + std::ssize(value);
  }
  bool newest = true;
  for (const auto& [key, value] : std::views::reverse(keys.values)) {
    const std::optional<uint64_t> version = NumberIn(key, kHistoryPrefix);
    if (!version) continue;
    bytes -= std::ssize(value) + kSlack;
    if (!std::exchange(newest, false) && bytes < 0) return version;
  }
  return std::nullopt;
}

}  // namespace tariff::store
