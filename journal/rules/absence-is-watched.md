# Only watched absence counts

## The problem

The janitor counted a worker's absence from `alive_at`, the last call that it had heard of, and took a set's term for proof of a version. Both are guesses. An idle worker makes no calls, a witness behind a cut misses a whole run, a recovery gives every worker a set, and two machines of three can make none.

## The rule

- Absence counts from the step at which the deciding witness first saw it, and again from any new report of the worker.
- Whether a worker has published comes from reading its set and its machine. That reading seals nothing. The count starts again whenever a reading shows a newer version, as the sealing one before the retirement may.
- If the worker's machine could not be asked, that machine must have been away as long.
- Only the lowest seated witness deletes state, counting from when it became that. Any leader removes a worker that has none, counting from when it began to lead.

## Options

Counting from the later of `alive_at` and the last report mends the idle worker, but not the missed run. Keeping the settings in the record would let any leader delete, but changes the format.
A first version also started the count only once the queue had stopped waiting. That was later than the manual says, and an existing test refused it.
Another asked the worker's machine only once, so 5 of 120 seeds of `--churn` never removed a worker whose machine had been away just then.

## Cost

Removals come up to two tenths of `remove_after` later. No state is deleted while the lowest witness is down. Each absent worker's set is read once.
