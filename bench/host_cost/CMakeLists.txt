find_package(CLI11 REQUIRED)
add_executable(host-cost host_cost.cc)
set_target_properties(host-cost PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(host-cost PRIVATE CLI11::CLI11 fennel tariff_lab tariff_gateway)
