#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tariff/mesh/link_map.h"
#include "tariff/net/link_memory.h"
#include "tariff/net/loop.h"
#include "tariff/net/roll.h"
#include "tariff/net/state_frames.h"

namespace tariff {

// The transport's side of one link.
class Link {
 public:
  virtual ~Link() = default;
  virtual void Send(const wire::Message& message) = 0;
  virtual void SendOwned(wire::Message&& message) { Send(message); }
  // By default, as the message that it stands for.
  virtual void SendFrame(frame::AnyConst frame);
  virtual void SendState(const SnapshotPtr& /*snapshot*/) {}
  virtual size_t Unsent() const { return 0; }
  virtual float Loss() const { return 0; }
  virtual Time ReceivedAt() const { return kLongAgo; }
  virtual std::optional<Charge> ChargeFor(size_t /*bytes*/) { return Charge(); }
  // The role closed it. It tells the role nothing more.
  virtual void Close() = 0;
  virtual void Refuse(const std::string& /*why*/) { Close(); }
};

// A role's Network on a loop: it names links, and connects them to the role whatever carries them.
class Switchboard final : public Network {
 public:
  using Dialler = std::function<std::shared_ptr<Link>(Switchboard&, LinkId, const std::string& address)>;

  Switchboard(Loop& loop, Dialler dialler, std::unique_ptr<Notary> notary = nullptr)
      : loop_(loop), dialler_(std::move(dialler)), notary_(std::move(notary)) {}
  ~Switchboard() override;

  // Starts `role`, and drives it until Detach(), which closes every link.
  void Attach(Role& role);
  void Detach();

  LinkId Dial(const std::string& address) override;
  void Send(LinkId link, wire::Message&& message) override;
  void SendCopy(LinkId link, const wire::Message& message) override;
  void SendFrame(LinkId link, frame::AnyConst frame) override;
  bool BackedUp(LinkId link) const override;
  bool Writing(LinkId link) const override;
  float Loss(LinkId link) const override;
  Time ReceivedAt(LinkId link) const override;
  Duration CoreWait(Time now, Duration waited) override { return loop_.BusyWithin(now, waited); }
  float Brevity() const override { return static_cast<float>(loop_.turns().brevity().share()); }
  void Prepare(std::span<const LinkId> links) const override;
  std::optional<Charge> ChargeFor(LinkId link, size_t bytes) override;
  void SendState(LinkId link, const SnapshotPtr& snapshot) override;
  void Close(LinkId link) override;
  void Refuse(LinkId link, const std::string& why) override;
  Notary* notary() override { return notary_.get(); }

  // The rest is for transports.

  const Dialler& dialler() const { return dialler_; }
  void SetDialler(Dialler dialler) { dialler_ = std::move(dialler); }
  LinkId NextId() { return LinkId{++last_id_}; }
  void Add(LinkId id, const std::shared_ptr<Link>& link) { links_.emplace(id, link); }
  // Forgets a link without telling anyone. It lives until the end of the turn. Null if it was gone.
  Link* Remove(LinkId id);
  // The same for one that has another owner for as long as it is in use.
  void Forget(LinkId id) {
    FoundFor(id) = {};
    links_.erase(id);
  }
  void Deliver(Time now, LinkId link, wire::Message&& message);
  void Deliver(Time now, LinkId link, frame::Any frame) {
    loop_.turns().CountMessage();
    role_->OnFrame(now, link, frame);
  }
  bool attached() const { return role_ != nullptr; }
  Role& role() { return *role_; }
  Loop& loop() { return loop_; }
  Roll& roll() { return roll_; }
  StateFrames& states() { return states_; }
  size_t size() const { return links_.size(); }
  // For links that are made from now on. Null for no limit.
  void set_link_memory(std::shared_ptr<LinkMemory> memory) { link_memory_ = std::move(memory); }
  const std::shared_ptr<LinkMemory>& link_memory() const { return link_memory_; }

 private:
  struct Found {
    LinkId id{};
    Link* link = nullptr;
  };

  Found& FoundFor(LinkId id) const { return found_[static_cast<size_t>(id) % found_.size()]; }
  Link* Find(LinkId id) const { return FoundFor(id).id == id ? FoundFor(id).link : LookUp(id); }
  Link* LookUp(LinkId id) const;

  Loop& loop_;
  Dialler dialler_;
  std::unique_ptr<Notary> notary_;
  Roll roll_;
  StateFrames states_;
  std::shared_ptr<LinkMemory> link_memory_;
  Role* role_ = nullptr;
  uint64_t last_id_ = 0;
  LinkMap<std::shared_ptr<Link>> links_;
  // A cache of those, since each request asks for its links several times.
  mutable std::array<Found, 64> found_{};
  // Those removed in this turn. A deferred task owns them.
  std::weak_ptr<std::vector<std::shared_ptr<Link>>> removed_;
};

}  // namespace tariff
