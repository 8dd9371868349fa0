# On hosts with IPv6 alone, a fleet that is listed by name never starts, and nothing says why

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: F4, H16
- Test: `test_names_with_only_ipv6_addresses_need_no_setting` in tests/cli/test_names.py, and `Connections.SayOnceWhyAMachineHasNeverBeenReached`
- Cost: none

## How it showed

Every agent waited for witnesses. Its whole log was "listening on 0.0.0.0:7400".

## Cause

`init` chose IPv4's wildcard, and the errors of `connect` were dropped.

## Fix

`init` writes `[::]`, which takes both families. On a kernel without IPv6 that falls back to IPv4, which no test covers. An agent logs once why it has never reached a machine.
