# A reliable `freshest_exact` lacks a holder that has just started, and calls it `lost_reader`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: A8, A10
- Test: `Recalling.AnExactAnswerIsNotReliableWithoutAHolderWhoseStartIsUntold`
- Cost: Such an answer is not reliable until the roll comes

## How it showed

A reliable exact answer lacked a running holder, and gave it as `lost_reader`.

## Cause

Its claim overtook the roll with its start. Only the very next incarnation counted as unannounced, and any other as gone.

## Fix

A canvass that finds a holder whose start is untold raises its floors to it, so no answer is proven without it. For a second after its event, any later incarnation also counts as unannounced. Without that limit, a holder whose machine died before its roll would leave a doubt for good.
