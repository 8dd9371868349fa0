# After a new founding, the manual's steps can recover the older one, and lose saves

- Rank: 1
- State: fixed
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `test_a_recovery_between_two_foundings_shows_their_ages_and_needs_a_flag`
- Cost: a recovery that overrules another founding takes `--overrule`

## How it showed

A fleet of two was backed up, lost both disks, was founded again, and saved. One machine was then restored from the old backup. The operator recovered on the machine with the highest entry, as the manual said. That was the old founding, and a sure fetch gave its version. Seed 941002714 had shown the same, and the simulator's operator was made wiser instead.

## Cause

Entries of two foundings do not compare, and `fleet recover` said nothing of the other.

## Fix

An agent overrules only the foundings that it has met, so there the command refuses without `--overrule`. It prints the oldest boot that this machine's record has. Every boot in the later founding comes after the earlier one's last word of a machine that has gone over, so the later time marks the later founding, as far as wall clocks do.

The choice stays the operator's, since each founding may have saves. The simulator's operator still picks by the true order.
