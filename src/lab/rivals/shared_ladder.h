// Lets a rival play several products on a fleet whose policy has one ladder of depths. The value model states
// each product's costs, and the market keeps each request to its product's classes and depths.
#pragma once

#include <memory>

#include "lab/scenario.h"
#include "tariff/economy/value_model.h"

namespace tariff::lab::rivals {

class SharedLadder {
 public:
  explicit SharedLadder(Scenario scenario) : scenario_(std::move(scenario)) {}

  // None if the class does not hold the request's product. The catalog is Fennel's own.
  DepthSet DepthsOn(std::string_view hardware, const v1::RankRequest& request) const;
  // `plain` and this outlive the result.
  std::unique_ptr<ValueModel> Wrap(ValueModel& plain) const;
  const fennel::Product& ModelsOf(const v1::RankRequest& request) const {
    return scenario_.products[ProductOf(request)].models;
  }

 private:
  int ProductOf(const v1::RankRequest& request) const {
    return scenario_.ProductOf(scenario_.FindSurface(request.surface()).value_or(0));
  }

  Scenario scenario_;
};

}  // namespace tariff::lab::rivals
