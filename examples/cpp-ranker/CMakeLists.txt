cmake_minimum_required(VERSION 3.25)
project(VectorSearch LANGUAGES CXX)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

find_package(Tariff REQUIRED)

add_executable(search-host search_host.cc)
target_link_libraries(search-host PRIVATE Tariff::host)

add_executable(search-client search_client.cc)
target_link_libraries(search-client PRIVATE Tariff::client)

add_executable(search-gateway search_gateway.cc)
target_link_libraries(search-gateway PRIVATE Tariff::gateway)
