find_package(benchmark REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tariff-bench ${sources})
target_compile_definitions(tariff-bench PRIVATE TARIFF_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(tariff-bench PRIVATE benchmark::benchmark_main fennel tariff_host_node)

# The planner's benchmarks share a fixture with its tests.
target_include_directories(tariff-bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tariff-bench PRIVATE tariff_control tariff_frame tariff_gateway tariff_matcher tariff_lab tariff_check tariff_policy_file)
add_subdirectory(forwarding)
add_subdirectory(store)
add_subdirectory(bare_host)

# These bring an operator new of their own, as the sanitizers do.
if(NOT TARIFF_SANITIZE)
  add_subdirectory(gateway_role)
  add_subdirectory(host_role)
  add_subdirectory(scheduler_cost)
  add_subdirectory(transport)
endif()
