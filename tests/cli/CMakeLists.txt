file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  add_test(NAME cli.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${suite})
  set_tests_properties(cli.${name} PROPERTIES
    ENVIRONMENT "HEARSAY_BIN=$<TARGET_FILE_DIR:hearsay_program>;SANITIZERS=${HEARSAY_SANITIZE}")
endforeach()

# Seventy agents take too much memory under a sanitizer.
set_tests_properties(cli.test_relays PROPERTIES LABELS no_sanitizer)

add_executable(exiting_host exiting_host.cpp)
target_link_libraries(exiting_host PRIVATE Hearsay::hearsay PkgConfig::openssl)
if(TARGET hearsay-shared)
  set_property(TEST cli.test_embedded APPEND
    PROPERTY ENVIRONMENT HEARSAY_LIBRARY=$<TARGET_FILE:hearsay-shared>)
endif()
