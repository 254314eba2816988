#include "tariff/membership/vows.h"

#include <algorithm>
#include <utility>

#include "tariff/budget/terms.h"
#include "tariff/economy/random.h"
#include "tariff/membership/placement.h"

namespace tariff::membership {
namespace {

using budget::FromStamp;
using budget::NoLonger;
using budget::NoShorter;

// A host goes by no vow that is older than the first, so every matcher still has all later ones.
constexpr Duration kOldest = 2 * kVowTerm;
constexpr Duration kKept = 3 * kVowTerm;
// Above that it gives no word on the host, until some have been forgotten.
constexpr size_t kMostVows = 256;

Duration Length(int64_t us) { return std::clamp(Duration(us), {}, kKept); }

}  // namespace

uint64_t VowKey(std::string_view name) { return Hash({"vow", name}); }

// It knows only that its predecessor's vows allowed the contacts.
Vows::Vows(Time started, uint64_t host, uint64_t seed)
    : started_(started), host_(host), made_{{Random::Mix(seed) >> 1, {}, started + kVowTerm}} {}

void Vows::Name(std::set<uint64_t> matchers) {
  if (matchers != made_.back().matchers)
    made_.push_back({made_.back().number + 1, std::move(matchers), kLongAgo});
}

wire::Vow Vows::Make(Time now, Version version) {
  made_.back().until = now + kVowTerm;
  std::erase_if(made_, [&](const Made& made) { return made.until <= now; });
  wire::Vow vow;
  vow.set_host(host_);
  vow.set_number(made_.back().number);
  vow.set_version(Number(version));
  vow.mutable_matchers()->Add(made_.back().matchers.begin(), made_.back().matchers.end());
  return vow;
}

void Vows::OnTaken(Matcher by, uint64_t number) {
  if (number > made_.back().number) return;
  std::erase_if(made_, [&](const Made& made) {
    return made.number < number && (by.contact || made.matchers.contains(by.key));
  });
}

Time Vows::FreeAt(Matcher source) const {
  Time free_at = kLongAgo;
  for (const Made& made : made_) {
    if (!source.contact && !made.matchers.contains(source.key)) free_at = std::max(free_at, made.until);
  }
  return free_at;
}

bool Vows::Vouch(std::span<const Word> words, Version version) const {
  const auto answers = [&](uint64_t key) {
    return std::ranges::any_of(words, [&](const Word& word) { return word.from.key == key; });
  };
  Time vowed_at = kLongAgo;
  Time all_ran_at = kLongAgo;
  for (const auto& [from, beat, heard_at] : words) {
    const wire::Vow& vow = beat->vow();
    if (Version{std::max(beat->version(), vow.version())} > version ||
        !std::ranges::all_of(vow.matchers(), answers))
      return false;
    all_ran_at = std::max(all_ran_at, heard_at - std::min(NoLonger(Length(beat->up_us())), kOldest));
    if (vow.version() != 0 && beat->has_echo_us())
      vowed_at = std::max(vowed_at, FromStamp(beat->echo_us()) - NoShorter(Length(vow.age_us())));
  }
  return vowed_at >= all_ran_at && vowed_at + NoLonger(kVowTerm) > started_;
}

bool VowBook::OnBeat(Time now, const wire::Beat& beat) {
  if (now > pruned_at_ + kVowTerm) {
    pruned_at_ = now;
    for (auto& [host, entries] : hosts_)
      std::erase_if(entries, [&](const Entry& entry) { return now > entry.heard_at + kKept; });
    absl::erase_if(hosts_, [](const auto& host) { return host.second.empty(); });
  }
  if (!beat.has_vow()) return false;
  std::vector<Entry>& entries = hosts_[beat.vow().host()];
  const Entry entry{beat.vow(), beat.has_echo_us() ? std::min(now, FromStamp(beat.echo_us())) : kLongAgo,
                    now};
  const auto known =
      std::ranges::find(entries, beat.vow().number(), [](const Entry& old) { return old.vow.number(); });
  if (known != entries.end()) {
    *known = entry;
    return false;
  }
  // The entries that fill it then last as long as this one would.
  if (entries.size() == kMostVows) {
    for (Entry& old : entries) old.heard_at = now;
    return false;
  }
  entries.push_back(entry);
  return true;
}

void VowBook::Answer(Time now, Time started, const wire::Beat& asked, wire::Beat& beat) const {
  if (!asked.has_vow()) return;
  wire::Vow& answer = *beat.mutable_vow();
  answer.set_number(asked.vow().number());
  const auto host = hosts_.find(asked.vow().host());
  if (asked.vow().version() != 0 || host == hosts_.end() || host->second.size() == kMostVows) return;
  std::set<uint64_t> named;
  Time made_at = kLongAgo;
  for (const Entry& entry : host->second) {
    named.insert(entry.vow.matchers().begin(), entry.vow.matchers().end());
    answer.set_version(std::max(answer.version(), entry.vow.version()));
    if (entry.vow.version() != 0) made_at = std::max(made_at, entry.made_at);
  }
  answer.mutable_matchers()->Add(named.begin(), named.end());
  answer.set_age_us((now - made_at).count());
  beat.set_up_us((now - started).count());
}

}  // namespace tariff::membership
