# Go's `Status` does not say what holds up saved state

- Rank: 3
- State: fixed
- Found by: a fixer (a model), while comparing every field of every answer
- Promises: none
- Test: `TestEveryFieldOfEveryAnswer`
- Cost: none

## How it showed

C and Python have `state_obstacle` and `state_awaited`, and Go had neither.

## Cause

No test compared the languages.

## Fix

Go has both. Each binding now converts the same canned answers, and must come to the same text.
