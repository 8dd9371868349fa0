# Among seven machines, a witness that boots while two others are down cannot save

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `ExpectedToFail_AWitnessCanBootAndSaveWithTwoOthersDown`
- Cost: none

## How it shows

Among seven, a witness that boots while two others are down cannot save.

Sources: tests/sim/given_up_saves_test.cpp.
