pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)

add_library(tariff_grpc_proto STATIC)
# Reflection shows each under its standard path.
foreach(proto IN ITEMS health/v1/health reflection/v1/reflection reflection/v1alpha/reflection)
  cmake_path(GET proto FILENAME name)
  string(REGEX MATCH "v1[a-z]*" version ${proto})
  set(source ${PROJECT_SOURCE_DIR}/proto/grpc/${name}.proto)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  string(REPLACE ".v1;" ".${version};" text "${text}")
  file(GENERATE OUTPUT grpc/${proto}.proto CONTENT "${text}")
  add_custom_command(OUTPUT grpc/${proto}.pb.cc grpc/${proto}.pb.h
    COMMAND protobuf::protoc -I . --cpp_out . grpc/${proto}.proto DEPENDS ${source})
  target_sources(tariff_grpc_proto PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/grpc/${proto}.pb.cc)
endforeach()
target_include_directories(tariff_grpc_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
target_link_libraries(tariff_grpc_proto PUBLIC protobuf::libprotobuf)

tariff_library(tariff_net tariff_disk tariff_mesh tariff_grpc_proto OpenSSL::SSL PkgConfig::nghttp2
  ${LIBZ} PkgConfig::prometheus spdlog::spdlog absl::flat_hash_set Threads::Threads)
