# Saved state on named sets

## The problem

In 0.4 a copy could be on any machine, so a reader had to account for the whole fleet. Any three dead machines made fetches unsure, one slow link held others' saves for 35 s, and a bystander's backlog held a fetch for 5 s.
Surveys, pledges, leavers and notices all existed to narrow that. The fleet record now names three machines for each worker, and those four are gone. [How it works](../docs/internals/how-it-works.md#published-state) has the rules.

## Choices

| Question | Chosen | Instead of, and why |
|---|---|---|
| Who moves the bytes in a change | Each new member pulls its goals from a machine that has them | The changer pushing them. It would need room for four versions of each worker, and it is often the machine whose disk is full |
| A damaged or lost copy | Clears one bit, `is_whole`, for that worker | A new life for the machine, which changes all of its sets for one block |
| The writer of a set that a member changes | The worker's machine, even while away | None, which costs a second change before the first save after its return |
| A move to better machines | Rehearsed without a seal | Sealing first. A slow or full machine would stop saves at every try |
| Where sets go | The ring, so they move back | Staying put. It halves the changes, but load drifts with every restart |
| A slow member | Late by a second, and four times slower than another member | A plain timeout, by which a writer on a slow link blames the whole ring |
| Fencing a deposed writer | Any fetch that sees one in the record seals as it reads | Holding `open` until the seal, which makes messages wait for saved state |
| A fetch's bytes before it is sure | Written straight to the desk | A buffer in the agent, which doubles the desks' memory |

These were argued. The losers were not built.

## Wrong guesses

- **An unreadable copy was first treated as a lost one.** Passing read errors on every disk then stopped saves, which the simulator's `unsaved state` caught. A member that still knows the stamp has forgotten nothing, so it stays named.
- **A receipt needs no knowledge of the term.** That is safe, but the only machines that knew of a set could die, and its members could not find their own copies. A member now waits for the entry.
- **`is_whole` can be restored by any handover.** A changer with an old record can read three members that have dropped their copies, and hand nothing to a member of the next set. The model has no such step, since there a loss ends the life. Such a member now asks the witnesses first. This was found by reading, and has no test.
- **A writer with a failing disk may forget any saved version.** As a member it counted its own earlier sync, let go of the last copy, and then listed a version that nobody had. The check `copies` caught it.
- **The first entry needs only the file's witnesses.** Five new witnesses founded a second record while the three old machines were off, and said `empty`. An old staged history caught it. Founding also waits for retired machines, and for those below the first witness.

## The staged histories of 0.4

All were replayed, but for the proofs of leavers and the two on the next boot, whose subjects are gone. None denies a saved version. These ended differently, and their tests now expect the new end:

| History | 0.4 | Now |
|---|---|---|
| A power loss, and a witness stays away | Saves | Waits for it, or its write-off |
| Two witnesses are down and a third boots, or one of four is down and another boots | Saves | Waits. `--safe-to-stop` says no beforehand |
| Three witnesses are down | The worker's own machine is sure, and stand-ins save | Only whole sets go on |
| A minority behind a cut, or a clone there | Often saves | Does not, unless its set is whole |
| Every disk is unreadable at a boot | Saves, over the old state | Waits |
| Four of five witnesses of a new fleet | Saves | Waits for the fifth |
| Two of five return just after two others go | Waits | Saves |
| Three go together, and others reboot | May never catch up | Only those three's sets wait |
| Three of five witnesses are replaced while they run | A wrong sure answer | The replacements decide nothing |

## Slow machines

Seven real agents saved 60 KB a worker each second, and the link to the first witness fell to 500 kbit/s.

| Built | The slowest save on a healthy machine |
|---|---|
| Slow members are replaced | 24 s, since that witness led the record |
| A change goes to the next witness after 0.5 s, and beaten leaders yield for longer each time | 1.2 to 2.6 s in 16 of 18 runs, and still waiting after 8 s in two |
| A pull that is 0.3 s late gives up its turn | 0.7 to 1.9 s in all of 18 |

The second row first looked like a full fix. But the slow machine's own four workers had taken all four of a neighbour's pulls.

When both other members are late, the writer rehearses with one more machine, and passes them over only if that is quick. [A writer that is itself slow](bugs/fixed/slow-writer-blames-others.md) took more.

## Anchors

Every agent derives them from the record and from who is heard: the next lasting machine round the ring that has room, in another zone if possible. Counting the sets that each machine is in was not built. Many writers would see the same room at once, and overshoot it.

## When a third go and return

`set_changes`, with states of 2,000 bytes, one run each. Its clocks leave out the agents' work, so it shows the rounds and the links, and not a lack of CPU. Waits are seen in steps of 5 ms.

| Machines, workers | Lost: settled, entries | Back: settled, entries | Worst message: calm, lost, back | Worst save |
|---|---|---|---|---|
| 60, 480 | 0.99 s, 10 | 2.15 s, 54 | 5, 5, 10 ms | 530 ms |
| 216, 1,728 | 1.03 s, 17 | 2.16 s, 56 | 5, 10, 15 ms | 515 ms |
| 1,000, 4,000 | 1.18 s, 17 | 2.19 s, 58 | 5, 10, 20 ms | 545 ms |

Every set changes each time. The floors are the second that makes a machine unheard, and the hold-down of up to 2 s, which also paces the return. The last row took 20 GB, so 8,000 workers were not tried.

## Restarts

An orderly stop moves all of a machine's sets, and its return moves them back. On 125 real machines with 8,000 workers, a minute or so of churn with a rolling upgrade made 21,740 changes, beside 454,601 publishes.

[A trial](trials/stop-keeps-its-sets.patch) left the sets alone unless a save was waiting. In a simulated rolling restart, 1 of 36 sets then changed instead of all. It lost, since a stopped machine's disk may be replaced at once, and two more lost within the second that a repair takes. A staged history showed the loss. It would be safe for an agent that knows that it is only restarting.

## Beside 0.4.0

Nine real agents in three zones and 18 workers that save every 200 ms, on one busy host, with an independent tester's load. Three runs of each, alternately, given as a range. No answer was wrong.

| Fault | Others' slowest save in s: 0.4.0 | Now | Sure fetches in %: 0.4.0 | Now |
|---|---|---|---|---|
| An agent restarts | 0.02 to 0.07 | 0.03 to 0.05 | 100 | 100 |
| The first witness reboots | 0.50 to 0.57 | 0.48 to 0.50 | 100 | 100 |
| Two machines do | 0.47 to 0.61 | 0.48 to 0.54 | 100 | 100 |
| A zone is lost | 0.54 to 0.56 | 0.48 to 0.50 | 67 to 69 | 100 |
| It returns | 0.12 to 0.35 | 0.02 to 0.06 | 98 | 100 |
| Three plain machines die | 0.50 to 0.58 | 0.33 to 0.37 | 65 to 69 | 100 |
| 25 reboots, kills and cuts in 100 s, the victims' own saves included | 2.3 to 2.4 | 2.2 to 2.3 | 98.8 to 98.9 | 99.2 to 99.3 |

In that last row, 99.74% of saves took under a second, and now 99.84% do. The soak of an hour was not repeated.

An earlier commit had two runs of each. In one, a save took 1.51 s as a zone was lost, which was not traced. It also had these:

| Fault | Saves in s: 0.4.0 | Then | Sure fetches in %: 0.4.0 | Then |
|---|---|---|---|---|
| Three of five witnesses die | 0.52, 0.54 | **Until they return** | 2 | 0 |
| All lose power: until all save | 1.94, 1.92 | 0.85, 0.90 | | |

## What remains

- None of the cases in which 0.4.0 was more available has been shrunk. An upgrade also waits for every machine.
- [The sweeps](seeds-that-fail.md#after-the-fleet-record) ran on several commits. An upgrade of many machines has not run.
- Four small rules came from failing seeds, and have no staged test: a member spreads what an abandoned change left on it, a rival history or doubtful witnesses are a reason, advice waits after a pause, and vetting asks no witness. Tests of the second and third were written and dropped, since they passed without their rules. The shorter patience after a rehearsal came from reading, and has none either.
