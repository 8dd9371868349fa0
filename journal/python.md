# The Python binding

The problem: one call for each message, at least as fast as pyzmq, with waits that Ctrl-C can end.

## The shape

The native module is plain functions over capsules, on Python's stable ABI. The classes, timeouts and
waiting loops are Python. A capsule lives as long as any call that was given it, so closing a worker in
one thread cannot free it under another.

A receive waits without taking, and then takes the message with the GIL held. So no other
thread can end the payload's life before it is copied, and a signal that ends the wait leaves the
message in the queue. The library's own blocking receive gives neither.

It first waited on the worker's descriptor. But once that is in use, every call reads the clock and keeps it true, and nothing spins. So the library gained `wait_for_message`.
With that, and one unconfirmed message kept outside the table, a stream went from 0.8–1.2 to 1.3–1.4 million a second (three runs of 150,000 in turn; the second build was also trained).

In asyncio, `current_task()` made a system call for each message, and the hand took two Python calls to find. Without those a receive takes 760 ns instead of 1,240.

## Whether a send releases the GIL

Medians of five runs of 500,000 messages, taken twice, on a machine with a load average of about 50:

| A send | Messages a second | pyzmq in the same runs |
|---|---|---|
| Tries with the GIL held, and releases it only to wait | 1,048,000 and 1,176,000 | 541,000 and 455,000 |
| Always releases the GIL | 1,042,000 and 1,141,000 | 484,000 and 522,000 |

The guess was that releasing would show, and with one thread it does not. The first form was kept because
a thread that releases the GIL may have to wait for a busy one to give it back. Its price is that a send
that waits counts as a refusal.

## Waiting without threads

Opening, `close` and the asyncio `flush` first waited on a daemon thread. That was one cause of three faults:

| Fault | Why |
|---|---|
| `close` hung in `__del__` on 3.11, and raised on 3.12 and 3.13 | An exiting interpreter starts no thread |
| An asyncio `flush` succeeded after a cancelled one, though a message had failed | The cancelled flush's thread lived on and took the failure |
| Under gevent, `flush`, `close` and a `send` without room froze every greenlet | A patched thread is a greenlet, so the native wait held the hub |

A native thread that signals an eventfd would have mended the first and the third, but a cancelled flush would still
run on and have to be joined. So the C API gained what any event loop needs, `flush_first` and `begin_close`, and flushing and
closing are each one generator that yields its waits. Plain threads spend them in the library, and greenlets and tasks on the
descriptor. Only the call that raises a failure takes it. A plain `flush` repeated in slices would not do: each
slice also waits for what others have sent since.

## Who is handling a message

This describes the package up to 0.4.0. [Programs now settle their messages](python-settling.md), and only `MANUAL` still asks who is calling.

The library confirms single messages, and the package notes which thread, greenlet or task got each. Two other signs were
rejected without a trial. The life of the `Message` object fails both ways: `receive().payload` drops it before the handling,
and a list of messages keeps it after. Asking only `current_task()` inside the coroutine names the wrong task under
`wait_for`, so `receive` is a plain function that notes its caller and returns the coroutine.

This has a price. Run side by side with 0.1.2 twice, on a host with a load average of 45, the plain worker moved 1.20 and 1.03 million messages a second
against 1.26 and 1.12, and the asyncio one 0.40 and 0.56 against 0.68 and 0.51. Run one after the other, they had 1.59 against 2.23 and 0.57 against 0.85.
With the noting done in Python, and not in the native module, the plain worker had 0.68.

Letting other tasks run every 0.5 ms, and not every 64 calls, would spare rounds of the event loop. But a short backlog then gave them no turn at all, so it was dropped.

## Tests that hung on a busy host

Three tests with gevent sent their messages before the receiving program started. At a load of over 100 on 32 cores, its imports took longer than `delivery_timeout`. The messages rightly ended `not_delivered`, and the program waited for them for ever.
Beside seven busy loops on one core, a start after 8.5 s hung, and two after 4.3 s passed. Those tests now have a timeout of 60 s. They assert the same.
