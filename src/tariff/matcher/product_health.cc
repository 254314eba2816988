#include "tariff/matcher/product_health.h"

#include <algorithm>

namespace tariff {

const ProductHealth::Product* ProductHealth::Find(ProductId product) const {
  const auto found = products_.find(product);
  return found != products_.end() ? &found->second : nullptr;
}

const ProductHealth::Record* ProductHealth::Find(ProductId product, LinkId host) const {
  const Product* records = Find(product);
  if (records == nullptr) return nullptr;
  const auto found = records->hosts.find(host);
  return found != records->hosts.end() ? &found->second : nullptr;
}

float ProductHealth::UsualBeside(Time now, const Product& product, const Record& host) {
  std::vector<const Outlier*> all;
  std::vector<const Outlier*> alike;
  for (const auto& [link, other] : product.hosts) {
    if (&other == &host || other.outlier.Ejected(now) || !other.outlier.Known(now)) continue;
    all.push_back(&other.outlier);
    if (other.pool == host.pool) alike.push_back(&other.outlier);
  }
  return Outlier::UsualAmong(alike.empty() ? std::move(all) : std::move(alike));
}

void ProductHealth::AvoidUntil(Time until, Product& product) {
  product.avoids_until = std::max(product.avoids_until, until);
  avoids_until_ = std::max(avoids_until_, until);
}

bool ProductHealth::OnReply(Time now, ProductId product, LinkId host, int pool, wire::RankerFault fault) {
  if (fault == wire::NO_FAULT && (products_.empty() || !products_.contains(product))) return false;
  Product& records = products_[product];
  Record& record = records.hosts[host];
  record.pool = pool;
  record.answers += fault == wire::NO_FAULT ? 1 : 0;
  if ((fault != wire::NO_FAULT || record.outlier.suspect()) && now >= record.usual_until) {
    record.usual = UsualBeside(now, records, record);
    record.usual_until = now + Outlier::kUsualLasts;
  }
  record.outlier.OnReply(now, fault, record.usual);
  return record.outlier.suspect();
}

void ProductHealth::OnServedElsewhere(Time now, ProductId product, LinkId host, wire::RankerFault fault) {
  if (Find(product, host) == nullptr) return;
  Product& records = products_[product];
  Record& record = records.hosts[host];
  if (record.outlier.Ejected(now) || !record.outlier.OnProof()) return;
  record.usual = UsualBeside(now, records, record);
  const auto ejected =
      std::ranges::count_if(records.hosts, [&](const auto& one) { return one.second.outlier.Ejected(now); });
  // At least half of the hosts that have replied for the product stay.
  record.outlier.Judge(now, fault, record.usual, /*room=*/2 * (ejected + 1) <= std::ssize(records.hosts));
  if (!record.outlier.Ejected(now)) return;
  AvoidUntil(now + Outlier::kEjection, records);
  if (std::vector<ProductId>& known = ejected_for_[host]; std::ranges::count(known, product) == 0)
    known.push_back(product);
}

void ProductHealth::SetAside(Time now, ProductId product, LinkId host, int holders, Duration patience) {
  Product& records = products_[product];
  const auto avoided =
      std::ranges::count_if(records.hosts, [&](const auto& one) { return one.second.Avoided(now); });
  Record& record = records.hosts[host];
  if (record.Avoided(now) || !Ejection::LeavesHalf(holders - avoided, holders)) return;
  record.aside.Begin(now, record.answers, patience);
  AvoidUntil(record.aside.until, records);
}

void ProductHealth::OnGone(LinkId host) {
  ejected_for_.erase(host);
  for (auto& [id, product] : products_) product.hosts.erase(host);
  absl::erase_if(products_, [](const auto& one) { return one.second.hosts.empty(); });
}

bool ProductHealth::Avoids(Time now, ProductId product, LinkId host) const {
  const Record* record = Find(product, host);
  return record != nullptr && record->Avoided(now);
}

bool ProductHealth::IsSuspect(ProductId product, LinkId host) const {
  const Record* record = Find(product, host);
  return record != nullptr && record->outlier.suspect();
}

wire::RankerFault ProductHealth::Cause(Time now, ProductId product, LinkId host) const {
  const Record* record = Find(product, host);
  return record != nullptr ? record->outlier.Cause(now) : wire::NO_FAULT;
}

wire::RankerFault ProductHealth::Cause(Time now, LinkId host) const {
  const auto found = ejected_for_.find(host);
  if (found == ejected_for_.end()) return wire::NO_FAULT;
  for (const ProductId product : found->second) {
    if (const wire::RankerFault cause = Cause(now, product, host); cause != wire::NO_FAULT) return cause;
  }
  return wire::NO_FAULT;
}

}  // namespace tariff
