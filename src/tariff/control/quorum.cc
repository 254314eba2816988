#include "tariff/control/quorum.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/admin/response.h"
#include "tariff/mesh/read_proof.h"
#include "tariff/mesh/store.h"
#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

constexpr Duration kAskAgain = FromMillis(250);
// A version that is dropped is only skipped.
constexpr size_t kMostUnreleased = 16;

// Whether the sender has yet to take up what its folder holds.
bool IsUnopened(const wire::Beat& word) {
  return word.version() < std::max(word.saved_version(), word.stuck_version());
}

}  // namespace

Members::Beats Quorum::Words(Time now) const {
  Members::Beats words;
  for (const Peer* peer : mesh_.coordinators()) {
    // An echo is never later than its beat's sending, however long that lay in a buffer.
    if (peer->hello.name() == name() || !peer->beat.has_echo_us() ||
        peer->beat.echo_us() < Stamp(now - kWordLasts))
      continue;
    const wire::Beat*& word = words[peer->hello.name()];
    if (word == nullptr || word->echo_us() < peer->beat.echo_us()) word = &peer->beat;
  }
  return words;
}

size_t Quorum::Count(const Members::Beats& words, bool itself, BeatTest passes) const {
  size_t count = itself && members_.Has(name()) ? 1 : 0;
  for (const auto& [colleague, word] : words) count += members_.Has(colleague) && passes(*word) ? 1 : 0;
  return count;
}

bool Quorum::IsMajority(const std::set<std::string>& names) const {
  const auto votes = std::ranges::count_if(names, [&](const std::string& one) { return members_.Has(one); });
  return static_cast<size_t>(votes) >= members_.Majority();
}

bool Quorum::HearsMajority(Time now) const {
  return Count(Words(now), true, [](const wire::Beat&) { return true; }) >= members_.Majority();
}

bool Quorum::CanRelease(Time now) const {
  const auto votes = [&](const wire::Beat& word) {
    if (!word.has_saved_version() || !mesh_.snapshot()) return word.has_saved_version();
    // A store that may have gone back would take a write beside the change that this colleague holds.
    return !IsUnopened(word) &&
           (store_word_ == StoreWord::kComplete || Replaces(mesh_.snapshot()->state(), word.tip()));
  };
  return Count(Words(now), Votes(), votes) >= members_.Majority();
}

bool Quorum::CanRestore(Time now) const {
  const auto can_save = [](const wire::Beat& word) {
    return word.has_saved_version() || word.doubts_folder() || word.folder_fault() != wire::Beat::NO_FAULT;
  };
  return Count(Words(now), !save_fails_, can_save) >= members_.Majority();
}

bool Quorum::HasAllThatMembersHold(Time now, Time since) const {
  const Members::Beats words = Words(now);
  return mesh_.snapshot() && (trusted() || store_word_ != StoreWord::kFormer) &&
         HoldsNewest(now, since, mesh_.version(), *mesh_.snapshot()) == Assent::kAll &&
         members_.HoldsOfAllListed([&](const std::string& member) { return words.contains(member); });
}

bool Quorum::CanPoll(Time now) const {
  return Count(Words(now), caught_up(), [](const wire::Beat& word) { return word.vouches(); }) >=
         members_.Majority();
}

bool Quorum::AllAreBlank(Time now) const {
  const Members::Beats words = Words(now);
  const std::optional<Members::Names> listed = members_.Listed();
  const auto is_heard = [&](const auto& one) { return one.first == name() || words.contains(one.first); };
  const auto has_folder = [](const auto& word) {
    return word.second->has_saved_version() || word.second->stuck_version() != 0 || word.second->vouches() ||
           word.second->doubts_folder();
  };
  return folder_ == Folder::kEmpty && listed && std::ranges::all_of(*listed, is_heard) &&
         std::ranges::none_of(words, has_folder);
}

// A release of a later version would have needed the vote of one of them.
bool Quorum::IsStuckAtReleased(Time now, Time since) const {
  if (!released_ || !mesh_.snapshot()) return false;
  const auto stops = [&](Version vote) { return vote != Version{} && vote <= released_->version(); };
  const auto is_stuck = [&](const wire::Beat& word) {
    return stops(Version{word.last_vote()}) && word.vouches() && word.echo_us() >= Stamp(since) &&
           Replaces(mesh_.snapshot()->state(), word.tip());
  };
  return Count(Words(now), stops(LastVote()), is_stuck) >= members_.Majority();
}

Version Quorum::LastVote() const {
  return save_fails_ && knows_earlier_votes_ && caught_up() ? std::max(earlier_votes_, saved_) : Version{};
}

