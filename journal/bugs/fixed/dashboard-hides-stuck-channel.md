# The dashboard gives an all-clear while `why` reports a stuck channel or slow messages

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), dashboard
- Promises: H2
- Test: `test_a_stuck_channel_is_no_all_clear`, `test_slow_messages_show_on_their_worker`, `test_an_unreliable_ranking_is_marked` and `test_the_published_version_has_its_stamp` in tests/http/statements_test.py
- Cost: none

## How it showed

w1 called `stop_receiving`, and w0, on the dashboard's machine, went on sending to it. `why w0` said that the channel had been stuck for 13.6 s. The page said "all alive". Slow messages showed in one table, but not on their worker. The panel dropped `freshest`'s `reliable`, and the published version's stamp.

## Cause

`why` and `/api/worker` each gathered their own facts, and only `why` was kept up to date.

## Fix

Both now call `explain` (src/http/explanation.hpp), so a fact that one has, the other has too. A worker with a stuck channel or slow messages is "held up" in its tile, its panel and the totals, and the title counts stuck channels.

Only a sender's agent knows of a stuck channel, so the page says whose it cannot see, as `why` does. The four tests failed on the old page. The bug has no script.
