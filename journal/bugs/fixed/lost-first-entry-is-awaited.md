# A first entry that its leader loses is awaited for ten seconds

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `RecordKeepers.AFirstEntryThatItsLeaderLosesIsFoundAgainAtOnce`
- Cost: none

## How it showed

The leader told its neighbours of the first entry, and lost power before any had pulled it. For ten seconds they started no worker, and gave no vote to decide it again.

## Cause

An agent with no record waits for one that it has heard of, and only a timer ended that.

## Fix

The wait also ends when the machine that told of the record sends its draft, and so has none.
