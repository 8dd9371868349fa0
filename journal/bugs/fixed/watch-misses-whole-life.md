# A watch says nothing, not even `missed`, of a worker that came and went during a cut

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A19
- Test: `NextOwner.ThatCameAndWentDuringACutIsMissed`
- Cost: A watch says `missed` when a worker is retired while its machine is unheard, also if nothing was lost

## How it showed

After a cut, a watch gave nothing of a worker that had joined, run and retired.

## Cause

Only rolls fed watches, and they soon leave a retired worker out.

## Fix

A retirement is a `missed` unless the word on its worker is current. The first try failed its test: after the cut, a roll that lacked the worker passed for word that it had not started. That no longer counts for an entry which has only just come.
