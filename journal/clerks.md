# Claims stay with a clerk

## The problem

Every machine took every claim: 48 KB a second out of each idle machine among 1,000, and 209 among 5,000. A reliable answer needed every machine's feed to be in time, so one that was late or kept crashing spoilt the answers about all subjects. On 125 real machines of 64 workers under churn, 6% of the answers of `freshest` were usable. The manual listed a dozen cases in which they were not.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Three stewards for each subject, to which every holder pushes its claims | A steward is sure only once it knows that no machine has more to say, which is the old dependence on all of them. Machines must also agree on who the stewards are, and a new one needs repairs |
| Ask every machine at each question | A coordinator asks thousands of times a second. This is `freshest_exact` |
| **The subject's own machine keeps the table, and proves it** | Chosen. [The design](../src/protocol/holders/README.md) has the rules |

Nobody knows more of a worker than it has done. So if a nominee holds what the subject had reached at some moment, no other machine need be asked. Only a subject whose last message is unread, or whose machine is gone, takes a canvass. Whoever answers one keeps nothing, so a deputy needs no hand-over.

This deleted the feed of holders, its previews, objections, audits and excerpts, and the audiences of bulletins. The view has 1,304 bytes for each id, and a pool of at most 7.4 MiB for earlier incarnations. It had 1,840.

## Figures

`hearsay-lone-agent --machines 1000`, one run each, on 32 cores under a load of about 90 from other work. Before this and the other changes of this release, claims took 18 bytes a message there.

| | Calm | `--churn 0.3` | Also `--coordinators` |
|---|---|---|---|
| Bytes of claims a message | 0.07 | 0.08 | 1.3 |
| µs a message in `holders`, and in all | 0.08, 16.3 | 0.10, 17.1 | 2.8, 19.2 |
| A worker's MiB | 10 | 16 | 17 |

The last column is of a machine that itself asks about all 8,000 workers. One run of `hearsay bench --whole-job --churn` on 40 machines, under a load of 140, had 97.7% of `freshest` and 97.1% of `silent` usable. The target is 99%.

## What it costs

| | Before | Now |
|---|---|---|
| A first answer, above 256 ids or 32 machines | Up to 0.8 s old, and reliable | `awaited` for about a round trip, and perhaps empty |
| A late read of a dead subject's message shows after | Under 75 ms on average | At first the next canvass, and [now as before](bugs/fixed/late-reads-wait-for-a-canvass.md) |
| `feed_age` of a busy subject's holders | Under 250 ms | The same up to 100 machines, and about 500 from 250 |
| A subject 2.3 s away, one way | Reliable, with that age | At first `awaited`, and [now as before](bugs/fixed/very-far-subject-is-awaited.md) |
| Doubt after the best holder is lost | At least a second | Until a canvass from after its last sign of life. A tester saw 76 ms |
| Excluding the only worker that knows a dropped incarnation | Reliable | `forgotten` |
| A boot | A repair from each machine | One canvass |

That second was a wait for claims to come. A canvass asks for them, and the promise is the same: nothing is missing that was known 2 s before `feed_age`. So the wait was not put back.

`Observer::open` subscribes to every subject, which costs each machine a little for 10 s. A health check on every machine would make that the square of the fleet, hence `awaits_holders`.

## Wrong guesses

- **That a proof of any recent moment would do.** A ceiling from just before a crash named a stale last reader as reliable, at the very moment that a coordinator asks. A proof must now be from after the subject's last sign of life, and a canvass from after that of a better holder.
- **That one exact canvass at a time was enough.** A machine that is heard but does not answer held it for 4 s, and every other exact question timed out. Up to seven now run side by side.
- **That only `freshest` used claims.** A machine that had booted learnt from them when its workers' state was last heard. Without them it would have sworn to a silence that never was. It now canvasses once.
- **That the extra traffic was harmless in a small fleet,** where all machines follow all subjects. Urgent claims took every waiting status along. They are now urgent only while a client asks.
- **That one nominee at a time was enough.** With 11 of 12 receivers dead, answers lagged by 100 to 350 ms. A retry now nominates all the receivers of that turn, which keeps the old limit of 75.
- The changed traffic also made an old fault common, in 7 of 30 seeds of one test against 1. A dead machine's last frames could trickle in over a second and pass for a long way, which brought its workers back. That second must now pass on the sender's clock too.

## Memory at 40,000 ids

The least plan with full mailboxes for one of 5,000 machines of eight workers, in MiB. An agent starts with 356. The default bounds are 256 and 32, so **they do not fit**. They do at 16,000 ids, without side tracks.

| | Agent | Worker |
|---|---|---|
| Without side tracks | 393 | 28.7 |
| With them | 478 | 41.7 |

Of the 393, mailboxes take 93, reference rows and their highs 82, the view 60, kept state 31 and buffers 25. Most of the rest is heap for each id, contact and link. No one part is the cause, so it would take sparse tables of holds, keepers and marks, and a smaller allowance for highs.
