# Pipeline: after a scale-in to one aggregator, a plain deploy loses every confirmed sample

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the clients
- Promises: O8
- Test: `test_the_last_aggregator_stays_until_another_keeps_its_table` in tests/cli/test_pipeline_hand_overs.py
- Cost: the last aggregator ends only by a kill

## How it showed, and its cause

**Part** Clients.

**Takes** plain use: scale in from three aggregators to one (or start with one), and then deploy it with SIGTERM.

**Promise** O8; examples/pipeline/README.md: "Deploys, moves and scaling lose nothing", and an aggregator confirms samples "once its keepers hold them". The README warns only of an aggregator and both keepers ending together, and names no least number of aggregators.

**Seen** Both scale-ins and the deploy exited with 0, and every batch was `delivered`. The query then gave 0 of 4,000, and the successor stayed in "recovering": 3 of 3 runs. Control (scale in to two): 4,000, 2 of 2.

**Cause** (read) With no other member `keepersOf` is empty, so `tend` calls every round safe (`len(behind) == 0`), and it is confirmed with no copy. `aggregate` then exits on SIGTERM without asking whether any keeper holds its last round. `handOver` objects only to the last aggregator, and by reading does so with `log.Fatal`, which also drops the table.

**The finder's idea for a fix** Do not exit on SIGTERM, SIGUSR1 or SIGUSR2 while the table is not empty and no keeper holds its last round: log why, and go on serving. Or refuse a scale-in below two.

## Fix

An aggregator acts on a signal only once a keeper holds its table, and serves on until then. A lone one still confirms with no copy, so its crash loses the table, as the README says of one that ends with its keepers.
