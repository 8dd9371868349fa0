# Workers of machines that have left cost a running machine its anchor, though lasting machines have room

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was saved state
- Promises: S11
- Test: `OneAnchorOfAll.IsNotUsedUpByTheWorkersOfMachinesThatHaveLeft`
- Cost: none

## How it showed, and its cause

**Part** Saved state (placement). A REGRESSION: 0127566e passes.

**Takes** Plain use: short-lived machines run jobs that save, and leave, until those before one place in the ring have left more workers than one anchor takes (582 by default, and 218 with `max_state_bytes` of 1 MiB, as here). The script picks neighbours in the ring to get there soon.

**Promise** S11: each set has a lasting anchor, and each lasting machine anchors up to that many workers.

**Seen** Three lasting machines have room for 654 workers, and the fleet has 225. After fourteen leaves, all 225 sets are unanchored, as the metric does say. A running service's set goes from [m9, m16 (lasting), m18] to [m9, m18, m7], and is out of reach once those three are lost. 2 of 2. On 0127566e none is unanchored, and the state survives (1 run).

**Cause** (read) `Placement::review_anchors` adds the workers of every retired machine to the next place. `assign_anchors` gives a place one anchor for all of them or none (`room < place.workers`), and upkeep then "improves" sound sets off their lasting member.

**The finder's idea for a fix** Assign anchors to live machines first, by their own workers, and then to each retired machine by itself. Never make an improvement that takes a set's only lasting member.

## Fix

It came with the first fix for [an earlier bug](left-machines-state-has-no-anchor.md), and that part was undone.
