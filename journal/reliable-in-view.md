# Answers while most machines are lost

With 60% of the machines off, the dashboard and the coordinator had no usable answer for 31 s. `reliable` needs half of the machines, so that a machine behind a cut does not accuse the fleet.

## The rule

`reliable_in_view` has every condition of `reliable`, but asks only that one other machine was heard within 0.7 s. Any doubt about an answer itself clears both, through `rely_only_if`.

| Option | Why not |
|---|---|
| Drop the majority from `reliable` | Programs restart workers on a reliable answer, and both sides of a cut would do so |
| Exit with 0 or 1 when only in view | The same for scripts, which were told never to act on a 4 |
| Let every survivor export the lost workers' metrics | A rack that loses its uplink is in view too, and each of 25 racks would export the fleet. A side must hear a tenth, so at most ten do |

## What was in the way

`outage_polls` polls real agents: here 50, with 400 workers, of which 30 are stopped for 30 s and then boot over 5 s. `silent` was usable throughout from the first. `freshest` was not, while machines returned.
`MostLost` does the same in the simulator, with the boots closer together.

| Change, each on top of the last | Usable as they return: real | Simulated |
|---|---|---|
| The flag alone | 92.1% to 96.6% | 88.5% |
| Count late machines again in the turn in which one returns, not at the next tick | | 90.6% |
| A booted agent no longer says that its claims are as old as its clock until it has made two passes | 99.7% | 98.6% |
| Count again also when a later bulletin is the first with fresh claims | | 98.98% |
| Count as the bulletin is read, since a paced agent's turn may wait for its slot | 99.6% to 100% | Over 99% |

What is left is the second after the loss, in which a subject whose best holders are gone has no proven answer: 3% to 7% of the polls of the first 5 s. The other machines have yet to offer theirs, so no answer could be vouched for.

## Wrong guesses

- The tick looked like the whole cause, since 30 returns times 25 ms is 5% of the phase. Mending it gained two points of eleven.
- One to five answers a run lacked the best holder, always 2.0 to 2.1 s after the loss. The budget for claims and the hold-offs were suspected, but a log of all claims showed no late one. The measuring program was wrong: its truth of two seconds before still had what only the lost machines knew.
- The simulator's first check on a deaf asker allowed 750 ms from the cut, and failed in about one seed of 400. An answer may rest on a pulse that is up to 250 ms old. The check now allows 710 ms up to that pulse.
