# A worker is `machine_unheard` for a moment if its stamp overtakes both its machine's word of the start and the news of its move

- Rank: 3
- State: given up
- Found by: reading [the fix for the usual case](fixed/moved-worker-unheard-for-a-moment.md)
- Promises: the causes of silence
- Test: `EarlyStamp.OneWhoseMoveIsNotYetInForceForTheAskerIsAlive`, which is expected to fail
- Cost: none

## How it shows

The asker learns a stamp of a new incarnation at second hand, and lists the worker as `machine_unheard` until the roll comes. That blames nobody, and is true in that no agent has vouched for it. But its machine is in reach.

It also shows at a move or a reboot if the asker's machine has been out of touch since the worker last showed life, and at the first start in a new range of numbers.

## Cause

A stamp has no time. The asker can date a start only if it knows which boot alone can draw that number, and that this had not done so by its last beat. Without the move's entry it does not know the machine. After being out of touch it cannot rule out that the worker came and went.

## A failed attempt

The first number of a stay is the epoch of the boot that drew it. So `life_of_successor` looked for a machine whose boot has that epoch, and dated the start by its last beat, with no need of the move's entry.

This bug's test passed. But a roll also lacks a worker that has come and gone. `EarlyStamp.OneThatHasComeAndGoneUnseenIsNotAlive` moves, crashes and retires one behind the asker's cut, and the attempt called it alive 35 s after its crash. A reliable `silent` would omit it for as long as that machine beats and the asker lacks the entries, which is worse than a moment of `machine_unheard`. The attempt was undone, and that test stays.

The agent could rule that out while it has been in touch, but it would need each machine's boot in the view. That would mend only the first of the three cases, and was not built.

## What else was weighed

| Option | Why not |
|---|---|
| Take any higher number for a fresh start | It may be a clone's, or have died with a boot. A reliable answer would omit a silent worker |
| Go on giving the predecessor's cause | That calls a running worker `crashed` |
| Mark the answer as not reliable | One entry would spoil the answer, for as long as a dead successor goes unreported |
| Have each roll name the numbers that its machine is about to give, and wait for that to spread | It would work, but every start after a move would wait for the slowest machine in reach |
