# The targets run in the simulator, which has one thread.
if(HEARSAY_SANITIZE STREQUAL thread)
  return()
endif()

add_library(hearsay_fuzz_targets STATIC copies.cpp differences.cpp disk.cpp links.cpp mailbox.cpp
  enrolment.cpp fleet_record.cpp log_room.cpp logs.cpp pulls.cpp scribble.cpp tls.cpp)
target_link_libraries(hearsay_fuzz_targets PUBLIC hearsay_chamber hearsay_agent)

add_library(hearsay_fuzz_tests OBJECT seeded_test.cpp)
target_link_libraries(hearsay_fuzz_tests PUBLIC hearsay_fuzz_targets GTest::gtest_main)
target_compile_definitions(hearsay_fuzz_tests PRIVATE
  HEARSAY_FUZZ_FINDINGS="${CMAKE_CURRENT_SOURCE_DIR}/findings")
add_executable(fuzz_test)
target_link_libraries(fuzz_test PRIVATE hearsay_fuzz_tests)
gtest_discover_tests(fuzz_test)

# The script `run` makes such a build.
if(HEARSAY_SANITIZE MATCHES fuzzer-no-link)
  foreach(target IN ITEMS links differences mailbox record spill tls_records tls_handshake copies
      fleet_record listeners changes enrolment log_head log_pages log_room pulls)
    add_executable(fuzz-${target} libfuzzer_main.cpp)
    target_compile_definitions(fuzz-${target} PRIVATE HEARSAY_FUZZ_TARGET=${target})
    target_link_libraries(fuzz-${target} PRIVATE hearsay_fuzz_targets -fsanitize=fuzzer)
  endforeach()
endif()
