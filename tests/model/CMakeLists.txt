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
