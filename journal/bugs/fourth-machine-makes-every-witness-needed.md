# Once a fourth machine is added but not yet seated, the loss of one witness of three stops the record, saves and sure fetches

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R2, S5
- Test: tests/bugs/fourth-machine-makes-every-witness-needed.sh and `ExpectedToFail_AFourthStandsInForAThirdThatDiesBeforeItStarts`
- Cost: the dead machine must be written off

## How it showed, and its cause

**Takes** One ordinary fault, between `fleet add machine` and that machine's first start. By reading, also after a join whose agent then fails to start.

**Promise** R2: "A change needs most witnesses". The growth itself was made with all three up. S5: a fetch is sure with most witnesses and a member that has not booted.

**Seen** 75 s after m3 started, `wait_for_copies` still says "too few witnesses are in reach", and `fetch` is unsure: 3 of 3. If m3 starts before m2 dies, all works: 2 of 2.

**Cause** (read) `are_enough` (src/protocol/record/quorum.cpp) wants three answers as soon as `machines_in_service` is over three, while there are still only three seats. The newcomer can be neither admitted nor seated without an entry.

## Why one wait or another must stay

Suppose that m0, m1 and m3 go on without m2, and save. Then m0 and m1 boot from backups beside m2, while m3 is away. They see just what they would after a power loss before m3's first start. So either the fourth cannot stand in, or that power loss must wait for it. The test stages both halves.

The second choice was built: a file's fourth machine was seated at once, and sidelined until it started. This script held. But an independent tester (a model) showed within minutes that [three healthy machines then stopped after a power loss](fixed/unstarted-fourth-stops-fleet-after-boot.md), and that [a swap stopped the record](fixed/swap-of-dead-machine-stops-record.md). Those are worse, since this wait follows a death, and ends with the write-off that a dead machine of three needs anyway. It was undone.
