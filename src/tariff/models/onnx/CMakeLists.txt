find_path(ONNXRUNTIME_HEADERS onnxruntime_cxx_api.h REQUIRED HINTS ${onnxruntime_DIR}/../../../include
  PATH_SUFFIXES onnxruntime onnxruntime/core/session)
tariff_library(tariff_onnx tariff_models onnxruntime::onnxruntime)
target_include_directories(tariff_onnx SYSTEM PUBLIC ${ONNXRUNTIME_HEADERS})
target_include_directories(tariff_onnx SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_sources(tariff_onnx PRIVATE references.proto)
protobuf_generate(TARGET tariff_onnx)
# conda-forge's build needs the newer C++ library that lies beside it, and that a program then loads from there.
target_link_options(tariff_onnx INTERFACE -Wl,--allow-shlib-undefined)
