# An agent on a busy core takes up to 10 s to restart, and messages fail

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: promise 7
- Test: `test_an_agent_outranks_workers_from_its_start_and_a_scrape_does_not` in tests/cli/test_agent_process.py
- Cost: none

## How it showed

One core had 56 workers that spun on refused sends. A new agent took 5.8 to 9.2 s to start there, and hundreds of messages timed out.

## Cause

The agent raised its priority only once it had started. Taking over the mailboxes had a 57th of the core.

## Fix

The loop's thread raises itself first, and so do the program's main thread and those of the disk. The start then took 1.3 s, and nothing failed.

Letting all threads inherit the priority was simpler, but a scrape of the metrics would then have shared a core equally with the loop. An agent that may not raise its priority is as slow as before.
