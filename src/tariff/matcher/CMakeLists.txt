tariff_library(tariff_matcher tariff_budget tariff_cost tariff_mesh tariff_learn)
# GCC vectorises the loops over depths only with these. Neither changes a result.
set_source_files_properties(priced_market.cc PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-fopenmp-simd")
