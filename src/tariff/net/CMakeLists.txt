pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
find_library(HTTP_PARSER http_parser REQUIRED)
find_library(LIBZ z REQUIRED)
find_path(GRPC_PROTOS grpc/health/v1/health.proto PATHS /usr/share/grpc-proto REQUIRED)

add_library(tariff_grpc_proto STATIC)
foreach(proto IN ITEMS health/v1/health reflection/v1/reflection reflection/v1alpha/reflection)
  add_custom_command(OUTPUT grpc/${proto}.pb.cc grpc/${proto}.pb.h
    COMMAND protobuf::protoc -I ${GRPC_PROTOS} --cpp_out . grpc/${proto}.proto)
  target_sources(tariff_grpc_proto PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/grpc/${proto}.pb.cc)
endforeach()
target_compile_options(tariff_grpc_proto PRIVATE -Wno-deprecated-declarations)
target_include_directories(tariff_grpc_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
target_link_libraries(tariff_grpc_proto PUBLIC protobuf::libprotobuf)

tariff_library(tariff_net tariff_disk tariff_mesh tariff_grpc_proto OpenSSL::SSL PkgConfig::nghttp2 ${HTTP_PARSER}
  ${LIBZ} PkgConfig::prometheus spdlog::spdlog absl::flat_hash_set Threads::Threads)
