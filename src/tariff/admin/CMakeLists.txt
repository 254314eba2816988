tariff_library(tariff_admin tariff_mesh tariff_stage absl::time)
