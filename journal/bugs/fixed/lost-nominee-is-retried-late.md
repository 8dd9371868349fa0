# After a nominee is lost, `freshest` lags a tick longer than it need

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `Clerks.SoonPassOverNomineesThatAreLost`
- Cost: none

## How it showed

The lag was exactly the test's limit of 75 ms, with 2 of 13 sets of delays.

## Cause

This is from reading. Another nominee is due 25 ms after the last, but only a tick let a message with the same stamp nominate one.

## Fix

While a client asks, the next such message does. The test then passed with 16 of 16 sets of delays.
