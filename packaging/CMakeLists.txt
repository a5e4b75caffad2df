include(GNUInstallDirs)

# All programs share one folder, because the lab and the demo look for the others beside themselves.
install(TARGETS tidemeshd tidemeshctl)
install(FILES man/tidemeshd.8 man/tidemeshctl.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES man/tidemesh.toml.5 DESTINATION ${CMAKE_INSTALL_MANDIR}/man5)
install(FILES tidemesh.toml alerts.yml DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(DIRECTORY portal DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(FILES tidemesh.service DESTINATION lib/systemd/system)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(FILES ../LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY ../docs TYPE DOC)

if(TIDEMESH_LAB)
  configure_file(tidemesh-demo ${PROJECT_BINARY_DIR}/tidemesh-demo COPYONLY)
  install(TARGETS tidemesh-lab)
  install(PROGRAMS tidemesh-demo TYPE BIN)
  install(FILES man/tidemesh-lab.1 man/tidemesh-demo.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
endif()

if(CMAKE_CROSSCOMPILING)
  add_subdirectory(openwrt EXCLUDE_FROM_ALL)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The tidemesh project <tidemesh@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "mesh router that lets phones keep their address while they roam")
set(CPACK_PACKAGE_DESCRIPTION
  "tidemesh joins Wi-Fi routers into one self-healing mesh with no central\n"
  "server. This package has the daemon, its control program, and a lab that\n"
  "runs whole districts on one machine.")
string(JOIN "" CPACK_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The unit reloads with kill(1), and a border runs nft.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "procps, nftables")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS hostapd)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
