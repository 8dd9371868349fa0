# A starved machine elsewhere makes `silent` unreliable for a moment

- Rank: 3
- State: fixed
- Found by: the project's own test
- Promises: K2
- Test: `Incident.AThirdIsStarved`
- Cost: over a round trip under 50 ms, a reliable `silent` can list a worker that much early, and ahead of the watch

## How it showed

Two of 601 answers were not reliable, after several fixes had been merged.

## Cause

Since [a bulletin carries its links' present round trips](detour-lists-workers.md), a starved hop's delay counts as distance. Here it was 16 ms, and a worker had been silent for 1,004 ms.

## Fix

A transit under 50 ms raises no doubt, since the 400 ms that are allowed for a report's way have that much to spare. A hop that is starved far worse can still pass for a long way, which errs towards "not reliable".
