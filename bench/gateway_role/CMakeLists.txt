find_package(CLI11 REQUIRED)
add_executable(gateway-role gateway_role.cc)
set_target_properties(gateway-role PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(gateway-role PRIVATE CLI11::CLI11 fennel tariff_gateway tariff_policy_file)
