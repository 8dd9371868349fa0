# `restore` left a moved worker to another host on every host

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W3, W4
- Test: `test_a_restore_by_unconfirmed_names_does_not_succeed`
- Cost: it exits with 4 without most witnesses

## How it showed

A host with an empty disk ran its agent and `restore` together. Its file lacked a move, so it said `elsewhere`, as all others did.

## Cause

The homes were those of the first view that appeared.

## Fix

[Names are confirmed](../../rules/names-are-confirmed.md) first. A worker that moves while `restore` runs has been opened, which the manual forbids until then.
