tariff_library(tariff_whatif tariff_sim absl::time)
