# No verdict rests on the length of a way

Clocks need not agree, so a time from another machine looks older by the round trip of its way here. Ages keep that error, since they must not be short. Verdicts used to keep it too, so a far worker looked silent and its machine unheard.

Each hop now adds its link's **transit** to a bulletin: how old the link's promptest frame of the last second or two looked. The view keeps the sum for each machine's latest bulletin.

| Verdict | With the transit |
|---|---|
| A machine is heard, or in reach | It is taken off the bulletin's age |
| A worker may be named as a holder, is in doubt, or is told of by a watch | It is taken off the age of its last sign of life |
| `silent` | Still lists by the age, but is not reliable while only the transit puts a running worker past the threshold |
| The asker hears half of the machines; a fetch is sure; a boot has been heard of | Not allowed for. These bound what may have happened unseen, so they go by the worst case |

| The transit could have been | Finding |
|---|---|
| The least age of any bulletin of that boot (before) | Misses every way that grows longer |
| The sum of the links' least round trips ever | Not built. It misses a path that grows longer under one connection |
| The least age of the last seconds' bulletins | Not built. That includes each relay's wait for its turn, and a starved agent's for its core |
| **The sum over the links, each for the last second or two** | Chosen. With 8 of 24 agents on 2% of a core, all 260 answers stayed reliable |

After a cut or a pause, a link's first frames are old. So a link's transit rises only after a second in which frames kept coming, or [a backlog would pass for distance](../bugs/fixed/dead-holder-comes-back.md) and bring dead workers back.

## Cost

No bytes: the transit takes the lowest byte of a bulletin's time. A far worker that has stalled or lost its machine is dropped from `freshest`, and told of by a watch, later by the round trip. Each link's is rounded down to 16 ms, and no more than 4 s counts.

## Why the simulator missed it

Its paths are at most 10 ms long, and a slow link excuses every check of silence. The staged tests had only two machines, whose way cannot change.
