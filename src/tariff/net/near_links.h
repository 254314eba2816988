#pragma once

#include <string>

#include "tariff/net/switchboard.h"

namespace tariff {

// From now on, `from` reaches the role of `to` by plain calls when it dials `address`. Both boards are on one
// loop, and both are detached before either goes. Each role sees a peer with `credential`.
void LinkNear(Switchboard& from, Switchboard& to, std::string address, Credential credential);

}  // namespace tariff
