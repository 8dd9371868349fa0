# Readers of a log behind a slow link stop other workers' saves

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/log-readers-stop-other-saves.sh, expected to fail
- Cost: none

## How it shows

Promise (docs/promises.md 6 and 7; docs/reference/logs.md): a slow party holds up only itself, and "a save costs only what was appended".

Steps: five healthy machines, one of them on a link of 20 Mbit/s. That one keeps none of the logs, and runs four `hearsay log read` of the worker `big`.
Meanwhile `small`, another worker on the machine of `big`, commits 1 MiB. Its three machines have fast, idle links, but the save waits until the reads
have ended or 32 s have passed, and nothing names the cause. CONTROL=1 starts no readers.

## Cause

Cause (read): PageAnswers::answer takes a stretch for each ask from one pool (LogStore::Use::giving and the wide ones), and keeps it until the asker's link
has carried it. One machine's four desks have more asks than the pool has room. PageAnswers::fill gives a freed stretch to the same asker's next ask, in
the same loop, before it wakes the others. So the members' asks for the new commit never get one.
