# Bugs found by the simulator

The simulator was written against the core's interfaces, before the core ran. Of its first 1,000
seeds, 281 failed. Most of those were faults of the checks; the rest are below.

## Bugs in the product

| Found by | What went wrong | Fix |
|---|---|---|
| `outcome`, 4 of the first 1,000 seeds | The first inherited failure of a new mailbox began at incarnation 0. It so covered messages of an earlier boot, and gave delivered ones a second outcome | A range starts no earlier than the mailbox's first incarnation |
| Reading the code for that bug | `earlier_outcomes_lost` was false after a worker moved away and back, and after an incarnation that died before it opened | A move resets the records, and the notice stands until an incarnation has opened |
| `no outcome`, about 1 seed in 100 | A channel waited on the list of a machine that was gone. When its receiver moved, it was never put on the new machine's list, and its messages never ended | A channel records whose list it is on |
| `no progress`, 3 in 1,000 | A link to a witness that died in silence held up a start for 20 s | Such links are dialled again after 3 s |
| `false flag` | Repeated resets pushed the pause between dials to 800 ms, and live workers were flagged | The pause stays under 200 ms while the peer answers |
| `stale row`, 1 in 2,000 | A link that began by comparing fleet files was never sent the old link states. A machine added to a grid had no session with most of the fleet | Each link is briefed once, however it began |
| `stale freshest`, about 1 in 8 | The runner-up was chosen to be off the machine of the table's head, but a tie goes to the last reader. Readers could also push it out of the answer | The table keeps holders on two machines besides the subject's |
| `stale freshest`, 1 in 3,000 | A clone ran for 90 ms, and the agent that had heard it restarted. Its roster kept the clone's higher incarnations, so it ignored the original's workers for good, while nothing stopped the original | The roster's memory is spread as a link state, which stops the older copy |
| `no outcome`, 3 in 45,614 | A moved sender's old and new machines share one entry at the receiver. The word that there was room again could go to the wrong one, and the other waited for good | A full channel keeps asking, and a change of machine brings a call to try again |
| `knowledge`, 2 in 45,614 | A worker was moved away and back while its agent was down. Its last events were never taken in, so its queued messages arrived without their own stamp being known | They are taken in before a successor starts |

The first and the last broke a promise about safety. No seed has shown an overstatement, a
duplicate, a reordering or a wrong payload in code without a planted bug. The textbook comparison
passed from its first run, and on 9,000 histories in one longer run.

Moves were the richest source. Mixed faults showed the last two bugs once in 15,000 to 23,000 seeds;
with `--faults` set to moves, stopped readers, closes and agent kills, 1,500 seeds showed them five
times.

## Where a check asked for more than is promised

| The check demanded | Why that was too much | It now demands |
|---|---|---|
| That a worker called `closed` had closed, and one called `crashed` had not | A moved worker is closed by its agent. A clone looks like a reboot, and a machine can lose power before it reports a close | That, except in those three cases, each tested for by itself |
| No false flag or failure while any two-way path exists | A grid's last-resort link takes over a second, and links that are reset as fast as they open are a cut | The same, over links of the mesh or grid. Two fixed tests cover the last resort |
| `freshest` right after 1 s, always | All four holders can end at once, which takes 1 s to notice | 1 s if no worker was lost, and otherwise 3 s |
| That `news` counts all that the receiver gained in a step | A message that arrives twice is dropped, but its knowledge is merged | The exact count where no repeat came in that step, and an upper bound elsewhere |
| Distinct incarnations from two copies of a one-machine fleet | Both booted in the same 10 ms and drew the same numbers. Each is its own only witness, so nothing can keep them apart | A machine is cloned only if another witness exists |
| That `silent` is current whenever it is reliable | It is judged as of when the agent last listened, up to 150 ms earlier | That while the agent is under 100 ms late |

Five checks were once relaxed further, and four of them hid real faults. They are strict again:

| The check had come to allow | Made strict, it showed | Fix |
|---|---|---|
| Spill files past the quota | Up to 96 MiB that had been read stayed on disk | Those bytes become a hole before a write would pass the quota |
| Not counting a path for 5 s after it mended | Mixed seeds found nothing in 3,000. A sweep over the length of a cut showed live workers unheard for up to 1.2 s if it healed just as the relay was lost, since the system repeats a dial only once a second | Such a dial starts afresh every 200 ms. The sweep is a test, and stays under 0.7 s |
| 3 s for `freshest` after any route change | A claim and its one repeat could both be lost before a cut was noticed | A second repeat |
| A refusal on an idle channel, once 32 others were stuck | In a fleet of 2,000, refusals began at 38, 62 and 487 stuck channels, with a largest message of 1 KiB, 64 KiB and 1 MiB | The send buffer keeps a block for each worker id. The default buffer has room for those of 4,000 workers, and a smaller one grows into spare memory, so no bound that used to start is now too small |
| Skipping workers whose incarnations came out of order, and any cause around a move or a clone | Nothing, in 3,848 seeds of only moves, clones, kills and closes | The highest incarnation is judged |

