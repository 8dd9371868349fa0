# Smaller false statements on the dashboard

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), dashboard
- Promises: H2, H3, H7
- Test: the last six tests in tests/http/statements_test.py, and `test_a_slow_trend_shows_and_a_lost_machine_has_none` in tests/http/page_test.py
- Cost: none

## How it showed

In a browser, on a real fleet. The table below has each.

## Cause

They share none.

## Fix

| It showed | Now |
|---|---|
| A reader's Age read as the time of the read, but was that of an event | Readers have no such column |
| 109 s read "1 min" | Ages round up, and are in seconds up to two minutes |
| A lost machine's backlog still read "Oldest 4.5 s" | It adds how old that report is |
| A machine with no workers had no tile, and was not found | `/api/members` lists the machines |
| Searching "W0" opened w0 | The name as typed comes first |
| A right click picked a worker | Only the main button does |
| With no workers, the map said "6 × 6" | It is cleared |
| A moved worker "closed by itself" | The sentence gives both causes |
| The banner named nobody: "perhaps still running: ." | The count of machines is a moment newer than their list, so the clause waits for a name |

The six new tests failed on the old page. The last two rows have no test.
