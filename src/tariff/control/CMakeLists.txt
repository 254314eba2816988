tariff_library(tariff_control tariff_mesh tariff_admin tariff_learn tariff_budget)

find_package(Eigen3 REQUIRED NO_MODULE)
target_link_libraries(tariff_control PRIVATE $<BUILD_INTERFACE:Eigen3::Eigen>)
