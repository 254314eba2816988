find_package(CLI11 REQUIRED)
add_executable(scheduler-cost scheduler_cost.cc)
set_target_properties(scheduler-cost PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(scheduler-cost PRIVATE CLI11::CLI11 fennel tariff_lab)
