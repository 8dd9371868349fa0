# With two machines away, one that is rebooted on a yes never catches up if any other machine is briefly unheard as it starts

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator's tools
- Promises: S27
- Test: `Leaving.AnotherMachineMayBeUnheardAsItBoots` in tests/sim/leavers_test.cpp
- Cost: `--safe-to-stop` waits for a machine that is back to catch up

## How it showed

Two machines were away. A third rebooted while a fourth was paused for 1.6 s, and never caught up.

## Cause

The new agent shunned the paused machine. To end that it sent an empty pledge, which took the place of the one that it needed.

## Fix

[Leavers](../../rules/leavers-hold-nothing-alone.md). Besides, a machine now shuns nobody until it has caught up.
