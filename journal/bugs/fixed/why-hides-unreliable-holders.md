# `hearsay why` names holders and keepers without saying that they are not reliable

- Rank: 3
- State: fixed
- Found by: the model that fixed [freshest-table-denies-holder](freshest-table-denies-holder.md), by reading
- Promises: K2
- Test: `test_why_says_when_its_holders_are_not_reliable`
- Cost: none

## How it showed

It was not staged with a healthy agent. The test freezes the agent, which makes the same answer unreliable, and failed before.

## Cause

The command looked only at the coverage of `health`. `freshest` has further causes, and neither the sentences nor the JSON had them.

## Fix

A sentence says so, and the JSON has `reliable` for each incarnation, as the dashboard's does. The exit code stays: it is about the worker's health, and holders are often unsettled for a second after the very crash that it reports.
