# A watch drops a start, with no `missed`, if the worker then moved or its machine rebooted

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A19
- Test: `PresenceOfAWorker.AWatchSaysWhenItHasMissedTheLastStartBeforeABootOrAMove` and the two after it
- Cost: 8 bytes an id and a machine in an agent. A watch says `missed` at every reboot of another machine with workers, at a start after a move from an unheard machine, and after its own was out of touch, though it has mostly missed nothing

## How it showed

A worker restarted and then moved during a cut, and the watch gave one `restarted` for both starts.

## Cause

A skipped start shows in the count of restarts, which begins again with each stay and boot.

## Fix

The end of a count is never told. So a start in a new count comes with `missed` if, since the worker last showed life, the watcher's machine has heard no majority, or its agent was away for a second. An old home that tells late of a start in between gives `missed` too.

That first fix left out the starts that no other machine ever hears of, because theirs is cut off and then reboots or stays away. A start is on no disk, so a watcher cannot tell such a reboot from a plain power cut. It therefore gets one `missed` for each reboot of a machine with workers, and one with the first start after a move from a machine that is unheard.

The first guess was that such a `missed` says nothing that `restarted` does not. But `restarted` alone says that there was one start, and the worker need never start again.

An agent that restarts repeats the `missed` of a boot in which no worker has yet started, since the view dates only starts.

## The simulator

Its `watch` check let one untold life excuse every later `missed` of that worker. Each now excuses one, and only if no later start of its stay was told. It also demands a `missed` for a start that was lost with a boot, and counts those for boots.
Seed 34 then showed a mistake in the fix: a worker that had never started took its old machine's boot to its new one, which passed for a reboot.
