#include "tariff/net/near_links.h"

#include <deque>

#include "tariff/frame/kept.h"

namespace tariff {
namespace {

// What the links between two roles share.
struct Meeting {
  const Credential credential;
  // One role is calling the other, so neither may be called.
  bool calling = false;
};

// One end of a link between two roles of a thread. A frame is neither encoded nor queued, unless it is sent
// in answer to one that is still being delivered.
class NearLink final : public Link, public std::enable_shared_from_this<NearLink> {
 public:
  NearLink(Switchboard& board, LinkId id, std::shared_ptr<Meeting> meeting)
      : board_(board), id_(id), meeting_(std::move(meeting)) {}

  static void Join(const std::shared_ptr<NearLink>& one, const std::shared_ptr<NearLink>& other) {
    one->peer_ = other;
    other->peer_ = one;
    for (NearLink* end : {one.get(), other.get()}) {
      end->Queue(
          [](NearLink& to, Time now) { to.board_.role().OnOpen(now, to.id_, to.meeting_->credential); });
    }
  }

  void Send(const wire::Message& message) override { SendOwned(wire::Message(message)); }
  void SendOwned(wire::Message&& message) override {
    Pass([message = std::move(message)](NearLink& to, Time now) mutable {
      to.board_.role().OnMessage(now, to.id_, std::move(message));
    });
  }
  void SendState(const SnapshotPtr& snapshot) override {
    Pass([snapshot](NearLink& to, Time now) { to.board_.role().OnState(now, to.id_, snapshot); });
  }
  void SendFrame(frame::AnyConst frame) override {
    std::visit([this](const auto* one) { this->Put(*one); }, frame);
  }

  void Close() override {
    closed_ = true;
    const std::shared_ptr<NearLink> peer = std::exchange(peer_, nullptr);
    if (!peer) return;
    peer->peer_ = nullptr;
    peer->Queue([](NearLink& to, Time now) {
      to.closed_ = true;
      to.board_.Remove(to.id_);
      to.board_.role().OnClose(now, to.id_);
    });
  }

 private:
  using Event = std::function<void(NearLink&, Time)>;

  template <class Frame>
  void Put(const Frame& frame) {
    if (!peer_) return;
    if (peer_->Idle()) [[likely]] {
      Frame copy = frame;
      return peer_->Call([&](NearLink& to, Time now) { to.board_.role().OnFrame(now, to.id_, &copy); });
    }
    peer_->Queue([kept = std::make_shared<frame::Kept<Frame>>(frame)](NearLink& to, Time now) {
      to.board_.role().OnFrame(now, to.id_, static_cast<Frame*>(kept.get()));
    });
  }

  void Pass(auto event) {
    if (peer_) peer_->Idle() ? peer_->Call(event) : peer_->Queue(std::move(event));
  }

  bool Idle() const { return !meeting_->calling && inbox_.empty(); }

  // The board keeps a link that its role closes until the end of the turn.
  void Call(auto&& event) {
    meeting_->calling = true;
    event(*this, board_.loop().now());
    meeting_->calling = false;
  }

  void Queue(Event event) {
    if (inbox_.empty()) board_.loop().Defer([self = shared_from_this()] { self->Empty(); });
    inbox_.push_back(std::move(event));
  }

  void Empty() {
    for (; !inbox_.empty() && !closed_; inbox_.pop_front()) Call(inbox_.front());
    inbox_.clear();
  }

  Switchboard& board_;
  const LinkId id_;
  const std::shared_ptr<Meeting> meeting_;
  // Null once either end has closed.
  std::shared_ptr<NearLink> peer_;
  std::deque<Event> inbox_;
  bool closed_ = false;
};

}  // namespace

void LinkNear(Switchboard& from, Switchboard& to, std::string address, Credential credential) {
  from.SetDialler([&to, address = std::move(address),
                   meeting = std::make_shared<Meeting>(Meeting{std::move(credential)}), far = from.dialler()](
                      Switchboard& board, LinkId id, const std::string& dialled) -> std::shared_ptr<Link> {
    if (dialled != address || !to.attached()) return far(board, id, dialled);
    const LinkId accepted_id = to.NextId();
    const auto own = std::make_shared<NearLink>(board, id, meeting);
    const auto accepted = std::make_shared<NearLink>(to, accepted_id, meeting);
    to.Add(accepted_id, accepted);
    NearLink::Join(own, accepted);
    return own;
  });
}

}  // namespace tariff