std::vector<std::string> Quorum::WithFault(Time now, wire::Beat::FolderFault fault) const {
  std::vector<std::string> names;
  if (members_.Has(name()) && OwnFault() == fault) names.push_back(name());
  for (const auto& [colleague, word] : Words(now)) {
    if (members_.Has(colleague) && word->folder_fault() == fault) names.push_back(colleague);
  }
  return names;
}

std::string Quorum::Shortfall(Time now) const {
  const Members::Beats words = Words(now);
  std::vector<std::string> silent;
  std::vector<std::string> doubting;
  std::vector<std::string> voteless;
  for (const auto& [member, region] : members_.Current()) {
    const bool own = member == name();
    if (!own && !words.contains(member)) {
      silent.push_back(member);
    } else if ((own ? !Votes() : !words.at(member)->has_saved_version()) &&
               (own ? OwnFault() : words.at(member)->folder_fault()) == wire::Beat::NO_FAULT) {
      const bool doubts = own ? DoubtsFolder() : words.at(member)->doubts_folder();
      (doubts ? doubting : voteless).push_back(member);
    }
  }
  const std::vector<std::string> empty = WithFault(now, wire::Beat::EMPTY);
  const std::vector<std::string> damaged = WithFault(now, wire::Beat::DAMAGED);
  std::string text = absl::StrCat("a change needs ", members_.Majority(), " of the fleet's ", members_.size(),
                                  " coordinators to save it");
  const auto tell = [&](const std::string& before, const std::vector<std::string>& names, const char* after) {
    if (!names.empty()) absl::StrAppend(&text, "; ", before, absl::StrJoin(names, ", "), after);
  };
  if (!members_.Has(name())) tell("", {name()}, " is not one of them");
  if (store_word_ == StoreWord::kFormer && !trusted())
    text += "; the fleet has moved to another store (check --store)";
  tell(name() + " does not hear ", silent, " (check --peers, and start a lost one again under its name)");
  tell("", doubting, " restarted, and must hear the others, since the store may have gone back too");
  tell("the folder of ", empty, " was empty, and may have held a change");
  tell("the folder of ", damaged, " is damaged or cannot be read (see its log)");
  tell("the folder of ", voteless, " takes no writes, or was empty and has yet to catch up");
  if (mesh_.snapshot() && doubting.size() + empty.size() + damaged.size() > 0 && CanRestore(now)) {
    absl::StrAppend(&text, "; to go on without any change that is missing, run ",
                    CommandToKeep(mesh_.snapshot()->state()));
  }
  return text;
}

Quorum::Assent Quorum::HoldsNewest(Time now, Time since, Version newest, const Snapshot& kept) const {
  const Members::Beats words = Words(now);
  for (const auto& [colleague, word] : words) {
    if (Version{word->version()} > newest || !Replaces(kept.state(), word->tip()))
      return Assent::kContradicted;
  }
  const auto assents = [&](const wire::Beat& word) {
    return word.echo_us() >= Stamp(since) && !IsUnopened(word);
  };
  Showings shown;
  for (const auto& [colleague, word] : words) {
    if (assents(*word)) shown.Note(colleague, word->folder_fault(), word->vouches());
  }
  if (members_.HoldsOfAll([&](const std::string& member) { return shown.Has(member); }) &&
      WithOwn(shown).ShowEveryVote(members_, kept))
    return Assent::kAll;
  const auto vouches = [&](const wire::Beat& word) { return assents(word) && word.vouches(); };
  return Count(words, caught_up(), vouches) >= members_.Majority() ? Assent::kMajority : Assent::kFew;
}

std::map<std::string, wire::LineageTip> Quorum::Tips(Time now) const {
  std::map<std::string, wire::LineageTip> tips;
  for (const auto& [colleague, word] : Words(now)) tips[colleague] = word->tip();
  return tips;
}

bool Quorum::HearsAnotherHistory(Time now) const {
  return mesh_.snapshot() && std::ranges::any_of(Words(now), [&](const auto& word) {
           return DivergesFrom(*mesh_.snapshot(), word.second->tip());
         });
}

absl::Status Quorum::CheckShared(Time now, uint64_t store) const {
  const Members::Beats words = Words(now);
  std::string other;
  for (const auto& [colleague, word] : words) {
    if (word->store() != store && word->store() != 0) other = colleague;
  }
  const auto shares = [&](const wire::Beat& word) { return word.store() == store; };
  if (other.empty() || Count(words, true, shares) >= members_.Majority()) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat(name(), " and ", other,
                   " use different stores; give all coordinators the same --store and --store-prefix"));
}

