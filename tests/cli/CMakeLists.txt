file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  add_test(NAME cli.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${suite})
  set_tests_properties(cli.${name} PROPERTIES
    ENVIRONMENT "HEARSAY_BIN=$<TARGET_FILE_DIR:hearsay_program>;SANITIZERS=${HEARSAY_SANITIZE}")
endforeach()

# Seventy agents take too much memory under a sanitizer.
set_tests_properties(cli.test_relays PROPERTIES LABELS no_sanitizer)

add_executable(ending_consumer ending_consumer.cpp without_tables.cpp)
add_library(with_clean_up SHARED with_clean_up.c)
target_compile_options(with_clean_up PRIVATE -fexceptions)
set(no_tables -fno-exceptions -fno-asynchronous-unwind-tables -fno-unwind-tables
  -fno-optimize-sibling-calls -fno-lto -fno-sanitize=all)
set_source_files_properties(without_tables.cpp PROPERTIES
  COMPILE_OPTIONS "${no_tables}" SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)
add_library(private_runtime SHARED private_runtime.cpp ${PROJECT_SOURCE_DIR}/src/os/thread_end.cpp)
target_include_directories(private_runtime PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_options(private_runtime PRIVATE -static-libstdc++ -Wl,--exclude-libs,ALL,-Bsymbolic)
target_link_libraries(ending_consumer PRIVATE Hearsay::client private_runtime with_clean_up)

add_executable(exiting_host exiting_host.cpp)
target_link_libraries(exiting_host PRIVATE Hearsay::hearsay PkgConfig::openssl)
if(TARGET hearsay-shared)
  set_property(TEST cli.test_embedded APPEND
    PROPERTY ENVIRONMENT HEARSAY_LIBRARY=$<TARGET_FILE:hearsay-shared>)
endif()
