#pragma once

#include <functional>
#include <string>

#include "tariff/host/version_memory.h"
#include "tariff/mesh/role.h"

namespace tariff::lab {

using Edit = std::function<void(wire::Message&)>;

// Changes what a node sends.
class Liar : public Network {
 public:
  Liar(Network& network, Edit edit) : network_(network), edit_(std::move(edit)) {}

  LinkId Dial(const std::string& address) override { return network_.Dial(address); }
  void Send(LinkId link, wire::Message&& message) override {
    edit_(message);
    network_.Send(link, std::move(message));
  }
  void SendState(LinkId link, const SnapshotPtr& snapshot) override { network_.SendState(link, snapshot); }
  void Close(LinkId link) override { network_.Close(link); }
  Notary* notary() override { return network_.notary(); }

 private:
  Network& network_;
  Edit edit_;
};

// Holds a restarted host to no version, so that the other rules are tried alone.
struct LaxMemory final : VersionMemory {
  explicit LaxMemory(std::shared_ptr<VersionMemory> memory) : whole(std::move(memory)) {}
  Remembered Load(uint64_t fleet) const override { return {.claim = whole->Load(fleet).claim}; }
  void Store(uint64_t fleet, const Remembered& served) override { whole->Store(fleet, served); }

  std::shared_ptr<VersionMemory> whole;
};

}  // namespace tariff::lab
