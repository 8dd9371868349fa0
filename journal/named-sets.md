# Saved state on named sets

## The problem

In 0.4 a copy could be on any machine, so a reader had to account for the whole fleet. Any three dead machines made fetches unsure, one slow link held others' saves for 35 s, and a bystander's backlog held a fetch for 5 s.
Surveys, pledges, leavers and notices all existed to narrow that. The fleet record now names three machines for each worker, and those four are gone. [How it works](../docs/how-it-works.md#published-state) has the rules.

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

## Status

**Passes.** All 920 staged tests and the formats' tests. On an earlier base, 20 tests of the program on stops, reasons and the released folders, and the scripts on scaling in, on its backup and on a bystander's backlog.
No seed of 2,400 fresh ones lost or denied a saved version.

**Fails.**

- A slow link to the first witness holds others' saves for 24 s. With another witness slow, or a plain machine, they take under 0.1 s. That witness leads the record, so every change of set most likely waits for it. Petitions need to go to another when the leader is slow.
- Of the last 400 seeds, 40600192 (`stuck record`: none is founded) and 40600308 (`unsaved state`). Neither was traced. The first may come from the wider rule for founders.
- Of 2,000 on an earlier base, 13 failed. One was the last wrong guess above. In one, `unsaved state` demanded a save while the record needed `fleet recover`, which that check must learn. The other eleven failed checks that are not about state.
- The planted bugs `no_seal` and `write_off_settles_all` are not caught within 100 s. So nothing yet shows that the seal is checked.

**Remains.**

- Short-lived machines: the mark, the cap and the count in `health`.
- Two slow members of one set are not replaced. The dashboard and `why` do not show `Health::saving`, and C and Python lack `Status::state_obstacle`.
- Pacing is only a bound of 16 changes and 4 pulls for each agent. It has not been run on 1,000 machines, nor has the upgrade.
- The comparison with 0.4 on measured faults, 20,000 seeds, the scripts of earlier bugs, chaos, the sanitizers, clang-tidy and an independent tester.
- A second reader for the changed histories. Some still have the names and comments of pledges and surveys.
- The whole build and suite on this base. The C and Python tests have not been run on it, and the new `obstacle` and `saving` fields have none there. Four tests of `restore` around moves failed on an earlier base, and were not run again.
