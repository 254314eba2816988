find_package(CURL REQUIRED)
tariff_library(tariff_store tariff_disk tariff_mesh tariff_net CURL::libcurl absl::random_random spdlog::spdlog)
add_subdirectory(guard)
