#include "tariff/mesh/role.h"

#include "tariff/frame/messages.h"

namespace tariff {

void Network::SendFrame(LinkId link, frame::AnyConst frame) { Send(link, frame::ToMessage(frame)); }

void Role::OnFrame(Time now, LinkId link, frame::Any frame) {
  OnMessage(now, link, frame::ToMessage(frame::AsConst(frame)));
}

}  // namespace tariff
