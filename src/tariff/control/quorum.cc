#include "tariff/control/quorum.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/admin/response.h"
#include "tariff/mesh/read_proof.h"
#include "tariff/mesh/store.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

constexpr Duration kAskAgain = FromMillis(250);
// How long a release, and then an acknowledgement, waits for folders.
constexpr Duration kReleaseUnsaved = FromMillis(300);
constexpr Duration kFailUnsaved = FromMillis(1000);
// A version that is dropped is only skipped.
constexpr size_t kMostUnreleased = 16;

}  // namespace

std::map<std::string, const wire::Beat*> Quorum::Words(Time now) const {
  std::map<std::string, const wire::Beat*> words;
  for (const Peer* peer : mesh_.coordinators()) {
    // An echo is never later than its beat's sending, however long that lay in a buffer.
    if (peer->hello.name() == name_ || !peer->beat.has_echo_us() ||
        peer->beat.echo_us() < Stamp(now - kWordLasts))
      continue;
    const wire::Beat*& word = words[peer->hello.name()];
    if (word == nullptr || word->echo_us() < peer->beat.echo_us()) word = &peer->beat;
  }
  return words;
}

bool Quorum::CanRelease(Time now) const { return Words(now).size() + 1 >= Half(); }

bool Quorum::CanPoll(Time now) const {
  const size_t answering =
      std::ranges::count_if(Words(now), [](const auto& word) { return word.second->vouches(); });
  return answering + (caught_up() ? 1 : 0) >= Majority();
}

Quorum::Assent Quorum::HoldsNewest(Time now, Time since, Version newest, const Snapshot& kept) const {
  size_t assenting = 1;
  size_t vouching = caught_up() ? 1 : 0;
  for (const auto& [name, word] : Words(now)) {
    if (Version{word->version()} > newest || !Replaces(kept.state(), word->tip()))
      return Assent::kContradicted;
    if (word->echo_us() < Stamp(since)) continue;
    ++assenting;
    vouching += word->vouches() ? 1 : 0;
  }
  if (assenting >= size()) return Assent::kAll;
  return vouching >= Majority() ? Assent::kMajority : Assent::kFew;
}

std::map<std::string, wire::LineageTip> Quorum::Tips(Time now) const {
  std::map<std::string, wire::LineageTip> tips;
  for (const auto& [name, word] : Words(now)) tips[name] = word->tip();
  return tips;
}

bool Quorum::HearsAnotherHistory(Time now) const {
  return mesh_.snapshot() && std::ranges::any_of(Words(now), [&](const auto& word) {
           return DivergesFrom(*mesh_.snapshot(), word.second->tip());
         });
}

absl::Status Quorum::CheckShared(Time now, uint64_t store) const {
  size_t sharing = 1;
  std::string other;
  for (const auto& [name, word] : Words(now)) {
    if (word->store() == store) {
      ++sharing;
    } else if (word->store() != 0) {
      other = name;
    }
  }
  if (other.empty() || sharing > size() / 2) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat(name_, " and ", other,
                   " use different stores; give all coordinators the same --store and --store-prefix"));
}

void Quorum::OnVersion(Time now) {
  if (unreleased_.size() == kMostUnreleased) unreleased_.pop_front();
  unreleased_.push_back({mesh_.snapshot(), now});
  Announce(now);
}

void Quorum::OnSaved(Time now, Version version) {
  saved_ = version;
  Announce(now);
}

void Quorum::Announce(Time now) {
  for (Peer* colleague : mesh_.coordinators()) {
    if (colleague->beat_period < kWordLasts) mesh_.SendBeat(now, *colleague);
  }
  Release(now);
}

std::map<std::string, std::string> Quorum::Met() const {
  std::map<std::string, std::string> met;
  for (const auto& [address, member] : members_) met[member.name] = member.region;
  return met;
}

bool Quorum::lists_itself() const {
  if (!met_itself_ || shares_list_) return met_itself_;
  if (!mesh_.snapshot()) return false;
  const auto& noted = mesh_.snapshot()->state().coordinators();
  return noted.size() == others_ && std::ranges::all_of(members_, [&](const auto& member) {
           return noted.contains(member.second.name);
         });
}

