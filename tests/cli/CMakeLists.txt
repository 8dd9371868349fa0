file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  # The longest suites start first, so that none is left running alone at the end.
  file(SIZE ${suite} size)
  set(processes 1)
  set(spread "")
  if(name MATCHES "changes|examples|joining|messages|one_file|operations|pipeline|record|restore"
      OR name MATCHES "saved_state|stale_names")
    set(processes 3)
    set(spread -n ${processes})
  endif()
  add_test(NAME cli.${name}
    COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${spread} ${suite})
  set_tests_properties(cli.${name} PROPERTIES COST ${size} PROCESSORS ${processes}
    ENVIRONMENT "HEARSAY_BIN=$<TARGET_FILE_DIR:hearsay_program>;SANITIZERS=${HEARSAY_SANITIZE}")
endforeach()

# Seventy agents take too much memory under a sanitizer.
set_tests_properties(cli.test_relays PROPERTIES LABELS no_sanitizer)

add_executable(joining_worker joining_worker.cpp)
target_link_libraries(joining_worker PRIVATE Hearsay::hearsay)

add_executable(exiting_host exiting_host.cpp)
target_link_libraries(exiting_host PRIVATE Hearsay::hearsay PkgConfig::openssl)
if(TARGET hearsay-shared)
  set_property(TEST cli.test_embedded APPEND
    PROPERTY ENVIRONMENT HEARSAY_LIBRARY=$<TARGET_FILE:hearsay-shared>)
endif()

# A command with no fleet file finds any agent in the default run folder, so this runs alone.
set_tests_properties(cli.test_files PROPERTIES RUN_SERIAL ON)
