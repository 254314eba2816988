tariff_library(tariff_frame tariff_economy)
# Clang's `flatten` goes only one call deep.
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  set_source_files_properties(codec.cc PROPERTIES COMPILE_OPTIONS "-mllvm;-inline-threshold=20000")
endif()
