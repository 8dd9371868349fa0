# One attempt to join a fleet of three, just as a machine dies, stops the whole record, though two of three witnesses run

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R2, S5
- Test: `AJoinThatTheThirdWitnessCannotVoteOnHoldsUpNothing` in tests/record/stalls_test.cpp
- Cost: while such a join waits, each other entry takes 250 ms longer

## How it showed, and its cause

**Takes** An ordinary fault: a power loss or cut of one machine, in the half second before a join. By reading, a third witness whose disk fails widens that to as long as it fails.

**Promise** R2: "A change needs most witnesses". Only growth needs all three. S5: a fetch is sure with most witnesses.

**Seen** 30 s after the joiner gave up, `open` with `join` still fails, and `fetch w0` is `out_of_reach`. `record_can_change` is 1, and `fleet recover` says that there is nothing to recover: 3 of 3. If it tries 3 s later, it is refused and all else works: 2 of 2.

**Cause** (read) `Petitions::refuse_what_would_stick` goes by routes, which outlast a death. Two witnesses accept the entry with `AddMachine`, and `Proposer::has_quorum` then wants three (`adds_machine`). Every later round must take up that value again, and `Questions` never confirms past it.

## Fix

[Quorums go by votes](../../rules/quorums-go-by-votes.md). A fourth machine goes into an entry only once all three have promised. The test failed without the fix, and the finder's script holds with it.

A death between the two phases, one sync apart, still leaves a vote that needs the third. Deciding it by two is unsafe, as [the next step](../fourth-machine-makes-every-witness-needed.md) shows.
