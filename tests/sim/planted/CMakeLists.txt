# hearsay-sim-planted is the simulator with rewritten copies of some sources, which the linker
# takes in place of the libraries' own.
set(scripts ${CMAKE_CURRENT_SOURCE_DIR}/bugs.sed ${CMAKE_CURRENT_SOURCE_DIR}/scarce.sed)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})
list(TRANSFORM scripts PREPEND --file= OUTPUT_VARIABLE script_options)
foreach(script IN LISTS scripts)
  file(STRINGS ${script} lines REGEX "^# in ")
  list(APPEND sources ${lines})
endforeach()
list(TRANSFORM sources REPLACE "^# in " "")
list(REMOVE_DUPLICATES sources)

add_library(hearsay_planted OBJECT)
foreach(source IN LISTS sources)
  string(REPLACE / _ copy ${source})
  add_custom_command(OUTPUT ${copy}
    COMMAND sed -E ${script_options} ${PROJECT_SOURCE_DIR}/src/${source} > ${copy}
    DEPENDS ${scripts} ${PROJECT_SOURCE_DIR}/src/${source})
  target_sources(hearsay_planted PRIVATE ${copy})
endforeach()
target_compile_options(hearsay_planted PRIVATE -g0 -include sim/planted/planted.hpp)
target_link_libraries(hearsay_planted PRIVATE hearsay_protocol hearsay_client)
# The linker can replace only whole objects.
set_target_properties(hearsay_planted hearsay_protocol hearsay_knowledge hearsay_client
  PROPERTIES UNITY_BUILD OFF)

add_executable(hearsay-sim-planted)
target_link_libraries(hearsay-sim-planted PRIVATE hearsay_planted hearsay_sim_run)
add_executable(planted_test)
target_link_libraries(planted_test PRIVATE
  hearsay_planted hearsay_textbook_tests hearsay_fuzz_tests)

add_test(NAME Planted.SubstitutionsMatch COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-substitutions)
set_tests_properties(Planted.SubstitutionsMatch PROPERTIES FIXTURES_SETUP substitutions)

set(planted hearsay-sim-planted --jobs 1)
set(scarce_seeds 150)
if(HEARSAY_SANITIZE)
  set(scarce_seeds 10)
endif()
add_test(NAME Simulator.Scarce COMMAND ${planted} --count ${scarce_seeds})
set_tests_properties(Simulator.Scarce PROPERTIES ENVIRONMENT HEARSAY_PLANT=scarce)

# The simulator must catch the bug by the check that is meant for it. It stops once it has,
# which is sooner if it is given the faults that the bug needs.
function(hearsay_expect_caught bug check)
  add_test(NAME Planted.${bug} COMMAND ${planted} --count 1500 --expect ${check} ${ARGN})
  set_tests_properties(Planted.${bug} PROPERTIES
    ENVIRONMENT HEARSAY_PLANT=${bug} LABELS no_sanitizer FIXTURES_REQUIRED substitutions)
endfunction()

hearsay_expect_caught(no_offset_check malformed)
hearsay_expect_caught(no_offset_check,no_reference_check overstated --machines 4 --faults reset_links)
hearsay_expect_caught(scarce,any_row_will_do overstated)
hearsay_expect_caught(scarce,any_landmark_will_do overstated)
hearsay_expect_caught(agent_teaches taught)
hearsay_expect_caught(no_merge knowledge)
hearsay_expect_caught(stale_coded_row knowledge)
hearsay_expect_caught(skip_from_any_snapshot knowledge)
hearsay_expect_caught(scarce,no_machine_row knowledge)
hearsay_expect_caught(news_of_sender news)
hearsay_expect_caught(number_before_sync unsynced)
hearsay_expect_caught(no_clock_floor reused --machines 1 --faults old_disk)
hearsay_expect_caught(no_dedup duplicate)
hearsay_expect_caught(boot_unnoticed,any_incarnation duplicate --machines 2 --faults power_loss)
hearsay_expect_caught(any_incarnation outcome)
hearsay_expect_caught(no_order_check outcome)
hearsay_expect_caught(queued_is_delivered outcome)
hearsay_expect_caught(timeout_is_not_delivered outcome --machines 2 --faults isolate)
hearsay_expect_caught(drop_outcome "no outcome" --machines 1 --faults stop_reading kill_worker)
hearsay_expect_caught(told_is_acted_on "no outcome" --machines 1 --faults kill_worker)
hearsay_expect_caught(loss_told_once "no outcome" --machines 2 --faults power_loss kill_worker)
hearsay_expect_caught(confirm_covers_earlier outcome)
hearsay_expect_caught(no_withdrawal outcome --machines 1 --faults stop_reading damage_spill)
hearsay_expect_caught(no_spill_checksum garbled --machines 1 --faults stop_reading damage_spill)
hearsay_expect_caught(no_quota memory --machines 1 --faults stop_reading)
hearsay_expect_caught(keep_read_bytes memory --machines 1 --faults stop_reading)
hearsay_expect_caught(expires_late dropped)
hearsay_expect_caught(purge_waits_for_agent dropped --machines 1 --faults stop_reading purge pause_agent)
hearsay_expect_caught(gap_unlogged outcome)
hearsay_expect_caught(void_everything "needless failure" --machines 1 --faults stop_reading)
hearsay_expect_caught(busy_ignored "false flag" --machines 2 --faults busy_worker)
hearsay_expect_caught(leak memory)
hearsay_expect_caught(no_relaying "needless failure" --machines 3 --faults cut_pair)
hearsay_expect_caught(news_revives "missed flag")
hearsay_expect_caught(no_last_reader "stale freshest")
hearsay_expect_caught(no_keeper_repair "stale keeper" --machines 3 --faults kill_agent)
hearsay_expect_caught(never_lets_go "stale keeper")
hearsay_expect_caught(first_version_only "stale state")
hearsay_expect_caught(copied_at_once "lost state" --machines 4 --faults isolate power_loss)
hearsay_expect_caught(no_new_copies copies --machines 4 --faults power_loss)
hearsay_expect_caught(replies_overlap "garbled state")

# The textbook comparison and the fuzz targets must be able to fail too.
function(hearsay_expect_test_fails name bug filter complaint)
  add_test(NAME Planted.${name} COMMAND planted_test --gtest_filter=${filter})
  set_tests_properties(Planted.${name} PROPERTIES ENVIRONMENT HEARSAY_PLANT=${bug}
    PASS_REGULAR_EXPRESSION ${complaint} LABELS no_sanitizer FIXTURES_REQUIRED substitutions)
endfunction()

hearsay_expect_test_fails(textbook_rows no_merge Textbook.AFew* Falsifiable)
hearsay_expect_test_fails(textbook_news news_of_sender Textbook.AFew* "news.count == ")
hearsay_expect_test_fails(fuzzed_spill no_spill_checksum *SeededInputs/4 "is wrong or out of order")
