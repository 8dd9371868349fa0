# `/api/fleet` lists running workers as silent, and drops the library's doubt about that list

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: A1, A14, H11
- Test: `DashboardTest.PassesOnADoubtAboutWhoIsSilent`, which was not run without the fix
- Cost: none

## How it showed

On a far fleet, `/api/fleet` listed running workers as silent, with nothing to say that the library doubted it.

## Cause

The list's coverage was dropped.

## Fix

The answer has `silent_reliable` and `silent_reliable_in_view`, and the page says so under the list.