std::map<std::string, std::string> Quorum::Regions() const {
  std::map<std::string, std::string> met = Met();
  if (!mesh_.snapshot()) return met;
  const auto& noted = mesh_.snapshot()->state().coordinators();
  std::map<std::string, std::string> all(noted.begin(), noted.end());
  return all.size() == size() && std::ranges::includes(all, met) ? all : met;
}

void Quorum::NoteMembers(wire::State& state) const {
  const std::map<std::string, std::string> met = Met();
  if (met.size() == size()) *state.mutable_coordinators() = {met.begin(), met.end()};
}

bool Quorum::AreOneRegion(const std::set<std::string>& names) const {
  std::map<std::string, std::set<std::string>> regions;
  for (const auto& [name, region] : Regions()) regions[region].insert(name);
  return std::ranges::any_of(regions, [&](const auto& region) { return region.second == names; });
}

// A colleague's number may be of another history. Its last change must be one of this coordinator's, and no
// earlier than the version's.
bool Quorum::Holds(const wire::Beat& word, const Snapshot& version) const {
  if (Version{word.version()} < version.version()) return false;
  return !word.has_tip() || (word.tip().change() >= TipOf(version.state()).change() &&
                             AccountsFor(mesh_.snapshot()->state(), word.tip()));
}

std::optional<Version> Quorum::SavedByHalf(const std::map<std::string, const wire::Beat*>& words,
                                           const Snapshot& version) const {
  std::vector<Version> saved = {saved_.value_or(version.version())};
  for (const auto& [name, word] : words) {
    if (Holds(*word, version))
      saved.push_back(word->has_saved_version() ? Version{word->saved_version()} : version.version());
  }
  if (saved.size() < Half()) return std::nullopt;
  std::ranges::sort(saved, std::greater());
  return std::min(saved[Half() - 1], version.version());
}

void Quorum::Release(Time now) {
  if (unreleased_.empty() && saved_by_half_ >= IdOf(released_).number) return;
  const std::map<std::string, const wire::Beat*> words = Words(now);
  const auto newest = std::find_if(unreleased_.rbegin(), unreleased_.rend(), [&](const Unreleased& next) {
    const Version number = next.version->version();
    const std::optional<Version> saved = SavedByHalf(words, *next.version);
    // Nothing is older than the first version, so a new fleet need not wait.
    return saved == number || (saved && now >= next.since + kReleaseUnsaved) || number == Version{1};
  });
  if (newest != unreleased_.rend()) {
    released_ = newest->version;
    unreleased_.erase(unreleased_.begin(), newest.base());
    mesh_.OfferVersion();
  }
  if (!released_) return;
  const Version saved = SavedByHalf(Words(now), *released_).value_or(Version{});
  if (saved > saved_by_half_) {
    saved_by_half_ = saved;
    unsaved_since_ = kNever;
  }
  if (saved_by_half_ < released_->version()) unsaved_since_ = std::min(unsaved_since_, now);
  folders_fail_ = unsaved_since_ <= now - kFailUnsaved;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (!TryToSend(waiting)) waiting_.push_back(std::move(waiting));
  }
}

bool Quorum::TryToSend(Waiting& waiting) {
  if (!released_ || waiting.version > released_->version()) return false;
  if (waiting.message.admin_response().has_changed() && waiting.version > saved_by_half_) {
    if (!folders_fail_) return false;
    wire::AdminResponse failure = FailedResponse(absl::UnavailableError(absl::StrCat(
        "version ", Number(waiting.version),
        " takes effect, but too few coordinators could save it in their folders; see their logs")));
    failure.set_tag(waiting.message.admin_response().tag());
    *waiting.message.mutable_admin_response() = std::move(failure);
  }
  network_.Send(waiting.link, std::move(waiting.message));
  return true;
}

void Quorum::SendAfter(Version version, LinkId link, wire::Message message) {
  Waiting next{version, link, std::move(message)};
  if (TryToSend(next)) return;
  std::erase_if(waiting_, [&](const Waiting& earlier) {
    return earlier.link == link && earlier.message.has_read_reply() &&
           earlier.message.read_reply().id() != next.message.read_reply().id();
  });
  const auto same = [&](const Waiting& earlier) {
    return earlier.link == link && earlier.message.has_read_reply() && earlier.version <= version;
  };
  if (std::ranges::none_of(waiting_, same)) waiting_.push_back(std::move(next));
}

