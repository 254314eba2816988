#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "tariff/wire/admin.pb.h"

namespace tariff {

// As a request's product: all of them. As the depth of a pin: each product's baseline.
inline constexpr char kEach[] = "*";

// Fails with an error that names some of the products that there are.
absl::StatusOr<wire::Policy::Product> FindProduct(const wire::Policy& policy, const std::string& name);

// Makes an edit that concerns the request's product alone. The outcome is yet to be validated.
absl::Status EditProducts(const wire::ChangeRequest& request, wire::Policy& policy,
                          google::protobuf::RepeatedPtrField<std::string>& kept);

// Gives `policy` the products of `old` that it lacks, and the pins and freezes that its own lack.
void KeepProducts(const wire::ChangeRequest& request, const wire::Policy& old, wire::Policy& policy,
                  google::protobuf::RepeatedPtrField<std::string>& kept);

// Removes the classes' speeds for scorers that no product has.
void DropUnusedSpeeds(wire::Policy& policy);
// Drops the speeds that the table, or its candidate, states for classes that the policy lacks.
void DropSpeedsOfLostClasses(const wire::Policy& policy, wire::Policy::Product& table);
// The reverse, for classes that `old` lacks. A candidate takes them only from the same rollout's.
void TakeSpeedsOfNewClasses(const wire::Policy& old, const wire::Policy::Product& from,
                            wire::Policy::Product& table);
void CopyWeightAndShare(const std::string& product, const wire::Policy& from, wire::Policy& to);

// Removes the pin and the freeze.
void ClearOverrides(wire::Policy::Product& table);

}  // namespace tariff
