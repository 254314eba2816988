# A static library of the sources in the current folder, linked publicly to the remaining arguments.
function(tariff_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  if(sources)
    add_library(${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${name} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(${name} ${scope} ${ARGN})
endfunction()

# Adds gRPC's library to `target`, and its classes for the services of proto/`name`.proto.
function(tariff_grpc_service target name)
  pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET grpc++)
  find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
  set(protos ${PROJECT_SOURCE_DIR}/proto)
  add_custom_command(OUTPUT ${name}.grpc.pb.cc ${name}.grpc.pb.h
    COMMAND protobuf::protoc -I ${protos} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} --grpc_out . ${name}.proto
    DEPENDS ${protos}/${name}.proto)
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name}.grpc.pb.cc)
  target_include_directories(${target} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${target} PUBLIC PkgConfig::GRPC)
endfunction()

# A GoogleTest program of the sources in the current folder, which may set `test_properties`.
function(tariff_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/bin)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE
    TARIFF_SOURCE_DIR="${PROJECT_SOURCE_DIR}" TARIFF_BIN_DIR="${CMAKE_BINARY_DIR}/bin")
  target_link_libraries(${name} PRIVATE GTest::gmock_main ${ARGN})
  gtest_discover_tests(${name} NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES LABELS ${name} ${test_properties})
endfunction()

# Adds `target`, and those of our libraries that it links, to `libraries`.
function(tariff_collect target)
  if(NOT TARGET ${target} OR target IN_LIST libraries)
    return()
  endif()
  get_target_property(imported ${target} IMPORTED)
  if(imported)
    return()
  endif()
  list(APPEND libraries ${target})
  get_target_property(links ${target} INTERFACE_LINK_LIBRARIES)
  foreach(link IN LISTS links)
    string(REGEX REPLACE "^\\$<LINK_ONLY:(.*)>$" "\\1" link "${link}")
    tariff_collect(${link})
  endforeach()
  set(libraries ${libraries} PARENT_SCOPE)
endfunction()
