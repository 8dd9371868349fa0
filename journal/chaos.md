# Checking the promises on real processes

## The record

The record of a run on real machines has to be small: 16 machines at the reference load send 23 million messages in
90 s. So there are two steps. A client writes every call to a local journal. A digest then checks the rules that need
one journal only, on every message, and keeps runs of ids, outcomes and sampled answers for the rest.

Promise 2 would need both ends' whole rows for each message. Instead the payload quotes part of the sender's row, and
the receiver compares it with its own on the spot. That needs no shared clock and adds nothing to the digest.

| Sampling | Run | Digest |
|---|---|---|
| Default | 128 workers, 32 s, 100 messages a second each | 52 KB a worker |
| For large fleets, 128 channels a worker | 128 workers, 60 s, the same rate | 7.6 KB a worker |

## Defects found

Each has a test in `tests/scenarios`.

| Defect | Found by |
|---|---|
| After a reboot, an inherited failure began at the channel's first message ever, and so covered delivered ones | `one_outcome`, variant `two`, seed 1 |
| After a wipe that no other machine remembered, `earlier_outcomes_lost` was false | `never_lost_in_silence`, `one`, seed 1 |
| A worker that moved away and back found its old mailbox, and was not warned of lost outcomes | `never_lost_in_silence`, `changes`, seed 4 |
| Within a second of a reboot, a session could work before the new boot's first bulletin came. Messages left for the old incarnation, and were `unknown`. A link state now ends the earlier boot's workers too | The scenario of a zone's restart, once. This cause is inferred from its logs, and staged in `tests/sim` |
| A reboot took a machine's dead workers off `silent(1s)` for a second | `silent_lists_the_silent`, `one`, seed 1 |

`answers_are_well_formed` also found that `freshest` could show a holder that had read a later message than its last
reader, about once in 170,000 answers. `failure_waits_its_time` found a message called `unknown` 962 ms into an outage
with a timeout of 1 s: the wait counted from the machine's last bulletin.

## Planted defects

| Change to the library | Caught by |
|---|---|
| Skip one merge of a sender's row in 1,000 | `knowledge_arrives` |
| Answer `knows(p, q)` with the asker's own knowledge | `holder_knew`, `knowledge_arrives` |
| Queue a resent message again | `once_and_in_order` |
| Have `close` call messages under way `not_delivered` | `not_delivered_never_was` |
| Let a stuck channel take the whole send buffer | `healthy_channels_move`, in `stuck` |
| Hold messages to a worker while its neighbour is not running | `healthy_channels_move` |
| Call a dead receiver's unread messages `unknown` | `unknown_only_if_read` |
| Let `flush` succeed with one channel still open | `flush_tells_the_truth` |
| Let `freshest` offer silent holders | `freshest_names_the_living`, once in 3,801 answers |
| Give up after three quarters of `delivery_timeout` | `failure_waits_its_time`, in `cuts` |
| Ignore `exclude` | `answers_are_well_formed` |
| Do not learn from `knows(p, q)` | `knowledge_arrives` |
| Answer a new incarnation's first questions with nothing | `row_is_inherited` |

The third and fourth passed a 10 s run with a fault every 300 ms, and failed in `frantic`. The short run under ctest now has a
fault every 80 ms, which catches the third but not the fourth.

## Runs that passed without meeting their case

| Gap | Now |
|---|---|
| `unknown_only_if_read` needs a receiver that dies with two unconfirmed messages from one sender. The large runs send a channel about one message in two seconds, and checked it 0 times | `unconfirmed` checked it 53 times in 20 s, and fails at 0. With unread messages planted as `unknown`, 120 of 135 checks failed |
| `grid-changes` adds a machine only while no key is being rotated, which is about an eighth of the time. By the odds, two runs in five never left the mesh | One machine is added for certain, and the run fails unless that makes a grid that stands for 4 s of faults |
| `rolling` had no stretch for the isolation rules. Giving it 5 s to recover first had put off the demand for progress too | They apply from the moment of the last restart, which is more than is promised, and held |
| `freshest_names_the_living` excused every added, moved or retired worker | It excuses only workers that a scenario drives by hand, whose calls are not on record. It held |

