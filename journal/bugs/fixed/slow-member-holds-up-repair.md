# A member on a slow link holds up the repair of its set, and a save for over 3 s

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: S12
- Test: `SlowSource.KeepsNoOtherSetFromTheMachineThatCopiesFromIt`
- Cost: a member that stalls for half a second during a repair is replaced too

## How it showed

The test failed on 3 of 30 seeds. The newcomer was ready in 3 ms, and the change then waited up to 2 s for an old member.

## Cause

That member's links were full of its own copies. The change's patience goes by the quickest other member, and the other one was dead.

## Fix

If saves wait, and a newcomer was ready at once, a first attempt waits only half a second for an old member. No seed of 60 then fails.
