# The simulator has one thread, so TSan has nothing to see.
if(HEARSAY_SANITIZE STREQUAL thread)
  return()
endif()

file(GLOB world_sources CONFIGURE_DEPENDS world/*.cpp)
file(GLOB run_sources CONFIGURE_DEPENDS checks/*.cpp churn/*.cpp failover/*.cpp run/*.cpp
  run/tuning/*.cpp)

add_library(hearsay_sim_world STATIC ${world_sources})
target_link_libraries(hearsay_sim_world PUBLIC hearsay_protocol hearsay_client)
if(HEARSAY_SANITIZE MATCHES fuzzer-no-link)
  # Coverage of the simulated world would only slow a fuzzer down.
  target_compile_options(hearsay_sim_world PRIVATE -fno-sanitize=fuzzer-no-link)
endif()

add_library(hearsay_sim_run OBJECT main.cpp ${run_sources})
target_link_libraries(hearsay_sim_run PUBLIC hearsay_sim_world)

add_executable(hearsay-sim)
target_link_libraries(hearsay-sim PRIVATE hearsay_sim_run)

set(pause_lookalikes --machines 3
  --faults clone_machine step_clock power_loss isolate cut_pair pause_agent kill_agent)
if(HEARSAY_SANITIZE MATCHES address)
  foreach(seed RANGE 1 20)
    add_test(NAME Simulator.Seed${seed} COMMAND hearsay-sim --jobs 1 --seed ${seed} --count 1)
  endforeach()
elseif(NOT HEARSAY_SANITIZE)
  function(hearsay_sweep first count)
    add_test(NAME Simulator.SeedsFrom${first}
      COMMAND hearsay-sim --jobs 1 --seed ${first} --count ${count} ${ARGN})
  endfunction()
  foreach(first RANGE 1 1000 50)
    hearsay_sweep(${first} 50)
  endforeach()
  add_test(NAME Simulator.Turnover COMMAND hearsay-sim --jobs 1 --count 100 --faults
    replace_dead_machine retire_machine add_worker stall_agent lack_descriptors stop_reading flood)
  add_test(NAME Simulator.PauseLookalikes COMMAND hearsay-sim --jobs 1 --count 300 ${pause_lookalikes})
  add_test(NAME Simulator.HandOvers COMMAND hearsay-sim --jobs 1 --count 60 --faults
    hand_over kill_worker move_worker isolate power_loss)
  add_test(NAME Simulator.Reshaping COMMAND hearsay-sim --jobs 1 --count 20 --faults
    reshape kill_agent cut_pair power_loss)
  add_test(NAME Simulator.SlowAskers COMMAND hearsay-sim --jobs 1 --count 40 --faults
    throttle_third lose_packets starve_agents partition power_loss)
  add_test(NAME Simulator.Churn COMMAND hearsay-sim --jobs 1 --count 100 --churn)
  add_test(NAME Simulator.Failover COMMAND hearsay-sim --jobs 1 --count 100 --failover)
  add_test(NAME Simulator.LateFailover COMMAND hearsay-sim --jobs 1 --count 30 --failover --late-stays)
  add_test(NAME Simulator.LateChurn COMMAND hearsay-sim --jobs 1 --count 30 --churn --late-stays)
  add_test(NAME Simulator.LateStays COMMAND hearsay-sim --jobs 1 --count 30 --late-stays --faults
    move_worker kill_worker kill_agent power_loss old_disk isolate)
  add_test(NAME Simulator.MostLost COMMAND hearsay-sim --jobs 1 --count 60 --faults lose_most)
  add_test(NAME Simulator.Cube COMMAND hearsay-sim --machines 150 --seed 3)
endif()
# The longest tests start first, so that none is left running alone at the end.
get_property(sweeps DIRECTORY PROPERTY TESTS)
set_property(TEST ${sweeps} PROPERTY COST 100)

find_library(RAPIDCHECK rapidcheck REQUIRED)
add_library(hearsay_textbook_tests OBJECT textbook_test.cpp named_news_test.cpp)
target_link_libraries(hearsay_textbook_tests PUBLIC
  hearsay_sim_world GTest::gtest_main ${RAPIDCHECK})
file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
list(FILTER test_sources EXCLUDE REGEX "textbook_test|named_news_test")
add_executable(sim_test ${test_sources} checks/health.cpp)
target_link_libraries(sim_test PRIVATE hearsay_textbook_tests)
set(longest "SplitFleets.*:TroubledFleet.*:Incident.*:UnlearntGaps.*:MostLost.*")
gtest_discover_tests(sim_test TEST_FILTER ${longest} PROPERTIES COST 100)
# See stamp-overtakes-move.md and close-after-agents-stop-is-untold.md in journal/bugs.
string(CONCAT open_bugs EarlyStamp.OneWhoseMoveIsNotYetInForceForTheAskerIsAlive
  :OptionalWorkers.AreExcusedIfTheyCloseOnceTheirAgentHasStopped)
# And closed-optional-listed-after-cut-and-reboot.md.
string(APPEND open_bugs :UnseenRun.OfAnOptionalWorkerThatClosedLeavesItExcused)
gtest_discover_tests(sim_test TEST_FILTER ${open_bugs} PROPERTIES WILL_FAIL ON)
gtest_discover_tests(sim_test TEST_FILTER -${longest}:${open_bugs})

add_subdirectory(planted)