## Wrong guesses

- **More faults are not more testing.** With a fault every 60 ms that could last 7 s, most processes were down most of
  the time: 326 faults gave 48 incarnations. Faults of at most 100 ms gave 117 to 149.
- **Ticking on every send does not open the valve.** 640 workers at 20 messages a second stayed 99.9% exact, since each
  agent has an allowance. It takes 120 workers on a machine, and ticks in bursts, to make 4% inexact at this rate. With 200
  workers a machine the run failed once, on an overloaded host, and the workload was cut to 120. That only weakened the test, so it is
  back at 200. It then passed on its one run, with half the messages inexact.
- **A flood has not levelled off when its sends are refused.** With 200 senders of 1 MiB messages, 26 agents together
  grew by 54 MB afterwards. The test now waits for the links to go quiet too, and memory is flat from then on.

## Starved hosts

Two `grid-changes` runs once flagged healthy workers as `machine_unheard`, on a host with a load average of 90. The
first guess was a stall on the disk. The variant needs about five cores, and the test's own proxy and driver run at
nice 0 among 31 agents at nice -10. On twelve crowded cores all six runs that we looked at failed. The driver stood still for
up to 5.8 s, so an agent that it had stopped came back late. In the one run that measured it, the proxy kept bytes for 1.2 s. Flags are
then right. On free cores two of the same seeds passed, with the proxy stalled for 34 and 161 ms. Each run now prints that figure.

With 200 workers on each of three machines and large differences, a machine was once flagged and messages were still
under way more than 5 s after the heal. That host was overloaded too, but the cause is not proven.

## Clocks

[The benchmarks](../docs/benchmarks.md) have the runs on real machines. The first on 472 failed the two rules of
promise 1 when judged with clocks assumed within 100 ms, and passed from 112 ms. The machines were gone before we could
measure their offsets, so it proved nothing either way. Hosts now measure them.

- **Ranges, not estimates.** A probe bounds the offset by its own round trip, so a packet that is seconds late is
  useless but never misleading. The checker narrows each range by earlier and later ones, which halves the cost of a cut.
- **A tree, not a star,** so that no machine has 1,000 others to answer. An answer carries bounds on the root's clock
  rather than the parent's own, so a digest is complete without its parent's.

Sixteen hosts on loopback were up to 183 ms apart and drifted by up to 200 parts in a million. The root was paused for
20 s and four hosts were off for 25 s. The bounds were 0.3 ms at the median and 5.8 ms at worst, and every rule held.
`hosts_test` compares such bounds with the true offsets, and catches a claim planted 50 ms early.

On 343 real machines the clocks were up to 195 ms apart, and known to within 1.9 ms at the median and 6.3 ms at worst.
Every rule held. With the measurements left out and 100 ms assumed, the same record fails `holder_knew` 45 times, so
clocks alone can cause what the earlier run showed.

## A client in lock step

A record cannot show that `news` is right, so we had left that to the simulator. `lockstep.py` sends one message at a time
and keeps a textbook clock beside the real one. It found a wrong answer that the simulator's kills had not reached: an agent that
died between merging a row and queueing its message had already taught the receiver, so the resent copy said `nothing_newer`.

That happened in 7 of 407 kills aimed within 0.6 ms of a send, and in none of 610 once a resent message said `cannot_tell`.
The price is that resent messages which truly bring nothing say so too. The client caught 7 of 10 planted bugs. It missed
a merge of the machine row, a resent message called exact, and `any_row_will_do`.

## The recorder's cost

Most of it was waking up. With 16 workers at 2,600 messages a second, a recorder took 24 µs a message, the library
included, and 10.5 µs when it slept 5 ms at a time instead of waiting in `receive`. Storing a digest's tables by column
took those of one host of the 472 from 101 to 74 KB.

## Saved state

