# Both sides of a cut are `reliable` once enough new machines join the lesser side

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none
- Cost: none

## How it shows

The lesser side has most of the witnesses, so machines can join it. It then counts them, while the other side still counts the fleet as it was. 3cb2bf44 does the same. No fix has been tried.
