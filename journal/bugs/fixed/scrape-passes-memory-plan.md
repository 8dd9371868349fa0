# A scrape of /metrics takes memory for every worker of the fleet, outside the memory plan

- Rank: 2
- State: fixed
- Found by: the model that fixed the operator's tools, from a reader's lead
- Promises: R2
- Test: `test_a_scrape_takes_little_memory_however_many_workers_it_has` in tests/cli/test_scrapes.py
- Cost: A reply over 128 KiB comes in chunks, and one worker's four series may be read at different moments

## How it showed

An agent that stands in for all other machines was scraped once, and then by six clients at a time. Its resident peak rose by 16 MiB at 4,000 workers, 28 at 8,000 and 99 at 32,000. The plan has about 10 MiB to spare. The bound itself was not passed, since that agent's buffers were empty.

## Cause

The server has a mapping of the view of its own, whose pages count a second time. And it held all figures and all text at once.

## Fix

That mapping keeps to 512 KiB of columns, as a worker's does under a tight bound. Workers' lines are made 128 at a time, as the client reads. The same scrapes now add 1.2 MiB at 8,000 workers and 2.7 at 32,000. Replies to clients that do not read are still bounded at 4 MiB. A place in the plan would have raised the least bounds. The test failed before, with 23 MiB.
