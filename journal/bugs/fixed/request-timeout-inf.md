# Python's `request(timeout=inf)` raises `InvalidArgument`

- Rank: 3
- State: fixed
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `test_a_request_may_wait_for_ever`
- Cost: none

## How it showed

Python's `request(timeout=inf)` raises `InvalidArgument`.

Sources: [leads](../../leads.md).

## Cause

An infinite timeout became an expiry that the library refused.

## Fix

It did not show when it was run: `expiry_in` had already come to take infinity for no expiry. Only the test is new, and it passes on 0b717b7d too.
