find_package(Eigen3 3.4 REQUIRED NO_MODULE)
find_package(ZLIB REQUIRED)
tariff_library(tariff_learn tariff_budget tariff_mesh tariff_stage ZLIB::ZLIB Threads::Threads)
target_link_libraries(tariff_learn PRIVATE $<BUILD_INTERFACE:Eigen3::Eigen>)

# Its loops over depths run for every request, and -O2 leaves them scalar.
set_source_files_properties(model.cc PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
