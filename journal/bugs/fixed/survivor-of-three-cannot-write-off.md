# The running survivor of a fleet of three can no longer write off the other two

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: R19
- Test: `TheSurvivorOfThreeCanWriteOffTheOthers` in tests/record/stalls_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: two machines of three die, and the third runs `fleet retire machine` and `fleet write-off` for each.

**Promise** docs/reference/operations.md: "A fleet of two or three needs no recovery to give up all but one". R19.

**Seen** The write-offs never come into force. `fetch` exits with 4 and `publish` with 5, and both advise writing off m1 and m2. 5 of 5, with fleets that had shrunk from five by `retire` or `leave`, or swapped one for a joiner; 0127566e passes all five. The control loses one, and passes, as do a fleet of two, and two machines that return with empty disks.

**Cause** (read) `first_listed` leaves out the file's retired machines, so the write-off itself makes `is_file_ahead` true (`is_passed_over`, record/quorum.cpp). `are_enough` then refuses one disk of three.

## Fix

A file that is ahead raises no doubt once a witness is written off, since that is the operator's word to go on. The finder's script holds. The test was not run without the fix.