The first rule on copies excused any loss after three reboots, was skipped in runs that changed the fleet, and watched workers that published five times a second, which hides a loss within 200 ms.
So rolling reboots and retirements lost state while it held. Now only lost disks excuse a loss, every start fetches its own state before it publishes, and half of the workers publish once only.
With the copies deleted from four hosts between two runs of `hearsay-chaos host`, the record fails 24 times.

"Out of reach" is always an honest answer, so a further rule requires a sure one by the end. That found that three retirements within a minute, each done by the manual, kept new machines from catching up.
The first failures of the other rules were the checker's own: retiring a worker deletes its state, and an asker with the old fleet file is then rightly told `empty`.

## Clones across a cut

`clones` cuts a machine off and starts a copy of its agent, which the others accept. Its first two runs broke two rules: messages to the original's workers failed before
`delivery_timeout`, and those workers were called crashed while they ran. Both are what a reboot looks like, and no machine can tell the two apart. So those two rules skip that machine
while the clone stands in for it. The clone runs no workers, since the checker takes a worker's lives to follow one another. The simulator's clones do.

One false alarm of the checker was once noted for `one` with seed 187008, without its rule. Three runs of that seed passed.

## A heal that hung LeakSanitizer

Under AddressSanitizer, `chaos.short` once failed `progress`: a worker closed 0.1 s before the heal and never started again. The heal sent SIGCONT to every process. That discards a pending SIGSTOP, and
LeakSanitizer's check at exit waits for one. An empty program under a stream of SIGCONT hung in 23 of 25 runs, and in none without. The heal now wakes only the processes that were paused.

## Slow restarts on a loaded host

On a host that was also building, `grid-changes` listed living workers as `machine_unheard` in four runs of five, and two agents took 2.4 and 2.6 s to restart. We had blamed the CPU. But with a load of over 1,000,
no restart took 0.9 s: 0.25 to stop, up to 0.4 before the driver started it, and up to 0.25 to listen. Slow syncs, from a preloaded library, showed two causes.

| Slowed | Before | Change | Now |
|---|---|---|---|
| The driver's syncs, by 50 ms | Restarts of up to 4.2 s, and 1,539 false listings | It synced every machine's fleet and key files in the loop that restarts agents, and no longer does | 0.5 s, and none |
| The agents', by 700 ms | 435 false listings | A stopping agent fell silent, and then waited for its last sync with the locks held. It now begins no more work on the disk, and serves until that has ended | None |

Which of the two struck in the first runs is not known. The agent also synced the list of names in its run folder, on its loop, which matters only if that folder is on a disk.

With both mended, two seeds passed at a load of about 30 on 32 cores. Confined to two cores, one of them failed `silent_spares_the_living` alone, though the proxy stalled for only 326 ms. The first listings, which were the ones traced, were all `machine_unheard`,
each at the end of a rolling restart that took 1.0 to 1.35 s from "stopping" to "listening". Those answers were true: the rule takes for granted that a restart is over within a second. It was left so, since excusing
a slow restart would have hidden the second cause above. So this variant needs its five cores. `chaos.short`, the one in CI, passed three seeds on one shared core.

## `stalled` in an old report

