# When one machine pauses, `freshest_exact` with a short deadline fails without asking the healthy ones

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), answers
- Promises: A10
- Test: `Recalling.ExactQuestionsGoOnBeginningBesideAPausedMachine`
- Cost: While two exact canvasses wait, a further question waits up to 0.2 s to begin, so a shorter deadline can still end in `timed_out`

## How it showed

With one machine paused, a tenth of the calls with a deadline of 0.3 s asked nobody. It was never released.

## Cause

After [an earlier fix](exact-gives-up-on-healthy-machines.md), seven canvasses began in seven ticks, and held their places for a second.

## Fix

They are spaced out, so that the places last for that second.
