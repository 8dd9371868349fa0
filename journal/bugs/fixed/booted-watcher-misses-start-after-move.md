# A watch on a machine that has just booted drops a start, with no `missed`, if the worker moved and its new machine rebooted unheard

- Rank: 3
- State: fixed
- Found by: the simulator, with seeds 91001350 and 92002274 on ed01f921
- Promises: A19
- Test: `AWatchOnABootedMachineMissesAStartInABootThatItNeverHeard` in tests/sim/presence_test.cpp
- Cost: a booted machine says `missed`, often needlessly, when a worker that was last alive before that boot starts after a move

## How it showed, and its cause

The watch went from the worker's last incarnation at its old home to its second at the new one. The first had run in a boot that the watcher's machine never heard, so [the rule for reboots](watch-skips-start-before-move.md) took the second boot for the first.

The other guard says `missed` if this machine has been out of touch since it last knew what the worker was doing. But it counted only a cut or a stop of the agent, and not a boot.

## Fix

A start after a move is a `missed` if the worker was last alive before this machine booted. The test failed without that.

The first form counted a boot as any other time out of touch. Both seeds, and 91003735, passed on ed01f921 with only that change. But it [listed workers that had just started](booted-asker-lists-starting-worker.md).
