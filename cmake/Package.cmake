# `cpack`: a Debian package of the programs, with systemd units that are not enabled and settings in /etc/tariff.
# One drop-in for the prefix `tariff-` would also apply to a user's own units, such as tariff-ranker.
foreach(role IN ITEMS coordinator gateway host matcher router store server joined-host)
  set(unit tariff-${role}.service)
  install(FILES deploy/systemd/${unit} DESTINATION /lib/systemd/system COMPONENT services EXCLUDE_FROM_ALL)
  install(FILES deploy/systemd/common.conf DESTINATION /lib/systemd/system/${unit}.d COMPONENT services
    EXCLUDE_FROM_ALL)
endforeach()
foreach(role IN ITEMS server joined-host)
  install(FILES deploy/systemd/joined.conf DESTINATION /lib/systemd/system/tariff-${role}.service.d COMPONENT services
    EXCLUDE_FROM_ALL)
endforeach()
install(PROGRAMS deploy/systemd/renew-credentials DESTINATION /usr/lib/tariff COMPONENT services EXCLUDE_FROM_ALL)
install(DIRECTORY deploy/etc/ DESTINATION /etc/tariff COMPONENT services EXCLUDE_FROM_ALL)
install(PROGRAMS tools/seal-onnx DESTINATION ${CMAKE_INSTALL_DATADIR}/tariff/tools COMPONENT programs)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/tariff COMPONENT programs)
install(DIRECTORY deploy/ DESTINATION ${CMAKE_INSTALL_DATADIR}/tariff COMPONENT programs
  REGEX "/deploy/(debian|etc|systemd)$" EXCLUDE)
set(doc_dir ${CMAKE_INSTALL_DATADIR}/doc/tariff)
install(DIRECTORY docs/ DESTINATION ${doc_dir} COMPONENT programs)
install(FILES CHANGELOG.md DESTINATION ${doc_dir} COMPONENT programs)
install(FILES deploy/debian/copyright DESTINATION ${doc_dir} COMPONENT programs)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tariff)
set(CPACK_PACKAGE_CONTACT "The Tariff authors <tariff@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "decides how much ranking compute each request gets")
set(CPACK_PACKAGE_DESCRIPTION "Tariff spends a serving fleet's fixed compute where it is worth the most.
This package has its daemons, the operator's commands and the lab.")
set(CPACK_STRIP_FILES ON)
set(CPACK_COMPONENTS_ALL programs services)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Only servers, store members and the lab need these, and installing etcd-server starts an etcd of its own.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, etcd-client, iproute2, iptables, nftables")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(file IN ITEMS conffiles postinst prerm postrm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/${file})
endforeach()
include(CPack)
