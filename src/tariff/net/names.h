#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tariff/net/endpoint.h"

namespace tariff {

// Two rules for every user of a name, which need to know nothing of the roles at either end.
//
// 1. A name's addresses take turns. One may accept connections and then hang, or be the wrong peer's, so a
//    new connection starts with the address after the last one's.
// 2. A connection lasts only while its name stands for its address. A name server that is behind leads to
//    whoever has been given a former address, and that peer may well keep the connection.

// Puts `addresses` in the order of their turns after `last`, which need not be among them.
void StartAfter(const Endpoint& last, std::vector<Endpoint>& addresses);
// A look-up that fails proves nothing.
bool HasMoved(const Endpoints& found, const Endpoint& reached);

// The order in which this process is to try what `address` stands for.
std::vector<Endpoint> InTurn(const std::string& address, std::vector<Endpoint> found);

// Lives with a connection that was made by name, and looks that name up again and again. Only the first
// answer can have been stale, so the pauses grow with the connection's age.
class NameWatch {
 public:
  // `on_moved` runs at most once, and may drop the watch.
  NameWatch(Loop& loop, std::string address, const Endpoint& reached, std::function<void()> on_moved);

 private:
  void LookLater(bool confirmed);
  void OnFound(const Endpoints& found);

  Loop& loop_;
  const std::string address_;
  const Endpoint reached_;
  const std::function<void()> on_moved_;
  Time since_;
  Timer look_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace tariff
