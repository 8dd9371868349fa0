# Once a retired worker's column is reused, its keepers cannot let go, and `freshest(old id)` goes on naming them

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: R9
- Test: `NextOwner.EndsAllAnswersAboutTheOldId`, and `test_a_retired_id_has_no_keeper_once_its_column_is_reused` in tests/python/test_right_answers.py
- Cost: `freshest` of a retired id is empty once its column is reused, as the manual said

## How it showed

Five seconds after `hold(old id, {})`, a reliable answer still named that keeper.

## Cause

`hold` did nothing for a bygone id, while answers passed on whatever had its incarnations.

## Fix

An answer has nothing of a bygone subject, and `hold` clears a hold that is that id's. [The rule](../../rules/tables-name-their-owner.md) has the rest.
