# The system layer and the agent's parts, each without the protocol.
add_executable(runtime_parts_test amendments_test.cpp shared_files_test.cpp
  os_test.cpp tls_test.cpp connections_test.cpp spill_files_test.cpp
  call_lock_test.cpp conversation_test.cpp copy_file_test.cpp cpu_test.cpp log_files_test.cpp
  memory_use_test.cpp unconfirmed_test.cpp)
target_link_libraries(runtime_parts_test PRIVATE
  hearsay_agent hearsay_test_support GTest::gmock GTest::gtest_main)
set_target_properties(runtime_parts_test PROPERTIES UNITY_BUILD OFF)
gtest_discover_tests(runtime_parts_test TEST_PREFIX runtime.)

# The public API, on real agents.
add_executable(runtime_test changes_test.cpp deadlines_test.cpp descriptor_test.cpp
  messages_test.cpp opening_test.cpp outcomes_test.cpp send_to_all_test.cpp packet_size_test.cpp queries_test.cpp state_test.cpp
  every_wait_test.cpp groups_test.cpp log_test.cpp long_waits_test.cpp
  interruptions_test.cpp joining_test.cpp requests_test.cpp settling_test.cpp threads_test.cpp
  spinning_test.cpp fates_test.cpp
  waiting_for_room_test.cpp waiters_test.cpp)
target_link_libraries(runtime_test PRIVATE
  hearsay hearsay_c hearsay_test_support PkgConfig::cpp-httplib GTest::gmock GTest::gtest_main)
gtest_discover_tests(runtime_test TEST_PREFIX runtime.)

# After a suspend, the clock of ages is ahead of the clock of deadlines. A time namespace does that.
# Root needs no user namespace for it, in which the agents could not raise their priority.
set(in_time_namespace "unshare -T true 2>/dev/null && how=-T || how=-rT
  unshare $how true || exit 77
  exec unshare $how")
add_test(NAME runtime.AfterASuspend COMMAND sh -c
  "${in_time_namespace} --boottime 100000 \"$0\" \"$1\""
  $<TARGET_FILE:runtime_test> --gtest_filter=Deadlines.*:Fd.*:Asking.*)
# A container that shows its own uptime has it the other way round.
add_test(NAME runtime.WithTheBootClockBehind COMMAND sh -c
  "${in_time_namespace} --monotonic 100000 \"$0\" \"$1\""
  $<TARGET_FILE:runtime_test> --gtest_filter=Deadlines.*)
set_tests_properties(runtime.AfterASuspend runtime.WithTheBootClockBehind
  PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300 COST 100)

if(NOT HEARSAY_SANITIZE)
  add_executable(runtime_allocation_test allocation_test.cpp)
  target_link_libraries(runtime_allocation_test PRIVATE
    hearsay hearsay_c hearsay_test_support GTest::gmock GTest::gtest_main)
  gtest_discover_tests(runtime_allocation_test TEST_PREFIX runtime.)
endif()

add_subdirectory(${PROJECT_SOURCE_DIR}/bench/system system)
