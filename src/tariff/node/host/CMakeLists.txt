find_package(CLI11 REQUIRED)
tariff_library(tariff_host_node tariff_host tariff_node CLI11::CLI11 absl::cleanup spdlog::spdlog Threads::Threads)
set_source_files_properties(remote_ranker.cc PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-fopenmp-simd")