`tight` with seed 574700 failed `silent_spares_the_living` twice in 1,248 checks. A worker had stalled, and its agent died 13 ms before it resumed. Askers whose own agent had been paused still said `stalled` 1.5 s later.
We first took the rule for too strict, since it ignores `report_age`. But it allows a second, and so did every healthy asker: [the library was wrong](certainty-for-each-entry.md#the-askers-own-troubles), and the rule stands.

## A crash from an old bulletin

`frantic` with seed 564194 called a running worker `crashed`. The asker's agent restarted just after it had heard of the worker's start, and a neighbour that had been cut off gave the new agent a bulletin from 10 ms before that start.
A report that does not know a running worker was taken to mean a reboot. It now does so only from a later boot, or a second later than the last report.
The boot alone would not do: a worker can move away and back while an asker is cut off. The case is staged in `tests/sim`.

## Rows that do not fit

`sparse` had failed `rows_keep_up` ever since workers stopped catching up. We blamed first questions about quiet workers. But with the default `worker_memory` the same load passes: the variant's bound leaves room for 88 of 270 rows,
and promise 5 lets rows lag there. So the rule was wrong for that variant alone, and `quiet` now holds the same load to it.

What is promised without room is that a row states its age, and that those asked about take turns. Nothing checked the second, and [it was false](rows-on-demand.md#taking-turns). In both variants each worker now keeps asking about one row.
The old library fails 91,935 of 216,150 such checks in `sparse`.

## `valve`

With seed 519092 it failed five rules on time on a saturated host. It takes 17 cores itself. A second run began on an idle host of 32, but other work had taken the rest by its end, and the load was 55. It failed two rules.

| Rule | Finding |
|---|---|
| `healthy_channels_move`, 6 of 1,162 | Outcomes took just over 1 s, all at one moment. The median wait rose from about 30 ms to between 60 and 350 ms for all 20 pairs of machines at once, and stayed under 10 ms within each machine. The driver, whose proxy carries every link, then got 0.5 of a core, where it had had 1.4 |
| `rows_keep_up`, 1 of 4,255 | Every machine asks about all 1,000 rows, so they take turns within 1 MiB a second. Their mean age rose from 1.3 to 2.8 s after that moment, and the oldest to 7.7 s. The answer's age was true |

So the evidence points to the host. No run on one that kept its room has been recorded.

## The checker's time

`keepers_keep_up` compared each answer with each keeper. Only a claim above the answer can refute it, so a subject's claims are now sorted by time, with the highest so far, and the search goes back while that is higher.
The old test then judges each one found. The tally counts answers, where it counted pairs.

| A made-up record of 60 s, with four subjects and skewed clocks | Before | Now |
|---|---|---|
| 1,000 workers on 250 machines | 57 s | 2 s |
| 4,000 on 1,000 | Not run; 16 times as many pairs | 14 s |

`keeper_held` and `keeper_has_its_age` searched all of a keeper's claims for each answer, which is quadratic in the length of a run. They now look the stamp up.

Old and new refute the same number of answers in such a record with planted lags (17,779 of 36,562), and in that of a real run judged as if it had no faults (5,125 of 236,422).

## `valve` on a quiet host

Seed 519092 failed five rules on time on a saturated host, and two on a busy one. With nothing else running, one run on `be685cb` passed, and the proxy stalled for at most 35 ms.

## After the fixes for 0.4.0

Both ran once on 58b5d21, on a shared host of 32 cores whose load was between 10 and 62.

| Run | Result |
|---|---|
| `SEED=111000001 tests/chaos/one-host`, 9 machines on four cores, with its rules unchanged | Every rule held. 6.8 million messages were sent, and `healthy_channels_move` was checked 196 times |
| `SEED=111000001 tests/chaos/run`, all 27 variants | Every rule held |

On 3a13a76, with seed 111000002, `workers` failed `old_state_is_listed` 32 times. The rule was wrong. Worker 5 was paused, with 102 messages waiting for a worker that was down. That one started and accepted them, and the API says that this is to hear of the sender.
The checker counted only events. It now lets the start of a worker that reads an incarnation's messages put the rule off by 2 s. The same record then passes, with 30 of its 79 checks left. The other 26 variants passed, and so did `one-host` with that seed.

## `Bounds` on a starved host

`Bounds.TheDefaultsHoldForWholeProcesses` failed `calm_means_delivered` once, at a load of 80 on 32 cores. Only channels to worker 11 failed, which gets about half of the load. The test offers about 100 MB a second, and its workers close 2 s after the load ends.

| CPU for the whole test | Runs that failed |
|---|---|
| One core | 0 of 6 |
| Half a core | 3 of 6; and on 58b5d21, 1 of 6, also only for worker 11 |
| A third of a core | 18 of 24 |

In a trace of the last, grants of room kept changing hands, so that was a backlog, which promise 7 allows. Its limits and load are unchanged. `ctest` now runs it with no other test beside it, which does not shield it from other users of the host.
