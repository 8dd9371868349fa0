# A set is never repaired if one worker's versions take over two seconds to copy

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: S3, S6, S12
- Test: `KeptCopies.ANewMemberKeepsTheFirstVersionUntilTheLastHasCome`
- Cost: a needless copy stays up to a second longer, and after two slow machines or a choked link, a slow member is replaced only after 4 s

## How it showed

With four incarnations of 1 MiB on links of 10 Mbit/s, nothing was saved in 60 s, and 140 times the state's size was sent. It now takes 9 s and 15 times.

## Cause

A new member promises only once it has every version. Until then each looked needless, and was dropped a second after it came.

## Fix

Nothing of a worker is dropped while its versions are being got. [A copy goes only on evidence](../../rules/a-copy-goes-on-evidence.md).

With that alone the test still failed on 2 to 5 of 20 seeds. The set was repaired, but its new member was as slow as every other candidate, so it was replaced after a second, again and again. Once two machines have lately been slow, a writer now waits four times as long. No seed of 60 fails. A third slow machine can then hold up a save for 4 s.
