# Defines Tariff::host, to serve a ranker of your own, Tariff::gateway, to load a value model, and
# Tariff::client, to call a fleet.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(absl)
find_dependency(Protobuf)
find_dependency(OpenSSL)
find_dependency(ZLIB)
find_dependency(spdlog)
find_dependency(CLI11)
find_dependency(tomlplusplus)
find_dependency(PkgConfig)
pkg_check_modules(prometheus REQUIRED QUIET IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(nghttp2 REQUIRED QUIET IMPORTED_TARGET libnghttp2)

include(${CMAKE_CURRENT_LIST_DIR}/TariffTargets.cmake)