bool Quorum::AllUse(Time now, uint64_t store) const {
  const Members::Beats words = Words(now);
  return members_.HoldsOfAll([&](const std::string& member) {
    return words.contains(member) && words.at(member)->store() == store;
  });
}

void Quorum::OnVersion(Time now) {
  if (unreleased_.size() == kMostUnreleased) unreleased_.pop_front();
  unreleased_.push_back(mesh_.snapshot());
  TrustIfSure();
  Announce(now);
}

void Quorum::SetFolder(Folder folder) {
  folder_ = folder;
  TrustIfSure();
}

void Quorum::OnStoreRead(Time now, StoreWord word) {
  store_was_complete_ = store_was_complete_ || word == StoreWord::kComplete;
  store_word_ = word;
  if (trusted()) return;
  TrustIfSure();
  if (trusted() && mesh_.snapshot()) Announce(now);
}

void Quorum::OnLossAccepted(Time now) {
  if (std::exchange(folder_, Folder::kTrusted) != Folder::kTrusted) Announce(now);
}

void Quorum::OnSaved(Time now, Version version) {
  saved_ = version;
  save_fails_ = false;
  Announce(now);
}

void Quorum::OnSaveFailed(Time now) {
  if (!std::exchange(save_fails_, true)) Announce(now);
}

void Quorum::FillBeat(Version in_folder, wire::Beat& beat) {
  const bool is_unopened = !mesh_.snapshot() && in_folder != Version{};
  if (Votes() || is_unopened) beat.set_saved_version(Number(mesh_.snapshot() ? saved_ : in_folder));
  if (IsStuck()) beat.set_stuck_version(Number(Kept()));
  beat.set_doubts_folder(DoubtsFolder() && mesh_.snapshot());
  beat.set_folder_fault(OwnFault());
  beat.set_last_vote(Number(LastVote()));
  members_.FillBeat(beat);
}

void Quorum::Announce(Time now) {
  for (Peer* colleague : mesh_.coordinators()) {
    if (colleague->beat_period < kWordLasts) mesh_.SendBeat(now, *colleague);
  }
  Release(now);
}

wire::Beat::FolderFault Quorum::OwnFault() const {
  if (folder_ == Folder::kDamaged) return wire::Beat::DAMAGED;
  return folder_ == Folder::kEmpty && !accepts_loss_ ? wire::Beat::EMPTY : wire::Beat::NO_FAULT;
}

Showings Quorum::WithOwn(Showings showings) const {
  showings.Note(name(), OwnFault(), caught_up());
  return showings;
}

// One with a version that this coordinator lacks is heard only once that has come, or has been given up.
void Quorum::NoteHeard(const Peer& colleague) {
  const wire::Beat& beat = colleague.beat;
  if (IsUnopened(beat) || Version{beat.version()} > mesh_.version() ||
      (mesh_.snapshot() && !Replaces(mesh_.snapshot()->state(), beat.tip())))
    return;
  heard_.Note(colleague.hello.name(), beat.folder_fault(), beat.vouches());
  TrustIfSure();
}

void Quorum::TrustIfSure() {
  // Only a version says who the members are.
  if ((folder_ == Folder::kMayBeOld && store_was_complete_) ||
      (!trusted() && mesh_.snapshot() && HasHeardAll()))
    folder_ = Folder::kTrusted;
}

bool Quorum::HasHeardAll() const {
  const auto is_heard = [&](const std::string& member) { return heard_.Has(member); };
  if (store_word_ == StoreWord::kFormer || !members_.HoldsOfAllListed(is_heard)) return false;
  return !mesh_.snapshot() || store_was_complete_ ||
         WithOwn(heard_).ShowEveryVote(members_, *mesh_.snapshot());
}

// A colleague's number may be of another history. Its last change must be one of this coordinator's, and no
// earlier than the version's.
bool Quorum::HasSaved(const wire::Beat& word, const Snapshot& version) const {
  const uint64_t saved = std::max(word.saved_version(), word.stuck_version());
  return Version{std::min(word.version(), saved)} >= version.version() &&
         word.tip().change() >= TipOf(version.state()).change() &&
         AccountsFor(mesh_.snapshot()->state(), word.tip());
}

void Quorum::Release(Time now) {
  if (unreleased_.empty()) return;
  const Members::Beats words = Words(now);
  const auto newest = std::find_if(unreleased_.rbegin(), unreleased_.rend(), [&](const SnapshotPtr& next) {
    const auto has_saved = [&](const wire::Beat& word) { return HasSaved(word, *next); };
    return Count(words, Kept() >= next->version(), has_saved) >= members_.Majority();
  });
  if (newest == unreleased_.rend()) {
    AnswerStuckReads(now);
    return FailUnsaved(now);
  }
  released_ = *newest;
  released_at_ = now;
  unreleased_.erase(unreleased_.begin(), newest.base());
  mesh_.OfferVersion();
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (!TryToSend(waiting)) waiting_.push_back(std::move(waiting));
  }
}

