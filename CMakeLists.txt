cmake_minimum_required(VERSION 3.25)
project(Tariff VERSION 0.6.0 LANGUAGES CXX C)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -Werror -fno-math-errno -fno-trapping-math)
# GCC 12 takes the unused room of an absl::InlinedVector for a variable that is read before it is set.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  add_compile_options(-Wno-maybe-uninitialized)
endif()

option(TARIFF_TESTS "Build the tests and benchmarks" ON)

include(cmake/Profile.cmake)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(Protobuf REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
find_package(PkgConfig REQUIRED)
include(cmake/Targets.cmake)
include(cmake/Sanitizers.cmake)

# Each folder depends only on those before it.
foreach(folder IN ITEMS
    proto src/tariff/disk src/tariff/economy src/tariff/frame src/tariff/budget src/tariff/policy src/tariff/cost src/tariff/membership
    src/tariff/stage src/tariff/mesh src/tariff/learn src/tariff/admin
    src/tariff/host src/tariff/matcher src/tariff/gateway src/tariff/client src/tariff/control
    src/tariff/net src/tariff/store src/tariff/live src/tariff/join src/tariff/node src/tariff/models
    src/tariff/service src/fennel src/lab src/cli)
  add_subdirectory(${folder})
endforeach()

include(cmake/Install.cmake)
include(cmake/Package.cmake)

if(TARIFF_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()
