#pragma once

namespace tariff::lab {

// Whether the running test's subject is the ledger of cells, so that its fleet always has them.
bool ThisTestNeedsCells();

}  // namespace tariff::lab
