find_file(FAKETIME_LIBRARY libfaketimeMT.so.1 REQUIRED
  PATHS /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/faketime /usr/lib/faketime)

add_library(mock_resolver MODULE mock_resolver.cpp)
target_link_libraries(mock_resolver PRIVATE ${CMAKE_DL_LIBS})
add_library(mock_disk MODULE mock_disk.cpp)

add_executable(scenarios scenario.cpp answers_test.cpp incarnations_test.cpp links_test.cpp
  memory_test.cpp overload_test.cpp processes_test.cpp queues_test.cpp storage_test.cpp)
target_link_libraries(scenarios PRIVATE chaos_driver chaos_client hearsay GTest::gtest_main)
target_compile_definitions(scenarios PRIVATE FAKETIME_LIBRARY="${FAKETIME_LIBRARY}"
  MOCK_RESOLVER="$<TARGET_FILE:mock_resolver>" MOCK_DISK="$<TARGET_FILE:mock_disk>")
add_dependencies(scenarios mock_disk mock_resolver hearsay-recorder hearsay_program)

# They preload libraries, fork with threads running, and measure resident memory.
gtest_discover_tests(scenarios TEST_FILTER "-Bounds.*" PROPERTIES LABELS no_sanitizer)
# These offer about 100 MB a second, and demand that no backlog is left. That takes most of a core.
gtest_discover_tests(scenarios TEST_FILTER "Bounds.*" PROPERTIES LABELS no_sanitizer RUN_SERIAL ON)
