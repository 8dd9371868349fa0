# Under gevent, ending a worker while another greenlet waits on it aborts the process

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: P7, P11, P12
- Test: `test_a_handle_may_end_while_another_greenlet_waits_on_it` in tests/python/test_descriptors.py
- Cost: one more descriptor for a worker or watch whose descriptor is used

## How it showed

An exception left `with Worker(...)` just after another greenlet had begun to wait in `receive`. libev aborted on an invalid descriptor, in 8 of 8 runs with Debian's gevent 22.10.
So did the waits of `send`, `send_to_all`, `flush`, `close` and a watch, and a program's own `select`. conda-forge's gevent 25 survived all of them.

## Cause

gevent gives a descriptor's number to the kernel only when its hub next polls. By then `abandon` or `Watch.close` had destroyed the handle, and closed the descriptor.

## Fix

Python is given a copy of the descriptor, which lasts as long as the `Worker` or `Watch` object. Whoever waits holds that object, and a waiting call gets `Closed` within one slice.

To hold the handle during the wait would keep the incarnation, and its name, past `abandon`. To wake the waiters first, as under asyncio, would miss a program's own `select`.
