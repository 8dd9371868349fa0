# A watch can be told `missed` twice for one boot

- Rank: 3
- State: fixed
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `WatchGaps.ABootIsMissedOnceThoughItsMachineIsRetiredMeanwhile`
- Cost: none

## How it showed

A watch is told `missed` twice for one boot.

Sources: [seeds-that-fail](../../seeds-that-fail.md).

## Cause

A link state told of the boot, and the retirement then cleared the note of it. The boot's first roll recalled the one before, and so showed the boot again.

## Fix

A retired machine's earlier boot is not recalled. The seed takes another course now, so the test stages the race.
