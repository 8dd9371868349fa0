add_executable(bench_test checks_test.cpp control_test.cpp load_test.cpp outage_test.cpp
  results_test.cpp score_test.cpp time_table_test.cpp)
target_link_libraries(bench_test PRIVATE hearsay_bench GTest::gtest_main)
gtest_discover_tests(bench_test)

add_executable(bench_run_test run_test.cpp)
target_link_libraries(bench_run_test PRIVATE hearsay_bench hearsay_test_support GTest::gtest_main)
gtest_discover_tests(bench_run_test)

if(NOT HEARSAY_SANITIZE)
  add_executable(lone_agent_test lone_agent_test.cpp)
  target_link_libraries(lone_agent_test PRIVATE hearsay_spawn hearsay_test_support GTest::gtest_main)
  add_dependencies(lone_agent_test hearsay-lone-agent)
  gtest_discover_tests(lone_agent_test)
endif()
