# A joined worker that is moved and never opens may not be removed, if its old machine loses power just then

- Rank: 3
- State: open
- Found by: the simulator, with `--churn` seed 941502627 on 194552ac and 1d088cd4
- Promises: a worker that joined is removed after `remove_after`
- Test: none. It did not show when it was staged
- Cost: it keeps its id until you retire it

## How it shows

A worker crashes on m1, which keeps its queue for a successor. It is moved to m0, and m1 loses power. It never opens again. A minute later it is still in the fleet, though `remove_after` is under 7 s. Nothing is lost.

## Cause

The leader, m0, still has m1's last report from before the boot, which says that the queue awaits a successor. `Janitor::is_gone` then counts from when that machine was last heard, and m1's next boot is heard all the time.

Two things could have replaced that report. `Roster::end_earlier_boots` ends only workers that were running. And `Roster::update` takes the new home's word only once the old one's is stale. That it came too early, and was not repeated, was read and not seen.

## What to try

Let a later boot end a kept queue too. Or count by the time of the report, where the worker's home is another machine.

## Staged

A model staged this on five real machines of 0b717b7d, and it did not show. With the reboot 0 to 0.5 s after the move was asked for, all four workers were removed.