An incarnation's row is taken to be what its mailbox holds while its permit is in force. So a
process that has just died still "knows" what its agent merged before noticing, and a new one knows
its predecessor's row from the moment of the permit.

## What the first version could not see

- **Limits.** In 1,000 seeds the counters for machine rows and coarse rows were 0: small fleets
  never get there. Large ones cost seconds a seed. Shrinking the constants in a rewritten copy of
  the sources gave 3 MB of machine rows and 984,443 coarse rows in 500 seeds, at about the same cost.
- **The reference check on a difference.** Removing it alone changes nothing in 150 seeds, since a
  session delivers each byte once and in order. With the session's offset check removed, every
  failure is a refused record. With both removed, rows overstate.
- **A clone's survivor.** The checks took the newest incarnation for the live one, so a surviving
  original that was ignored by its peers passed all but one of them.

## Long runs

| Run | Failures |
|---|---|
| 45,614 seeds, at 0.13 CPU-seconds each, and 5,074 scarce ones | 7: the last two bugs above, and two runs with links reset as fast as they opened |
| Seeds 1 to 40,000, after those fixes | 5. One check took two overlapping copies of a receiver for successors, and is corrected. The other four are listed below |

| Seed | Failure | Cause |
|---|---|---|
| 26262 | An observer's `freshest` named no holder for 3 s | A claim was never repeated, because it looked like a duplicate of one by the holder's earlier incarnation. Fixed |
| 34746 | `unheard_for` was 1.07 s too short | Most likely a late runner-up's claim, taken for news by a machine that had missed the first. Ties now carry the first claim's time. The seed had already stopped failing after other changes, so this is not proven |
| 35050 | After a clone had run, a worker's own cell in `knows(p, p)` stood still | Every machine that had heard the clone had lost that memory, so nothing stopped the original. It now stops when one of its workers hears of a later incarnation of itself |
| 36420 | In a grid, live workers were flagged for 1.05 s | Two partitions came 0.5 s apart, and each cut the route that had just been found. A machine that missed another's bulletins asked only one more neighbour every 200 ms, and half of those were cut off too. The seed had stopped failing by chance: 6 of 500 seeds with only cuts in a grid still showed it. Now all neighbours are asked, and none of 500 did |

Seeds 100,001 to 200,000 then ran on the final protocol. None lost, repeated, reordered or overstated
anything. Four failed:

| Seeds | Failure | Cause |
|---|---|---|
| 133416, 153631 | A message had no outcome 6 s after the load ended | The first guess was the disk, which has one read under way at a time. The trace showed bursts with gaps of exactly 100 ms instead. The reader took one message each time it was woken, and so slept while holding one. A large one left no room in the ring for the next, until the call for a sign of life. `fd()` now asks for that call at once |
| 164853, 182318 | `freshest` had no runner-up off both the subject's machine and the winner's | A retired holder kept its place, and machines behind a one-way cut disagreed on who was alive. Both are fixed |

Later runs, some with only a few kinds of fault, found these:

| Found by | What went wrong | Fix |
|---|---|---|
| `stale freshest`, 1 in 1,000 | Another machine's claim removed a lost holder from a table before this machine saw the loss, so it never offered its own | The table remembers that it dropped one |
| `needless failure`, 1 in 3,353 | A restarted agent reached the outdated copy of a cloned machine first, which knew nothing of the clone's worker. The sender took that for a final refusal, and failed every later message | A refusal is forgotten when the session starts afresh |
| `memory`, 2 in 681 with only disk faults, stopped readers and agents killed mid-turn | An agent died during a queue's first write, and its successor did not know that there were files | It assumes so if the queue ever overflowed |
| `watch`, 2 in 49,000 | An agent reported a stalled worker as started, and died before its next tick could report the silence. Its successor took that for said | A new incarnation is judged at once |
| `needless refusal`, 2 in 218 with only cuts in a grid | The smallest send buffer reserved 8 blocks for idle channels, and one message could take them all | 32 are kept for messages of one block |

