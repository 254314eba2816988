tariff_library(tariff_mesh tariff_policy absl::flat_hash_set)
