# Joins left a machine unable to boot

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: R7, S15
- Test: `test_a_boot_makes_no_room_for_more_joins`
- Cost: a machine takes a few workers fewer by `join`

## How it showed

A machine that joins kept full lost urgent messages at one boot, `publish` at a later one, and then did not start.

## Cause

Each boot takes the richest mailboxes that fit. Joins were then admitted against those leaner ones, and spent what had been given up.

## Fix

A join must also fit a boot with the mailboxes that the machine would make for its listed workers and one more. A full machine can still lose its urgent tracks at a boot once the fleet has grown, but takes no more workers then.
