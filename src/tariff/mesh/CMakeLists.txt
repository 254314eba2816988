tariff_library(tariff_mesh tariff_membership absl::flat_hash_set)
