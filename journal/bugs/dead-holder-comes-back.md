# In the simulator, `freshest` names a holder that died 2.4 s before, on a machine that has no power

- Rank: 3
- State: open
- Found by: the model that fixed the clients, in a sweep of seeds
- Promises: K17
- Test: none yet. Seed 121001974 shows it on 0.4.0
- Cost: none

## How it showed

In seed 121001974, a worker died at 7.68 s and its machine lost power at 8.06. Another machine saw it go silent at 8.50, and come back at 9.68, amid black holes and resets of its links. At 10.07 `freshest` named it there. It was one seed of about 25,000, and has not been shown on real programs.

## Cause

Not traced. A guess: a bulletin that had been held up was taken for one that [came a long way](../rules/distance-is-no-silence.md).

## Fix

None was tried: it was found too late to test one.
