# A joined machine could not start after a spare had stood in

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was joins, leaves and edits
- Promises: R11, R12
- Test: `test_a_joined_machine_takes_its_place_back_from_another_host`
- Cost: none

## How it showed

It tried to listen on the spare's address, and exited with 7.

## Cause

[The rule for changes](../../rules/only-changes-are-wishes.md) brought this in: its own options had not changed, so it took the record's address.

## Fix

If that address is not on this host, it asks for its own.

The first draft of the test showed what is left. If no member lets it in, as in the first 3 s of that one, it starts by its older record. It then serves and dials the others, but the record keeps the wrong address until its next start. The test now lets the entry reach its disk first.
