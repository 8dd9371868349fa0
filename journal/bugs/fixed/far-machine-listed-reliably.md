# At a round trip of 2.3 s, a reliable `silent` lists running workers

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.AFarMachineIsNotMissedWithinARoundTrip`
- Cost: a far machine's loss takes a further round trip to prove

## How it showed

Promise (1, A1, A14; questions.md): machine_unheard means down, cut off or starved, and a long round trip gives the doubt `distance`.
This stages the known issue of this name.

Steps: three machines with one idle worker each, default settings, and no loss. m2 has a round trip of 2.3 s, over TCP with BBR.
An observer on m0 asks silent(1 s) for up to 150 s.

Seen: within a minute, for over a second at a time, a reliable answer lists m2's running worker, and a watch gives went_silent and came_back.
In between, answers have the doubt `distance`. So the only reliable ones are the wrong ones.

## Cause

Cause (read; the part of BBR is inferred from the control): BBR now and then cuts its window to four packets for a round trip, and so
holds beats back for that long. Life::may_show_life in src/ipc/life.hpp allows for the least transit alone, as if a way that takes
seconds never held a frame up. One lost packet should do the same under any TCP.

## Fix

[The rule of evidence](../../evidence.md): a machine is silent only once its neighbours miss it, and they allow a round trip more than its way takes.
