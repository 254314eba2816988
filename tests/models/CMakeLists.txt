tariff_test(models_test tariff_models)

if(TARGET tariff_onnx)
  add_executable(run-onnx onnx/run_onnx.cc)
  set_target_properties(run-onnx PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/bin)
  target_link_libraries(run-onnx PRIVATE tariff_onnx)
endif()
