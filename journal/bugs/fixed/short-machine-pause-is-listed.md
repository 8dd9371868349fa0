# With a threshold of 500 ms, a machine's pause of under 300 ms can be listed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.AMachinesShortPauseIsNotListedAtTheLeastThreshold`
- Cost: such a pause can make an answer `awaited` for up to 0.1 s

## How it showed

Promise (A14; questions.md, "Silence"): with t and silence_threshold at 500 ms or more, a pause of 300 ms is not listed.

Steps: nine machines with silence_threshold = 500 ms and 12 idle workers each. One machine's agent and workers are stopped
together for 290 ms, as a host or a CPU limit does, 40 times. An observer elsewhere asks silent(500 ms) every millisecond.
Pauses that came out longer than 300 ms are not judged.

Seen: about a fifth of the pauses are listed as machine_unheard in a reliable answer, and a watch gives went_silent.

## Cause

the last beat is up to 100 ms before the pause, and dates a lively worker's sign a further Steady::kLifeLag,
150 ms, earlier (Life::advance_to in src/ipc/life.hpp). 100 + 150 + 300 is over 500, before any hop's wait. Among a
handful of workers it is rare, since every beat then comes with a restated roll and its exact ages.

## Fix

[The rule of evidence](../../evidence.md): neighbours miss a machine after 475 ms, which a pause of 300 ms does not reach. An answer that has the entry is `awaited`, and a watch is told nothing.
