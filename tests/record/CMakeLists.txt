# These run on the simulator's timeline, which has one thread.
if(HEARSAY_SANITIZE STREQUAL thread)
  return()
endif()

add_library(hearsay_chamber STATIC chamber.cpp ../sim/checks/chronicle.cpp)
target_link_libraries(hearsay_chamber PUBLIC hearsay_sim_world)

add_library(hearsay_record_tests OBJECT keepers_test.cpp turmoil_test.cpp)
target_link_libraries(hearsay_record_tests PUBLIC hearsay_chamber GTest::gtest_main)
add_executable(record_test
  changes_test.cpp growth_test.cpp lineages_test.cpp recoveries_test.cpp stale_recoveries_test.cpp
  stalls_test.cpp)
target_link_libraries(record_test PRIVATE hearsay_record_tests)
set_target_properties(record_test hearsay_record_tests PROPERTIES UNITY_BUILD OFF)
gtest_discover_tests(record_test)
