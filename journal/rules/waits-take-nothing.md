# A wait takes nothing, and a take does not wait

Go and Python cannot wait in the library as C++ does, so each built its waits from repeated attempts. Each lost something that the C++ call has.

**A waiting call is a wait that takes nothing, and then a take that cannot wait.** The wait shows life, keeps its place in line, ends at `close`, and goes by a moment on the caller's clock.

| Need | Call |
|---|---|
| A request keeps its place for room | `Stepwise::send_request` |
| A reply is awaited without being taken | `Stepwise::wait_for_result` |
| A pause puts off no expiry | `HEARSAY_SEND_EXPIRING_AT` |
| A change of the fleet is awaited inside the worker's calls | `SeatedWorker::try_to_apply` |
| A wait for the agent's answer, which cannot be cut into slices, ends when its caller gives up | `hearsay_set_interrupter` |

The simulator drives `Endpoint`, and so sees none of this. The tests named `every_wait` put each waiting call of each language against a signal or cancellation, a pause, a `close` from another thread, and a deadline that is just due.
