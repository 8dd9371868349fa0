# `freshest` stays stale while its subject's machine is deaf

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `Canvassing.ADeputyTakesOverFromAClerkThatOnlyBeats`
- Cost: none

## How it showed

`stale freshest` in seeds 880000964, 930003424 and 930008597 on 0127566e: an answer lacked what a holder had known for 3 s. It was never released.

## Cause

In the second seed, the subject's machine heard nobody and sent no standings. Its beats still arrived and a route still led there, so no deputy was chosen.

## Fix

A clerk whose session has been silent for 1.2 s gets a deputy too. All three seeds pass with only that change.
