tariff_library(fennel tariff_host absl::fixed_array absl::flat_hash_map Threads::Threads)
# GCC vectorises loops of unknown length only at -O3.
set_source_files_properties(quality_table.cc PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
# Unrolled, the scoring loops would fill the instruction cache.
set_source_files_properties(scoring.cc PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-fno-unroll-loops")
add_subdirectory(daemon)
add_subdirectory(server)
