add_executable(hanging-host hanging_host.cc)
set_target_properties(hanging-host PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/bin)
target_link_libraries(hanging-host PRIVATE tariff_host_node)