bool Quorum::TryToSend(Waiting& waiting) {
  if (!released_ || waiting.version > released_->version()) return false;
  network_.Send(waiting.link, std::move(waiting.message));
  return true;
}

void Quorum::AnswerStuckReads(Time now) {
  if (waiting_.empty() || !IsStuckAtReleased(now)) return;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (waiting.message.has_read_reply() && IsStuckAtReleased(now, waiting.asked_by)) {
      *waiting.message.mutable_read_reply() = AnswerRead(network_.notary(), waiting.request, *released_);
      network_.Send(waiting.link, std::move(waiting.message));
    } else {
      waiting_.push_back(std::move(waiting));
    }
  }
}

// Folders that fail are not mended in a moment, so operators are told the cause in place of a timeout.
void Quorum::FailUnsaved(Time now) {
  if (waiting_.empty() || CanRelease(now) || !HearsMajority(now)) return;
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (!waiting.message.has_admin_response()) {
      waiting_.push_back(std::move(waiting));
      continue;
    }
    wire::AdminResponse failure = FailedResponse(absl::UnavailableError(absl::StrCat(
        "version ", Number(waiting.version), " is stored but not yet in force: ", Shortfall(now))));
    failure.set_tag(waiting.message.admin_response().tag());
    *waiting.message.mutable_admin_response() = std::move(failure);
    network_.Send(waiting.link, std::move(waiting.message));
  }
}

void Quorum::Send(Waiting next) {
  if (TryToSend(next)) return;
  std::erase_if(waiting_, [&](const Waiting& earlier) {
    return earlier.link == next.link && earlier.message.has_read_reply() &&
           earlier.message.read_reply().id() != next.message.read_reply().id();
  });
  const auto same = [&](const Waiting& earlier) {
    return earlier.link == next.link && earlier.message.has_read_reply() && earlier.version <= next.version;
  };
  if (std::ranges::none_of(waiting_, same)) waiting_.push_back(std::move(next));
}

void Quorum::Answer(Time now, LinkId link, const wire::ReadRequest& request, const Snapshot& found) {
  if (mesh_.FindPeer(link) == nullptr) return;
  wire::Message message;
  *message.mutable_read_reply() = AnswerRead(network_.notary(), request, found);
  Send({found.version(), link, std::move(message), request, now});
}

void Quorum::OnLinkGone(LinkId link) {
  std::erase_if(waiting_, [&](const Waiting& waiting) { return waiting.link == link; });
  served_.erase(link);
  next_.erase(link);
}

void Quorum::OnColleagueMessage(Time now, const Peer& colleague, const wire::Message& message) {
  if (message.has_beat()) members_.OnMet(colleague);
  if (colleague.hello.name() == name()) return;
  if (message.has_beat()) {
    if (!trusted()) NoteHeard(colleague);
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
  for (const auto& [colleague, tip] : answers_) {
    if (mesh_.snapshot() && Replaces(mesh_.snapshot()->state(), tip)) answered.insert(colleague);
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

void Quorum::FinishPoll(Time now) {
  std::set<std::string> answered = Answered();
  if (caught_up()) answered.insert(name());
  if (!mesh_.snapshot() || mesh_.version() < found_ || !IsMajority(answered)) return;
  current_at_ = began_at_;
  // As in HasHeardAll, the version's members are not enough for one whose folder is in doubt.
  const bool ends_doubt = answered.size() > members_.CountListed() / 2;
  for (const auto& [link, request] : served_) {
    if (link == LinkId{}) {
      if (ends_doubt) folder_ = Folder::kTrusted;
      polled_ = trusted();
    } else {
      Answer(now, link, request, *mesh_.snapshot());
    }
  }
  StartPoll(now);
}

void Quorum::OnTick(Time now) {
  // Its folder may be old, so only the version with which it caught up bounds those.
  if (caught_up() && mesh_.snapshot() && !std::exchange(knows_earlier_votes_, true))
    earlier_votes_ = std::max(earlier_votes_, mesh_.version());
  Release(now);
  if (!served_.empty()) FinishPoll(now);
  if (!served_.empty() && now >= asked_at_ + kAskAgain) AskColleagues(now);
  // By then its predecessor's word has lapsed everywhere, though clocks drift.
  if (!caught_up() && now >= started_at_ + kWordLasts * 11 / 10 && !served_.contains(LinkId{}))
    PollForItself(now);
}

}  // namespace tariff
