# The dashboard states things that it cannot know, after its own machine reboots and while its view is stale

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), dashboard
- Promises: H2, H5
- Test: `test_a_view_that_cannot_be_trusted_gives_no_all_clear`, `test_an_agent_that_waits_names_the_witnesses_and_blames_nobody` and `test_history_says_when_its_record_begins` in tests/http/statements_test.py; `HealthOfAFleet.WhatHappenedBeforeTheAskersBootKeepsItsTime` in tests/sim/health_test.cpp
- Cost: the totals read "?" while the view is unreliable or stale; the history omits restarts that came before this machine knew of the worker

## How it showed

With every agent stopped, the page said "3 / 3 workers alive" and "No worker is silent". While its agent waited for witnesses it said "0 / 48 workers alive". After a reboot it said that nothing had crashed, and then gave old crashes the time of the boot. `hearsay history` had those wrong times too.

## Cause

The page took an empty list for proof that all was well, whatever the view's quality. The agent dated an incident by the change that told of it, and after a boot every change is new.

## Fix

Every sentence that says that all is well goes through `allClear`, which gives it only for a whole or partial view. The same test decides the totals and the state "alive". A dashboard that does not answer makes the view stale too. An agent that waits lists nobody, and the banner names its witnesses. The History says that it begins at the boot.

In `IncidentLog::time_of`, a stall, and an end whose news is later than `silence_threshold`, go by the worker's last sign of life. Dating every end so was considered, but a prompt crash would then be early by however long the worker had been between calls. Leaving crashes to the health reports, which have the exact time, would miss one whose machine dies within the second.

All the tests failed before the fix. The bug has no script.
