find_package(CLI11 REQUIRED)
add_executable(host-role host_role.cc)
set_target_properties(host-role PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(host-role PRIVATE CLI11::CLI11 fennel tariff_lab)