Seeds 300,001 to 410,310 ran on eight commits in turn, a third of them scarce or with chosen faults or
sizes. None lost, repeated, reordered or overstated anything.

Three kinds of failure remained. In 1 of 30,000 scarce seeds,
[a row was stale for over 5 s](answers-at-scale.md#a-row-that-was-stale-for-over-5-s). The other two follow.

### Ages that were too long

In 5 of about 115,000 seeds, `unheard_for` was over 50 ms too long, and 66 ms at worst. Each hop makes a time too early
by its link's delay and 1 ms. The guess was two claims in a row, of two hops each. The trace showed a first claim that took
nine hops, through a grid whose links were still coming up. Its time stood for good, and ties passed it on.

Claims are repeated anyway, over routes that have since shortened. So a later time for the same event now replaces the
stored one. A holder that missed the first claim gives its own time, which once made an age 1.07 s too short. So a
correction is at most 250 ms, and never passes the moment when this machine first heard of the event. Two of the five
seeds still replayed, and both now pass.

### Quick partitions

In 1 of 406 seeds of only cuts and agent faults on 36 machines, four partitions within 0.9 s got a live worker flagged.
993 seeds of only partitions did not show it again, since the worker must also pause at the worst moment. So we measured
the gap itself: 14 random partitions of 36 machines, about 250 ms apart, and the longest `silent_for` between two
machines that some way had joined throughout. Over 700 ms, a pause of 300 ms would be flagged.

| In 1,200 such storms | 500 ms or more | 600 | 700 | Worst |
|---|---|---|---|---|
| Before | 438 | 137 | 27 | 838 ms |
| For a second after a gap, pass bulletins on at once, and keep asking all neighbours | 140 | 34 | 4 | under 750 |
| The same, but keep asking only the neighbour that ended the gap | 213 | 40 | 4 | 717 |
| Only answer a new subscription with the latest bulletin | 77 | 9 | 1 | 708 |
| That, and pass bulletins on at once | 29 | 2 | 0 | under 650 |
| **That, and keep asking the neighbour that ended the gap** | 8 | 0 | 0 | under 600 |

On 1,200 fresh storms, the first row had 22 over 700 ms and a worst of 923, and the last had none over 600. Three delays
had added up. A relay that had heard one bulletin went back to its route, which was still cut. Each hop of a long way
round waited up to 100 ms for its link's turn. And a way that opened had to last until the next bulletin.

Asking all neighbours for longer would multiply bulletins by 21 in a cube, and did not shorten the tail. Dialling
a silent link again after 300 ms instead of 500 helped in three of four hard cases, but would cost handshakes just when
machines are short of CPU. Kept bulletins have a budget of 64 KiB a second, since routes also change under load.

### Holders lost faster than they are replaced

One of those 993 seeds had 14 partitions in 3 s (seed 986 with `--machines 36 --faults partition`, at commit 6959b8e). The
audit looked five times, 500 ms apart, and each time another machine had just lost the holders of another subject. At the last
look they had been unheard for 1,003 to 1,012 ms. A holder was replaced only once it counted as silent, so an answer could
lack its runner-up, or be empty, for a moment.

Scarce seed 713368, at commit 2e200b2, had the same shape. Every table held a worker that had just been added, and needed
no other machine. One machine's fleet file lacked that worker, so its answers left it out. A worker that only the asker's file
has retired does the same.

| Option | Finding |
|---|---|
| Drop a holder as soon as it is overdue | Not built. A winner that only pauses would leave the answer |
| Search the matrix when an answer is thin | Not built. Rows lag by seconds, and after a big cut `freshest_all` would search for every subject |
| Name workers that the asker's file lacks | Not built. The caller could neither look them up nor send to them |
| Only the asker's machine ignores them | Not built. The others would still see no need to offer theirs |
| **Doubt:** a table also keeps the best holders that are neither overdue nor objected to | Chosen. An objection is a claim about no incarnation, which earlier agents ignore |

In 300 seeds of only partitions on 36 machines, 142 audits had found a gap at their first look, and 4 still did at their third.
Now none does. In one profile of 4,000 simulated workers on 100 machines, tables and doubts went from 5.6% of the time to 6.3%.

### Seeds from 500,001

About 81,000 seeds ran on three commits in turn, 29,000 of them scarce. Three failed.

| Found by | What went wrong | Fix |
|---|---|---|
| `watch`, seed 613483 | An agent reported a silence between two ticks, and died. Its successor judged as of the last tick, took the worker for alive, and never reported its return | A new agent takes each worker's flag from the changes that watches have read |
| `no outcome`, scarce seed 712474 | A worker was retired while its machine was down, so the next boot never listed it, and it counted as running for good. Each reset of the session forgot its refusal and began the timeout again | A boot's first roll ends all that the machine ran in earlier boots |
| `stale freshest`, scarce seed 713368 | A runner-up was missing while an added worker was in some fleet files and not in others. It held the place, on a machine that could not yet name it | [Objections](#holders-lost-faster-than-they-are-replaced) |

### Seeds from 1,000,001

About 205,000 seeds ran on successive commits, over half of them scarce, and most with a chosen size or a few kinds of fault.
After the first four fixes below, 107,365 passed; the storms of dead links at the end are counted apart. None lost, repeated, reordered or overstated anything.

| Found by | What went wrong | Fix |
|---|---|---|
| `stale row`, 15 of 5,000 scarce seeds that only add and retire | A worker that learns nothing new names the same landmark for ever. Each report was replaced before two inventories had listed it, so a machine that started later never got its row | A machine that lacks landmarks for two inventories asks, and is sent whatever replaced the report |
| `needless refusal`, 1 of 400 with only partitions | The smallest send buffer kept blocks for 32 idle channels, and a worker had over 50 stuck. The promise allowed that | It keeps 73 to 96. The price is less room for other messages, at the least memory bounds only |
| `needless failure` and `held up`, 52 of 2,000 scarce seeds in which links of 12 machines only die in silence | Each resend, or its answer, met another dead link. The waits grew to 800 ms, and missed the moments when a way worked | No backing off for a second after a link comes or goes, for up to 100 resends a second |
| `stale freshest`, 1 of 15,000 scarce seeds | A second claim about a busy subject shared the repeats of the first, which skipped it as too young | Each has its own |
| `stale freshest`, 1 of 8,000 more with links that die in silence | A machine lost a claim and all its repeats, learnt of the event from a message, and took it for news. `unheard_for` was 1.3 s too short, for good | The next repeat corrects an age that a machine guessed |

The first guess for the resends was that a `delivery_timeout` of 2 s left too few tries. Shorter waits for short timeouts
left 34 of the 52.

**Storms of dead links still fail the checks on time**, in 6 of 8,000 of those seeds (`HEARSAY_PLANT=scarce`, `--machines 12 --faults black_hole`).
Five held up a message for 2.1 to 2.8 s. In the one such trace that was read, over 30 links died in 2 s, and each try met one that was not yet
known to be dead. The sixth is the last row above: its age is now corrected, but only by a repeat that comes after the audit's second. [Repair by version](one-repair.md) replaced the repeats.
With that and the sessions that resend by another route, none of 3,463 such seeds failed, on four commits in turn. At the old rate, two or three would have.
Resending up to 8 KiB instead of probing did not help: 7 of 8,000 failed, one with a message that timed out after 2 s.

### Seeds from 2,000,001, with published state, expiry and the new transport

Each failure was replayed on its own commit with only the fix added, since seeds draw other runs on any later one.

| Found by | What went wrong | Fix |
|---|---|---|
| `needless refusal`, seed 509 | The fleet grew, and a send buffer's limit fell to 960 blocks while stuck messages held every one of those | A worker claims its idle channels' blocks with those in use, and follows a lower limit only as far as they stay. Borrowing gaps past the limit (cfb8703) passed the seed, but not a buffer with no gaps |
| `needless failure`, 2401373 | A reader woke from a long pause. Until the next tick its agent took it for paused, and reported what it was about to confirm as `unknown` | The agent reads the worker's own sign of life |
| `lost state`, 2401467 and 2401587 | The copies existed. But a machine with no room for state has no table of them, and asked only the ring, or stopped at an earlier incarnation's version | It asks every machine, 16 at a time. It also drops its own copies only on receipts given after it lost its room |
| `copies`, 2007835 | A machine that regained its room never heard the earlier claims again | It takes every log again from its start |
| `held up`, 2010133 | With no network fault, every segment from one machine to another was lost for 2 s. Each step round a suspect link led back to it in 3 hops, so the limit of 18 hops came before the 7 detours ran out | No step aside after 12 hops, which leaves enough for any way |
| `no progress`, 2001804 | The check was wrong: on a full machine a new worker waits twice `delivery_timeout` for a departed one's mailbox, as documented | Only a worker whose mailbox does not fit gets that long |
| `no outcome`, 2401168 | The check was wrong: expiry made outcomes alternate, and a sender that looks ten times a second is told of 80 runs a second | The deadline moves while full records are being read |

**`outcome`, seed 2800603 on 766b1c7.** A machine and its clone ran at once, and the original then reserved numbers above the clone's.
A failure that a successor inherited ran from an incarnation below the clone's to one above it, and so covered a message that the clone had delivered.
A mailbox does not list the incarnations that used it. Forgetting its records at every new range would lose outcomes in ordinary running.
It now [lists the jumps in its numbers](word-of-failures.md#a-clones-numbers-inside-a-range).

### Fuzzing

Each fuzz target ran for 3,601 s on one core of a heavily loaded machine, under ASan and UBSan, and
found nothing. The targets that run whole agents are slow, so this is thin evidence for them.

| Target | `links` | `differences` | `mailbox` | `record` | `spill` |
|---|---|---|---|---|---|
| Inputs | 156,648 | 3,544,684 | 223,964 | 2,466,036 | 526,507 |

## Open after the sweep of `54d1008`

Three of 15,117 seeds from 4000001 failed, and seven of 4,106 scarce ones from 4200001. Seeds mean other runs on other commits, so replay them on that one.

| Seed | Check | What is known |
|---|---|---|
| 4010718 | A crash | A fetch posted to a desk that the agent had taken away. Mended in `7539866` |
| 4013502 | `no progress` | Probably state that cannot be handed on, which keeps a new worker's mailbox from fitting. Gone with the store in memory: see [copies on disk](copies-on-disk.md) |
| 4001645 | `copies` | A claim that was left out of a full table is never repeated, so too few copies are counted. Gone with the claims: copies are now counted by receipts |
| Scarce 4200945, 4200962, 4202048, 4202054, 4203648, 4203930 | `no outcome` | Two were still moving. In an earlier seed a very small lane allowed one message a round trip. It waited for a delayed acknowledgement each time: see [one verdict](one-verdict-for-a-link.md) |
| Scarce 4201601 | `no outcome` | Replayed later on `54d1008`: a dead sender's 344 messages of 10 KB were crossing a lane of 6,000 bytes, 11 to 23 a second without a stop, and its successor's waited behind them. Of 600 scarce seeds at `fd429b0`, one has no outcome, and its flood is still moving. See below |

## Seeds from 5,000,001

About 18,000 plain seeds and 4,400 scarce ones ran on `2c5ecee`, and 43 failed. After the first fixes, 11 of 7,657 plain seeds and 2 of 1,987 scarce ones failed on `14295ec`.
Those about saved state are in [copies on disk](copies-on-disk.md). Each fix was replayed on its seed's commit, but one that changes what is sent also changes the run.

| Found by | What went wrong | Fix |
|---|---|---|
| `no outcome`, 5016240, 5017723 and 6007045 | Messages to a queue that had ended never got an outcome. Its gaps were on disk, and a page was kept for a second once read. Nothing told the sender, which asked every 1.1 s | It asks such a queue ten times a second, and a page is kept for 4 s |
| `short age`, 5002663, scarce 5500529 and 5500779 | A holder dated a stamp when it first considered a claim, which for a silent worker was seconds late. A subject's new agent believed that | A stamp is dated when its subject's message arrives |
| `short age`, 6004283 and scarce 6500246 | The same for a stamp that came second-hand, while the table was taken for busy | It is dated once the table's next claim is overdue |
| `short age`, 6005871 | The same across a restart of the holder's agent | A new agent allows for a claim that was being held back |
| `stale freshest`, 6002822 | The first of those fixes took a worker's message to itself for news, so an age was 1.1 s too long | It does not count |
| `stale freshest`, 5011885 | An event that a query taught was ignored for good, since later ones had left. Those had reached nobody | It counts if it was made after the last that was heard |
| `false state flag`, 5001048 and several more | A hurried bulletin lacked a save since the last tick | Each bulletin looks |
| `feed age`, 5002087 | A keepers' log grew as fast as its pages came | [Pages are joined to the pieces](feeds.md) |
| `stale freshest`, scarce 5501328 | A session's reset lost the last nomination, and a lesser claim then began the hold-off again | A reset nominates again |
| `blamed`, 7711278 on `0783ddd` | An agent answered the request of a process that was long gone, and called it stalled until the next tick | It looks for the process first. Not replayed |
| `false state flag`, 8000837 on `60ef192` | A receiver was retired just after accepting a message. The message ended as `unknown` before its agent's next look at what was in flight, so its sender counted as unheard | Giving up counts as that look |
| `stale keeper`, 7710260 on `2c5ecee` | One machine heard of a seventh keeper 2 ms before a release, and left the worst out for good. That keeper's own machine had seen no crowd, so it never claimed again | [A table keeps two spares](kept-state.md#what-was-wrong-at-first) |

Four checks were wrong, and so was the simulator.

| Check | What it got wrong | Now |
|---|---|---|
| `short age`, 8438, 5003200 and 5005086 | It missed a save in the step that started a successor | It looks at the predecessor in that step |
| `news`, scarce 5500757 | It put a merge down to the last letter, when the agent had died before queueing the next | That bound is left out for the step in which an agent dies |
| `stale freshest`, 5002260 and 5007667 | An age may be too long by its message's time on the way. What a query taught crosses two ways, not one | It allows the time that the message really took, and 50 ms for each way |
| `needless failure`, 8004637 on `60ef192` | It noted a purge only on channels that had been used. A channel's first message arrived within the order's last millisecond | It notes the order itself, with the same bound |
| | A sample of the CPU passed the corrected clock for the system's. After a hidden pause an agent's time so went back and forth, and its links kept failing | It passes the system's |

Of the failures about saved state, two were wrong answers. None was a loss that promise 8 rules out.

| Found by | What went wrong | Fix |
|---|---|---|
| `missed state`, 5001767 on `2c5ecee` | A machine that was added to a fleet of two counted as caught up before the two had read of it. Three such machines could say `empty` of a saved state | It is owed copies until they have |
| `missed state`, scarce 6500259 on `14295ec` | A worker moved away and back, and its old mailbox answered for it | `de59bba` |
| `lost state`, 6004030 and 7001579 | The check was wrong. Three or more retired machines went before they were safe to stop, so the rest were rightly unsure for a minute | It then checks the versions at once, and everything after that minute |
| `missed state`, 8000494 on `60ef192` | The check was wrong. A fleet of three shrank to two, the retired machine handed its copies on, and both disks were then lost | That is a fleet of two from the retirement, not only once the machine has gone |
| `unsynced state`, 6004708 and 7001322 | The check was wrong. It expected a further copy before the agent had read the larger fleet file | The simulator notes whether any agent has read it |

## Seeds from 10,000,001

On `1a98986`, 12 of 32,380 plain seeds and 13 of 11,920 scarce ones failed. Twelve of those had no outcome in time, and the nine that we replayed were floods that were still moving. Sweeps then ran on three later states of the code, as the fixes came:
9 of 34,780 plain seeds and 10 of 17,620 scarce ones failed. Those states were never commits, so their seeds, marked *, cannot be replayed.

| Found by | What went wrong | Fix |
|---|---|---|
| `false state flag`, 9004138, 5017817 and two more | A worker's old machine kept vouching for it after a move | [The report of its end is the last](certainty-for-each-entry.md#state) |
| `false state flag`, 10000385 | A second copy of an old message brought a new event between two looks | The same page |
| `false state flag`, scarce 10900750* | A saved version made an older event count as heard, though no worker had it | Saves have a bound of their own |
| `blamed`, 10402521* | A successor that had waited for its permit inherited its predecessor's stall | Each incarnation is watched afresh |
| `blamed`, 10409418* | A hurried bulletin repeated a stall that had just ended, under its own time | It carries the time of the look |
| `short age`, 10027159 | While previews were expected, a second-hand stamp was dated after 0.7 s. The subject's agent allows for 0.4 s | After 0.2 s, as for any other. The cost at 4,000 workers is not measured |
| `missed state`, 10026153 | A machine that was added during a survey counted neither as asked nor as away | The survey is made again |
| `feed age`, 10101590* and scarce 10600447* | After a restart, an outdated copy of a machine vouched for its clone's claims | Its feeds are ignored |
| Reading the code | A machine's own claims were dated now while its agent was behind with them | They have the date that others are told |
| `needless failure`, 10005426 and two more | A damaged page of gaps took the newest with it, so an expired message ended as `unknown` | They are taken from the log again |
| `no outcome`, scarce 10705125* | A page that was kept for a sender who never asked again held up other reads for 4 s | Such pages may take 64 KB, and no longer half of `gap_memory`. Sixteen full ones can still do it |
| `feed age`, 8001026, 5017841 and 10029196 | A link that had lately stalled stayed on the routes for seconds after a cut | [Its cost rises](one-verdict-for-a-link.md#when-a-link-is-down) |
| `stale row`, 8004875 and 10017793 | A row whose landmark was missed waited for the next report | It is asked for at 4.4 s, within the budget for pulls. The cost in a large fleet is not measured |
| `stale freshest`, scarce 10502208 and 10701865* | A nomination overtook its large message, so the receiver claimed an older event | It is made again once that message is accepted. Waiting for an idle channel failed on a stream |
| `stale freshest`, scarce 10602271* | A last reader waited for previews of an incarnation that had a successor | It waits as for any earlier one |

Some checks asked for what cannot be had.

| Check | What it got wrong | Now |
|---|---|---|
| `missed state flag`, 10021596 and two more | It bounded a flight from the last hearing, so a quiet worker's message was overdue as it left | From the later of that and the start of its flights |
| `copies`, 10105520* | The last snapshot's own read found a damaged copy, and counted truly | After fresh damage it looks again a second later |
| `stale row`, 10404109* and 10408516* | It demanded rows that a growing fleet had just emptied | Only audits that began after the growth do |
| `watch`, 10411066* | It asked in the instant in which a paused machine woke | Not if the agent has not run for nearly all of the lag |
| `missed state`, scarce 5501192 | It counted a retired machine's disk as lost only once the machine had gone for good | The check was right after all, and [the promise too weak](copies-on-disk.md#wrong-guesses). That change also replaced the code that failed 11005354 on `3280a67` |
| `missed state flag`, scarce 10903318* | It did not see the flights of a worker that had closed | It does |

### The deadline for outcomes

About one seed in 3,700 ended with a flood still moving. In the six traces that we read, each round trip carried a full lane or a good part of the ring: 6 to 40 KB, in 15 to 230 ms. A backlog of megabytes then takes up to 27 s longer than the deadline.

| Option | Finding |
|---|---|
| Smaller floods, or larger lanes | Not built. Small lanes found the wait for a lazy acknowledgement |
| Up to 10 s more while anything moves | Taken back. It would have excused that wait too |
| **Each message that arrives earns twice its own round trip, times its share of a lane or of half a ring** | Chosen. Time with nothing in flight earns nothing, and a trip counts for at most 0.4 s. None of the 66,000 later seeds failed so |

**Open.** On `3280a67`, 2 of 11,600 plain seeds from 11,000,001 failed, and none of 2,380 scarce ones. None of these gave a wrong answer.

| Seed | Check | What is known |
|---|---|---|
| 11002122 on `3280a67`, 10409011*, scarce 10801345* and 10902071* | `feed age` | A keeper was truly `behind`, for just over a second, in grids of 33 to 81 machines with links of 9 ms. In the two that we traced, a cut or a lost relay took a bulletin and then the repair, whose round trip was 150 to 270 ms. The check allows 1 s here, and 2 s for the claim itself |
| Scarce 10901757* | `stale row` | For over a second a machine could not decode one machine's rows, reported or pulled, most likely for want of their base. Why it lacked that is not known |
| 6000717 on `14295ec` | `feed age` | Like 5017841, but not replayed |

A core runs 100 to 140 seeds a minute. A build with a profile and link-time optimisation gives the same runs for a fifth less CPU. No check takes over a tenth of the time.

## Seeds from 30,000,001

Of 40,660 seeds on `2cf3cdd` and `8bc9c41`, four failed. Two were wrong answers, and both were mended.

| Found by | What went wrong | Fix |
|---|---|---|
| `missed state`, 31013144 on `8bc9c41` | A written-off machine was not counted beside two that were cut off | It counts as one lost copy |
| `feed age`, 31002889 on `8bc9c41` | A keeper had moved away, and its old machine's fresh feed seemed to vouch for its claim | A keeper is no fresher than its machine's last word of it |

## Seeds from 32,000,001

On `039aa02`, 5 of 74,520 failed. Sweeps from 40,000,001 ran as the fixes came, and 3 of 40,716 failed. Those marked * ran on states that were never commits.

| Found by | What went wrong | Fix |
|---|---|---|
| `feed age`, 32000111 and 32051967 | After a split, bulletins came again within 0.4 s, but a repair wandered for 0.6 s or more on routes that had not settled | [Recaps](feeds.md#recaps) |
| `stale freshest`, 32066538 | No runner-up was at fault: that was only the last of five looks. The others found `unheard_for` 0.7 s too long. A query had taught an event, and the subject's agent heeded no claim while a message was on its way, across a one-way cut | Such a claim now moves the earlier bound. If the event has left, it counts from when it was made, since a late second-hand claim would make the age too short |
| `feed age`, 40101865* | A moved worker's old machine passed on the successor's signs of life under the old incarnation. A machine that did not hear the new home took it for running, with no claims | It gives its own last sign |
| `false state flag`, 40300491* | Two runs left within a millisecond, and only the first was accepted. The second's event counted as heard, so its real arrival was no news | Such a departure is dated past the doubt, until a message with its stamp is accepted |
| `stale row`, 40304493* | A change of route lost a busy row's report, and the next waited for a landmark. Inventories left busy rows out | It is listed once the report before the last is 4.4 s old. Rows of 1,000 workers at 20 messages a second took 24 KB a second a machine, against 22, in one run each. A timer at the receiver was not built: every machine would pull from a starved one |
| `lost state`, 32011685 | The simulated operator read an agent's figures before it had taken up the file. `--safe-to-stop` has no such hole: it reads the figures and the list of machines from one record | The operator reads that record |
| `lost state`, 32035106 | Every disk that knew of a hand-over was rolled back or lost, and the operator did not read the agents' advice | It writes a machine off when an agent logs that. The last snapshot waits for that advice until 8 s after the heal. Advice about a machine that was safe to stop fails the run, unless as many disks were lost as had to know |

**Write-offs amid faults.** An operator who always waited for advice wrote off 61 machines in 1,500 seeds, and none before the heal. So half of those that go before that is safe are written off at once.
With a bug by which any write-off makes a survey conclusive, that fails 76 of 700 seeds with retirements and cuts, where waiting failed 1.

**A cap on the deadline for outcomes.** A backlog now earns at most 40 s, where the longest that we ever traced needed 27. No outcome in 9,736 plain seeds was over a second late, and the latest in 1,405 scarce ones with floods was 4 s late.
A cap of 20 s, with floods that waited while 25 lanes' worth was unaccepted, was built in `e21545b` and taken back. It made the workload lighter: with a small lane, a sender's buffer might never fill.

**Open.** Four of 500 scarce seeds of three machines with only `flood` and `stop_reading` failed `missed state flag`. In the three that we traced, all of a worker's receivers were full, and each planted reset of a session sent a refused message again.
Its agent rightly waits for each such flight. The check sees one flight that never ends, and allows it 2 s. A channel could remember across a reset that it has no room.

On `4a29344`, 1 of 38,377 plain seeds from 40,400,001 failed, and none of 3,737 scarce ones. That one is 40437411, below.

## Seeds from 50,000,001

On `559925a`, 3 of 68,200 failed. On `0d6dd22`, 4 of 100,000 from 60,000,001 did. That took 33 minutes of 32 cores, beside other work.

| Found by | What went wrong | Fix |
|---|---|---|
| `stale row`, 50006050 | Missed rows were pulled only while three quarters of the places for asks were free. A machine that kept asking about other rows never had so many | One place is theirs |
| `missed state`, 50052000 | The check was wrong. Two disks were rolled back and a clone was displaced, which makes three. But the clone's own roll-back had overwritten the note that it counts as lost while it runs | A later loss never shortens that |
| `no progress`, 60072234 | The simulator was wrong. A starved agent's last turn had 6 s to run when the power went, and its successor waited for that | A turn ends with its agent. One can still outlast the shortage itself |

**Open.** None of these lost anything, overstated, or gave too short an age.

| Seed | Check | What is known |
|---|---|---|
| 40437411 on `4a29344` | `unreliable` | A new agent waited its full 1.5 s for three machines' claims. This seed's pages of 32 bytes, one a round trip, fell behind their logs, and entries that only rise cannot stand in for a page. Real pages are 256 times as large. We first blamed [the rule for who is back](certainty-for-each-entry.md#the-askers-own-troubles), which was too strict, but mending it did not help here |
| 60098707 | `unreliable` | Also in the first 2 s, with links of 9 ms. Not traced |
| 50044395 | `stale freshest` | The only living reader of an earlier incarnation was not named. Most likely a restarted agent turned its claim away, since its inherited table was full of readers whose deaths it had yet to learn. The reader's own table had lost those earlier, so it had no cause to claim again |
| 60029758, 60097104 | `stale freshest` | `unheard_for` was 0.6 and 1.1 s too long. In both, the last message had waited over a second, for room or across a split. The second is dated by its first departure |
