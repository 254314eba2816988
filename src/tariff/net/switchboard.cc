#include "tariff/net/switchboard.h"

#include "tariff/frame/messages.h"
#include "tariff/mesh/prefetch.h"

namespace tariff {

void Link::SendFrame(frame::AnyConst frame) { SendOwned(frame::ToMessage(frame)); }

[[gnu::noinline]] Link* Switchboard::LookUp(LinkId id) const {
  const auto entry = links_.find(id);
  if (entry == links_.end()) return nullptr;
  return (FoundFor(id) = {id, entry->second.get()}).link;
}

Switchboard::~Switchboard() { Detach(); }

void Switchboard::Attach(Role& role) {
  role_ = &role;
  loop_.Drive(role);
  role.Start(loop_.Tick());
}

void Switchboard::Detach() {
  while (!links_.empty()) Close(links_.begin()->first);
  if (role_ != nullptr) loop_.Release(*role_);
  role_ = nullptr;
}

LinkId Switchboard::Dial(const std::string& address) {
  const LinkId id = NextId();
  Add(id, dialler_(*this, id, address));
  return id;
}

void Switchboard::Send(LinkId link, wire::Message&& message) {
  loop_.turns().CountSent(message);
  if (const auto found = links_.find(link); found != links_.end())
    found->second->SendOwned(std::move(message));
}

void Switchboard::SendCopy(LinkId link, const wire::Message& message) {
  loop_.turns().CountSent(message);
  if (const auto found = links_.find(link); found != links_.end()) found->second->Send(message);
}

void Switchboard::SendFrame(LinkId link, frame::AnyConst frame) {
  loop_.turns().CountSent(frame);
  if (Link* found = Find(link)) found->SendFrame(frame);
}

bool Switchboard::BackedUp(LinkId link) const {
  // What the fastest link carries in a pulse, which is how often a waiting request asks again.
  constexpr size_t kBackedUpBytes = 8 << 20;
  const Link* found = Find(link);
  return found != nullptr && found->Unsent() >= kBackedUpBytes;
}

bool Switchboard::Writing(LinkId link) const {
  const Link* found = Find(link);
  return found != nullptr && found->Unsent() > 0;
}

std::optional<Charge> Switchboard::ChargeFor(LinkId link, size_t bytes) {
  Link* found = Find(link);
  return found != nullptr ? found->ChargeFor(bytes) : std::nullopt;
}

float Switchboard::Loss(LinkId link) const {
  const Link* found = Find(link);
  return found != nullptr ? found->Loss() : 0;
}

Time Switchboard::ReceivedAt(LinkId link) const {
  const Link* found = Find(link);
  return found != nullptr ? found->ReceivedAt() : kLongAgo;
}

void Switchboard::Prepare(std::span<const LinkId> links) const {
  // About what a unary call takes.
  constexpr size_t kCallBytes = 448;
  for (const LinkId link : links) {
    if (const auto found = links_.find(link); found != links_.end())
      Prefetch(found->second.get(), kCallBytes);
  }
}

void Switchboard::Deliver(Time now, LinkId link, wire::Message&& message) {
  loop_.turns().CountMessage();
  role_->OnMessage(now, link, std::move(message));
}

void Switchboard::SendState(LinkId link, const SnapshotPtr& snapshot) {
  if (const auto found = links_.find(link); found != links_.end()) found->second->SendState(snapshot);
}

void Switchboard::Close(LinkId link) {
  if (Link* removed = Remove(link)) removed->Close();
}

void Switchboard::Refuse(LinkId link, const std::string& why) {
  if (Link* removed = Remove(link)) removed->Refuse(why);
}

Link* Switchboard::Remove(LinkId id) {
  FoundFor(id) = {};
  auto node = links_.extract(id);
  if (!node) return nullptr;
  auto removed = removed_.lock();
  if (!removed) {
    removed_ = removed = std::make_shared<decltype(removed_)::element_type>();
    loop_.Defer([removed] {});
  }
  return removed->emplace_back(std::move(node.mapped())).get();
}

}  // namespace tariff
