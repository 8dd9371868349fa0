# A worker on a cut-off machine cannot start again after 11,000 to 16,000 starts

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), leads2
- Promises: N11, U11
- Test: tests/bugs/cut-runs-out-of-incarnations.sh, expected to fail. Also tests/python/test_starts.py; `WaitingAgents.OneThatIsCutOffSaysThatItsNumbersWillRunOut` in tests/sim/waiting_agents_test.cpp
- Cost: none

## How it showed

On a machine that was cut off, a worker could not start again after 11,000 to 16,000 starts, and the agent logged nothing.

## Cause

An era has 65,536 numbers, of which a witness gets a share, and the next needs the witnesses.

## Fix

No number of starts can be promised without limit. Let a cut-off machine start a worker `n` times, and then lose its disk and have its clock set back. Promise 3 covers that while the witnesses keep theirs. Its successor sees the same witnesses and the same clock whatever `n` was, so it has the same numbers to choose from. It must be above all `n`, and no choice is for every `n`. So the cut-off machine must stop at a bound that the witnesses knew before the cut.

That proves a limit, but not this one. A reservation of many eras would raise it, say a hundredfold. It was not tried: witnesses would have to refuse ranges that overlap, which changes their record and the model, and a quick reboot would wait for its clock to pass the range.

The table of limits gives it, the agent warns once half are used and no new era comes, and the `open` that fails names the cause and the cure.

**Checked by two other models: the limit is proved, and its size is a choice.** Drawing on the clock once the era is used up is no way out, since that successor's clock is set back. Sixteen eras would cost a boot 160 ms and only move the limit: at ten starts a second, from 20 minutes to five hours. It was not built. The start waits, and nothing is lost or wrong.
