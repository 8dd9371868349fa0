# In rare simulated runs with a stepped clock, `waited` is seconds too long

- Rank: 1
- State: fixed
- Found by: the simulator
- Promises: M24
- Test: `HiddenPause.ARelayThatIsUnsureOfOneLengthensNoWait`
- Cost: 8 bytes a machine. `waited` is unknown while an agent has only such a roll to go by

## How it showed

[Seed 990000282](../../seeds-that-fail.md), which repeats on `124ef0a4`, said 10.2 s for a message that took 0.2. Seed 241 failed the same check on a later commit, which was not noted, so it was not run again.

## Cause

A relay rebooted with its wall clock ahead, so its neighbours were [unsure of a pause](../../rules/a-wall-clock-moves-no-time.md). The receiver's machine had lost a roll with that relay, and asked a neighbour, which rightly dated it 10 s early, with 10 s of slack. `OriginClocks` took the newest dating for the best, and so placed all of the sender's instants 10 s early until the next roll. Expiry is placed by the same clock.

## Fix

A dating with much slack replaces a closer one only if it refutes it. If there is no other, it serves for ages and expiry, which may err that way, and `waited` is unknown.

Always keeping the better of two bounds would be unsafe, since an origin's clock jumps when it makes up for a pause.

## What is left

We first guessed that a paused machine's links date it loosely for a while. They do not, as `WhatIsSentOnceItIsCountedHasNotWaitedForIt` shows with or without the fix.

A message that is sent after a hypervisor's pause, but before the agent has found that pause, does count all of it. The clocks stood still, so nothing says on which side of the pause it was sent, and too long is the safe error. Two testers saw such waits. One saw twice the pause, which is not explained.
