find_library(LIBZ z REQUIRED)
tariff_library(tariff_policy tariff_budget tariff_frame ${LIBZ} OpenSSL::Crypto absl::flat_hash_set absl::time)
add_subdirectory(file)
