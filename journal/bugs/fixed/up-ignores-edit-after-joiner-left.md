# `up` stopped following its file in silence

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was sanitizers and fuzzers
- Promises: L4
- Test: `test_up_follows_the_file_and_starts_again_after_machines_have_left`
- Cost: none

## How it showed

It started no agent for an added machine.

## Cause

It demanded every old entry, joined ones too.

## Fix

[A joined entry may go](check-after-refuses-own-edit.md), and `up` says when it refuses a file.