void Quorum::Answer(LinkId link, const wire::ReadRequest& request, const Snapshot& found, bool partial) {
  if (mesh_.FindPeer(link) == nullptr) return;
  wire::Message message;
  *message.mutable_read_reply() = AnswerRead(network_.notary(), request, found, partial);
  SendAfter(found.version(), link, std::move(message));
}

void Quorum::OnLinkGone(LinkId link) {
  std::erase_if(waiting_, [&](const Waiting& waiting) { return waiting.link == link; });
  served_.erase(link);
  next_.erase(link);
}

void Quorum::OnColleagueMessage(Time now, const Peer& colleague, const wire::Message& message) {
  if (colleague.hello.name() == name_) {
    met_itself_ = met_itself_ || !colleague.address.empty();
  } else if (message.has_beat()) {
    // A list of one cannot name both.
    shares_list_ = shares_list_ || (others_ > 1 && std::ranges::is_permutation(colleague.hello.peers(),
                                                                               mesh_.self().peers()));
    if (!colleague.address.empty())
      members_[colleague.address] = {colleague.hello.name(), colleague.hello.region()};
    Release(now);
  } else if (message.has_read_request() && caught_up()) {
    wire::Message reply;
    reply.mutable_read_reply()->set_id(message.read_request().id());
    reply.mutable_read_reply()->set_version(Number(mesh_.version()));
    *reply.mutable_read_reply()->mutable_tip() = mesh_.tip();
    mesh_.Send(colleague, std::move(reply));
  } else if (message.has_read_reply() && message.read_reply().id() == poll_id_ && !served_.empty()) {
    answers_[colleague.hello.name()] = message.read_reply().tip();
    found_ = std::max(found_, Version{message.read_reply().version()});
    FinishPoll(now);
  }
}

void Quorum::Poll(Time now, LinkId link, const wire::ReadRequest& request) {
  next_[link] = request;
  if (served_.empty()) StartPoll(now);
}

void Quorum::StartPoll(Time now) {
  served_ = std::exchange(next_, {});
  ++poll_id_;
  began_at_ = now;
  answers_.clear();
  found_ = {};
  if (served_.empty()) return;
  AskColleagues(now);
  FinishPoll(now);
}

std::set<std::string> Quorum::Answered() const {
  std::set<std::string> answered;
  for (const auto& [name, tip] : answers_) {
    if (mesh_.snapshot() && Replaces(mesh_.snapshot()->state(), tip)) answered.insert(name);
  }
  return answered;
}

void Quorum::AskColleagues(Time now) {
  const std::set<std::string> answered = Answered();
  asked_at_ = now;
  wire::Message message;
  message.mutable_read_request()->set_id(poll_id_);
  for (const Peer* peer : mesh_.coordinators()) {
    if (!answered.contains(peer->hello.name())) mesh_.SendCopy(*peer, message);
  }
}

bool Quorum::IsPartial(Time now) const {
  std::set<std::string> half = Answered();
  if (!caught_up() || half.size() + 1 < Half() || CanPoll(now)) return false;
  // The others may only be slow to link.
  if (now < started_at_ + kWordLasts) return false;
  half.insert(name_);
  const auto is_met = [&](const std::string& name) {
    return std::ranges::any_of(members_, [&](const auto& member) { return member.second.name == name; });
  };
  return std::ranges::all_of(half, is_met) && !AreOneRegion(half);
}

void Quorum::FinishPoll(Time now) {
  const bool partial = Answered().size() + (caught_up() ? 1 : 0) < Majority();
  if ((partial && !IsPartial(now)) || mesh_.version() < found_ || !mesh_.snapshot()) return;
  if (!partial) current_at_ = began_at_;
  for (const auto& [link, request] : served_) {
    if (link == LinkId{}) {
      polled_ = polled_ || !partial;
    } else {
      Answer(link, request, *mesh_.snapshot(), partial);
    }
  }
  StartPoll(now);
}

void Quorum::OnTick(Time now) {
  Release(now);
  if (!served_.empty()) FinishPoll(now);
  if (!served_.empty() && now >= asked_at_ + kAskAgain) AskColleagues(now);
  // By then its predecessor's word has lapsed everywhere, though clocks drift.
  if (!caught_up() && now >= started_at_ + kWordLasts * 11 / 10 && !served_.contains(LinkId{}))
    PollForItself(now);
}

}  // namespace tariff
