# Python's `request` refuses a timeout of `math.inf`, which `send` takes

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: none
- Test: `test_a_request_may_have_an_infinite_timeout`
- Cost: none

## How it showed

It raised `InvalidArgument`.

## Cause

A request's timeout is also its expiry, and an infinite moment is no valid one.

## Fix

An infinite span gives no expiry, here and in a send's `expires`.
