# With three of seven machines away, `--safe-to-stop` allows reboots after which nobody can save

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator's tools
- Promises: S27, U5
- Test: `test_a_machine_is_not_safe_to_stop_if_too_few_would_record_its_next_boot`
- Cost: with the largest minority of an odd fleet away, it says no even to a restart of the agent alone

## How it showed

Two machines were rebooted, each on a yes. Neither could keep a copy afterwards, so `publish` timed out for every worker.

## Cause

A machine that has booted saves nothing until more than half of the others have recorded that. The advice counted only witnesses, which happens to give the same answer among five machines.

## Fix

The advice goes by the agent's own rule, and [the agent now applies it](safe-to-stop-counts-failed-disk.md). The simulator's operator has a rule of its own, and does not run this command.
