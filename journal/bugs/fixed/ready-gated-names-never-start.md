# With /ready as a pod's readiness probe, a fleet that is listed by name cannot boot

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: U1
- Test: `test_the_witnesses_have_names_and_pods_before_any_is_ready`, for the manual and the chart
- Cost: none

## How it showed

Three agents whose names were published only while `/ready` passed all waited for witnesses. It was staged with a hosts file, not with Kubernetes.

## Cause

`/ready` waits for the witnesses, whose names wait for `/ready`.

## Fix

The manual names the two settings that Kubernetes has for this. A `/ready` that passed sooner would let a rolling update go on to the next machine while this one cannot serve.
