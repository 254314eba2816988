# `cmake --install`: the programs, the public protos, and the package that find_package(Tariff) finds.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS tariff tariff-host COMPONENT programs)
install(DIRECTORY proto/tariff/v1 DESTINATION ${CMAKE_INSTALL_DATADIR}/tariff/proto/tariff COMPONENT programs)

set(libraries "")
tariff_collect(tariff_host_node)
tariff_collect(tariff_gateway_node)
set_target_properties(tariff_gateway_node PROPERTIES EXPORT_NAME gateway)
set_target_properties(tariff_host_node PROPERTIES EXPORT_NAME host)
set_target_properties(tariff_node PROPERTIES EXPORT_NAME client)
target_compile_features(tariff_node PUBLIC cxx_std_20)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Tariff)
install(TARGETS ${libraries} EXPORT Tariff COMPONENT libraries INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT Tariff NAMESPACE Tariff:: FILE TariffTargets.cmake DESTINATION ${package_dir} COMPONENT libraries)
install(DIRECTORY src/tariff ${CMAKE_BINARY_DIR}/proto/tariff DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}
  COMPONENT libraries FILES_MATCHING PATTERN *.h)
write_basic_package_version_file(TariffConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/TariffConfig.cmake ${CMAKE_BINARY_DIR}/TariffConfigVersion.cmake
  DESTINATION ${package_dir} COMPONENT libraries)
