tariff_library(tariff_gateway tariff_cost tariff_mesh tariff_learn)

# Its loops over depths run for every request, and -O2 leaves them scalar.
set_source_files_properties(estimator.cc PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
