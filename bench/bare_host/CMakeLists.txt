find_package(CLI11 REQUIRED)
add_executable(bare-host bare_host.cc)
set_target_properties(bare-host PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(bare-host PRIVATE CLI11::CLI11 Threads::Threads)
