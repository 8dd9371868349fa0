# Spin searches every state of the model, at bounds small enough for each test to take seconds.
function(model_test name verdict)
  add_test(NAME Incarnations.${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${CMAKE_CURRENT_SOURCE_DIR}/incarnations.pml
            ${verdict} ${ARGN})
  set_tests_properties(Incarnations.${name} PROPERTIES LABELS no_sanitizer)
endfunction()

model_test(HoldAcrossARestart holds)
model_test(HoldForAWitness holds -DOWN_VOTE=1 -DLAST_ERA=3 -DRESTARTS=2)
model_test(HoldForTwoCopiesAtOnce holds -DCOPIES=2 -DBYSTANDERS=0)
model_test(HoldForAClonedWitness holds -DOWN_VOTE=1 -DCOPIES=2 -DBYSTANDERS=0)

model_test(NeedTheDiskFloor fails -DWITHOUT_DISK_FLOOR)
model_test(NeedTheClockFloor fails -DWITHOUT_CLOCK_FLOOR)
model_test(NeedTheRememberedFloor fails -DWITHOUT_REMEMBERED_FLOOR)
model_test(NeedTheQuorum fails -DWITHOUT_QUORUM)
model_test(NeedTheirOwnSync fails -DWITHOUT_OWN_SYNC)
model_test(NeedTheWitnessSync fails -DWITHOUT_WITNESS_SYNC)
model_test(NeedTheNonce fails -DWITHOUT_NONCE)
model_test(NeedContestedFloors fails -DWITHOUT_CONTESTED_FLOORS)
model_test(NeedShares fails -DWITHOUT_SHARES -DOWN_VOTE=1 -DCOPIES=2 -DRESTARTS=0)

# The limits of the promise are real.
model_test(CanRepeatIfAWitnessForgetsToo fails -DCLAIM_NO_LIMITS)
model_test(CanFallIfAWitnessForgetsAndItsClockGoesBack fails
  -DCLAIM_CLONES_ARE_ORDERED -DOWN_VOTE=1 -DLAST_ERA=3 -DRESTARTS=0)
model_test(LeaveCopiesOfTheOnlyWitnessToChance fails
  -DONLY_WITNESS -DOWN_VOTE=1 -DCOPIES=2 -DRESTARTS=0)
# A model in which no start could speak would hold too.
model_test(LetASecondStartSpeak fails -DCLAIM_NO_SECOND_START_SPEAKS)

# The fleet record and what is built on it. README.md has the larger searches.
function(search_test model name verdict)
  list(TRANSFORM ARGN PREPEND -D OUTPUT_VARIABLE flags)
  add_test(NAME Model.${model}.${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${CMAKE_CURRENT_SOURCE_DIR}/${model}.cpp ${verdict} ${flags})
  set_tests_properties(Model.${model}.${name} PROPERTIES LABELS no_sanitizer)
endfunction()

search_test(record HoldsWithTwoLostDisks holds WITNESSES=4)
search_test(record HoldsForAReader holds READER=1 ROUNDS=1)
search_test(record HoldsAcrossAnAdmission holds WITNESSES=3 LOST=1 ENTRIES=2)
search_test(record HoldsAcrossANewSeat holds WITNESSES=3 MACHINES=4 SEATS=1 DISKS=3 ENTRIES=2)
search_test(record HoldsAcrossALostSeat holds WITNESSES=4 SEATS=-1 DISKS=3 ENTRIES=2 LOST=1)
search_test(record HoldsWithOneSidelined holds ONE_IS_SIDELINED WITNESSES=4 READER=1)
search_test(record NeedsToBreakTies fails ANY_HALF_WILL_DO WITNESSES=4)
search_test(record NeedsLives fails DISKS_ARE_TRUSTED LOST=1)
search_test(record NeedsAdmission fails CATCH_UP_IS_ENOUGH LOST=1)
search_test(record NeedsEveryDoubtfulWitness fails ALL_BUT_ONE)
search_test(record HoldsWithAllButOneOfSix holds WITNESSES=6 READER=1 ROUNDS=1)
search_test(record NeedsSixOfSeven fails ALL_BUT_ONE WITNESSES=7 READER=1 ROUNDS=1)
search_test(record NeedsLivesForNewSeats fails
  NEW_SEATS_ARE_TRUSTED WITNESSES=4 MACHINES=5 SEATS=1 ENTRIES=2 READER=1 LOST=1)
search_test(record NeedsTheUnseatedToRemember fails THE_UNSEATED_FORGET SEATS=-1 ENTRIES=2 LIVES=1)
search_test(record NeedsThreeForEveryAnswer fails ONLY_DECISIONS_NEED_THREE WITNESSES=3 DISKS=3)
search_test(record CanForkIfThreeDisksAreLost fails LOST=3)
search_test(record CanForkIfTwoOfThreeAre fails WITNESSES=3)

search_test(growth Holds holds)
foreach(flag CLAIMS_ARE_IGNORED ANY_THREE_ARE_THE_SAME)
  search_test(growth FailsWith.${flag} fails ${flag})
endforeach()

search_test(sets HoldAcrossABoot holds BOOTS=1)
search_test(sets HoldWithTwoLostDisks holds MACHINES=3 BOOTS=2)
search_test(sets HoldWhenChangesRace holds MACHINES=3 CHANGES=2 BOOTS=0)
search_test(sets HoldWithOnePassedOver holds PASSES_OVER=1 MACHINES=3 BOOTS=2)
search_test(sets FailWith.THE_PASSED_OVER_ARE_HEARD fails PASSES_OVER=1 THE_PASSED_OVER_ARE_HEARD)
search_test(sets FailWith.NO_COMPARE fails NO_COMPARE CHANGES=2 BOOTS=0)
foreach(flag DISKS_ARE_TRUSTED TWO_DISKS_ARE_ENOUGH NO_SEAL TWO_DISKS_SEAL TWO_OPEN_ARE_ENOUGH
    WITNESSES_ARE_NOT_ASKED ANY_LIFE_MAY_JOIN DROP_BEFORE_ADMISSION LOST=3)
  search_test(sets FailWith.${flag} fails ${flag})
endforeach()

search_test(reuse Holds holds)
foreach(flag A_REUSE_IS_NO_MOVE EARLIER_STAMPS_COUNT LATER_STAMPS_COUNT NO_REST
             REST_IS_NOT_PASSED_ON ROWS_PASS_ENTRIES)
  search_test(reuse FailsWith.${flag} fails ${flag})
endforeach()

# Only so that clang-tidy knows their flags.
add_library(hearsay_models OBJECT EXCLUDE_FROM_ALL growth.cpp record.cpp reuse.cpp sets.cpp)
set_target_properties(hearsay_models PROPERTIES UNITY_BUILD OFF)
