# What `cmake --install` copies. The result can be moved to another prefix.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX
  BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig OUTPUT_VARIABLE pc_to_prefix)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR
  BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX} OUTPUT_VARIABLE prefix_to_include)

foreach(library IN ITEMS hearsay hearsay-client)
  install(TARGETS ${library}-static ${library}-shared EXPORT HearsayTargets
    INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
  get_target_property(link_flags ${library}-static HEARSAY_LINK_FLAGS)
  list(JOIN link_flags " " link_flags)
  configure_file(cmake/hearsay.pc.in ${library}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${library}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endforeach()
install(DIRECTORY include/hearsay TYPE INCLUDE)
if(TARGET hearsay_program)
  install(TARGETS hearsay_program hearsay-bench)
endif()

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Hearsay)
write_basic_package_version_file(HearsayConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(EXPORT HearsayTargets NAMESPACE Hearsay:: DESTINATION ${package_folder})
install(FILES cmake/HearsayConfig.cmake ${PROJECT_BINARY_DIR}/HearsayConfigVersion.cmake
  DESTINATION ${package_folder})

install(DIRECTORY go DESTINATION ${CMAKE_INSTALL_DATADIR}/hearsay
  PATTERN *_test.go EXCLUDE PATTERN internal EXCLUDE)
install(FILES ops/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/hearsay)
install(FILES LICENSE CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/hearsay)
