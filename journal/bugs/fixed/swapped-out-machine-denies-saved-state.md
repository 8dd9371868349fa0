# A dead machine that was retired from a fleet of three can found a second history with two empty disks, and give an old version as sure

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: S1, S2
- Test: `AReplacedMachineBeginsNoHistoryWithTwoEmptyDisks` in tests/record/recoveries_test.cpp
- Cost: two empty disks of three need `fleet recover` if a file has an edit of those three that the third disk lacks

## How it showed, and its cause

**Takes** A rare combination: one of three dies and is retired, with no write-off. However much later, the other two founders lose their disks, the retired machine is switched on, and those three boot before the machines that joined.

**Promise** S1 and S2. The exception is for "`fleet recover`, replace or write off two machines of a fleet of three, or go on with empty disks alone". Here one was replaced.

**Seen** After `new` was saved in a fleet of five, a fetch gives `old`, sure. Once the other three have booted, no fetch is sure anywhere: 5 of 5 runs. The control (it is retired while it runs): 0 of 2, and all five give `new`.

**Cause** (read; it predicted the run, and the control agrees) In a fleet of three, `are_enough` lets two disks decide the third's retirement and unseating. The fleet of two then grows with no third vote, which gets round the rule that "a fleet of three grows only with all three". The retired disk has no trace of that, and with all three answering, `count.empty < 3` lets it and two empty disks decide.

## Fix

Each vote says whether the voter's file has replaced one of the record's first three machines. If any does, one old disk and two empty ones are not enough. The test failed without the fix. The finder's script now needs `joinable = true` for its joins; so changed, it showed the bug without the fix, and holds with it.

This needs one file with the edit. [The case with none](swapped-out-machine-with-old-files.md) took another rule. The first form of the rule [stopped write-offs](survivor-of-three-cannot-write-off.md).
