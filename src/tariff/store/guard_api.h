#pragma once

#include "tariff/store/rpc.h"
#include "tariff/wire/guard.pb.h"

namespace tariff::store {

inline constexpr Method<wire::GuardQuestion, wire::GuardReport> kReport{"/tariff.wire.Guard/Report"};
inline constexpr Method<wire::Founding, wire::StoreDatabase> kSeed{"/tariff.wire.Guard/Seed"};
inline constexpr Method<wire::GuardOrder, wire::GuardReport> kOrder{"/tariff.wire.Guard/Order"};

}  // namespace tariff::store
