find_package(ZLIB REQUIRED)

add_library(chaos_record STATIC record/journal.cpp client/payload.cpp)
target_include_directories(chaos_record PUBLIC .)
target_link_libraries(chaos_record PUBLIC hearsay_base PkgConfig::libxxhash)

# The checker links none of the library but the names of its enumerators.
add_library(chaos_check STATIC check/clocks.cpp check/delivery.cpp check/digest.cpp
  check/digest_outcomes.cpp check/drops.cpp
  check/freshness.cpp check/history.cpp check/isolation.cpp check/knowledge.cpp check/life.cpp
  check/liveness.cpp check/requests.cpp check/saved_state.cpp check/state.cpp check/verdict.cpp)
target_link_libraries(chaos_check PUBLIC chaos_record ZLIB::ZLIB Threads::Threads)
add_executable(hearsay-check check/main.cpp)
target_link_libraries(hearsay-check PRIVATE chaos_check)

add_library(chaos_driver STATIC driver/changes.cpp driver/clock_probe.cpp driver/faults.cpp
  driver/joins.cpp driver/mistakes.cpp driver/standbys.cpp driver/upkeep.cpp
  driver/host.cpp driver/local_fleet.cpp driver/proxy.cpp)
target_link_libraries(chaos_driver PUBLIC chaos_check hearsay_test_support PRIVATE hearsay_client
  hearsay_protocol)
add_executable(hearsay-chaos driver/main.cpp driver/churned_host.cpp driver/host_command.cpp
  driver/run_command.cpp)
target_link_libraries(hearsay-chaos PRIVATE chaos_driver hearsay_bench)

add_executable(checker_test checker_test.cpp record_test.cpp)
target_link_libraries(checker_test PRIVATE chaos_driver GTest::gtest_main)
add_dependencies(checker_test hearsay-check)
gtest_discover_tests(checker_test)

add_library(chaos_client STATIC client/load.cpp client/recorded_queries.cpp client/recorded_requests.cpp
  client/recorded_settling.cpp client/recorded_state.cpp client/recorded_worker.cpp)
target_link_libraries(chaos_client PUBLIC chaos_record hearsay_client hearsay_spawn)
add_executable(hearsay-recorder client/main.cpp)
target_link_libraries(hearsay-recorder PRIVATE chaos_client)

add_test(NAME chaos.short
  COMMAND hearsay-chaos run --machines 3 --workers 6 --seconds 10 --gap-ms 80 --longest-ms 300)
set_tests_properties(chaos.short PROPERTIES PROCESSORS 2)
add_dependencies(hearsay-chaos hearsay-recorder hearsay_program)

add_library(skewed_clock MODULE skewed_clock.cpp)
target_link_libraries(skewed_clock PRIVATE ${CMAKE_DL_LIBS})
add_executable(hosts_test hosts_test.cpp)
target_link_libraries(hosts_test PRIVATE chaos_driver GTest::gtest_main)
target_compile_definitions(hosts_test PRIVATE SKEWED_CLOCK_LIBRARY="$<TARGET_FILE:skewed_clock>")
add_dependencies(hosts_test hearsay-chaos skewed_clock)
# It preloads a library.
gtest_discover_tests(hosts_test PROPERTIES LABELS no_sanitizer)
