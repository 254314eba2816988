find_package(tomlplusplus REQUIRED)
tariff_library(tariff_models tariff_host_node)
target_link_libraries(tariff_models PRIVATE tariff_disk tomlplusplus::tomlplusplus absl::synchronization)

# tools/install-onnxruntime puts it into the build folder, unless Debian has it.
find_package(onnxruntime CONFIG QUIET HINTS ${CMAKE_BINARY_DIR}/onnxruntime)
if(onnxruntime_FOUND)
  add_subdirectory(onnx)
endif()
