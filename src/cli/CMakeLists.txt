find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tariff ${sources})
set_source_files_properties(main.cc PROPERTIES COMPILE_DEFINITIONS TARIFF_VERSION="${PROJECT_VERSION}")
target_link_libraries(tariff PRIVATE
  CLI11::CLI11
  fennel_daemon
  fennel_server
  tariff_daemons
  tariff_check
  tariff_lab
  tariff_node
  tariff_real
  tariff_store_guard
  tariff_policy_file
  tariff_rivals
  tariff_server
  tariff_sim
  tariff_whatif
  tariff_store
)
# A turn allocates more than glibc's quick lists hold. Sanitizers bring an allocator of their own.
if(NOT TARIFF_SANITIZE)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(tariff PRIVATE PkgConfig::jemalloc)
  set_source_files_properties(huge_pages.cc PROPERTIES COMPILE_DEFINITIONS TARIFF_JEMALLOC)
endif()
add_subdirectory(host)
