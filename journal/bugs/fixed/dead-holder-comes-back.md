# In the simulator, `freshest` names a holder that died 2.4 s before, on a machine that has no power

- Rank: 3
- State: fixed
- Found by: the model that fixed the clients, in a sweep of seeds
- Promises: K17
- Test: `HeldFrames` in tests/sim/distance_test.cpp
- Cost: for its first second, a new link allows for no distance

## How it showed

In seed 121001974, a worker died at 7.68 s and its machine lost power at 8.06. Another machine saw it go silent at 8.50, and come back at 9.68, amid black holes and resets of its links. At 10.07 `freshest` named it there. It was one seed of about 25,000, and has not been shown on real programs.

## Cause

Traced on 6356b1c and on 0.4.0, where the seed runs alike. The two machines opened a link at 7.40 s, and a cut began at 7.42. The link's first frames were read at 9.55, with a bulletin that was 2.200 s old.

A link's [transit](../../rules/distance-is-no-silence.md) was the age of its promptest frame in the last two seconds that had any. This link had had no other, so its transit was 2.144 s, and the bulletin passed for one that was 56 ms old. An older link does the same if its backlog comes in two batches, a second apart.

## Fix

One late frame shows no distance. A transit starts at 0, falls at once, and rises only after a second in which frames kept coming and all were that late.

| Option | Finding |
|---|---|
| Let only a later sign than the one that was judged bring a worker back | Not built. A bulletin that was held up is later too |
| Start a link's transit from the time that its dial took | Not built. A cut holds up a dial as well |
| **Only a steady second raises it** | Chosen. A far machine whose link is new can be listed as `machine_unheard` for a second longer |
