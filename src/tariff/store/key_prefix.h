#pragma once

#include <string>

#include "tariff/store/etcd_api.h"

namespace tariff::store {

// Moves requests under a prefix of a shared etcd, and their replies back, so that the schema need not know.
class KeyPrefix {
 public:
  explicit KeyPrefix(std::string prefix) : prefix_(std::move(prefix)) {}

  bool empty() const { return prefix_.empty(); }
  void Add(etcd::RangeRequest& request) const { AddToRange(request); }
  void Add(etcd::TxnRequest& request) const {
    for (auto& compare : *request.mutable_compare()) compare.mutable_key()->insert(0, prefix_);
    for (auto* branch : {request.mutable_success(), request.mutable_failure()}) {
      for (etcd::TxnRequest::Op& op : *branch) {
        if (op.has_range()) AddToRange(*op.mutable_range());
        if (op.has_delete_range()) AddToRange(*op.mutable_delete_range());
        if (op.has_put()) op.mutable_put()->mutable_key()->insert(0, prefix_);
      }
    }
  }
  void Remove(etcd::RangeResponse& response) const {
    for (etcd::KeyValue& entry : *response.mutable_kvs()) entry.mutable_key()->erase(0, prefix_.size());
  }
  void Remove(etcd::TxnResponse& response) const {
    for (etcd::TxnResponse::Op& op : *response.mutable_responses()) {
      if (op.has_range()) Remove(*op.mutable_range());
    }
  }

 private:
  void AddToRange(auto& request) const {
    request.mutable_key()->insert(0, prefix_);
    if (!request.range_end().empty()) request.mutable_range_end()->insert(0, prefix_);
  }

  std::string prefix_;
};

}  // namespace tariff::store
