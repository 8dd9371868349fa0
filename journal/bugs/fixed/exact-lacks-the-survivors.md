# `freshest_exact` names no holder just after the best were lost

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `Canvassing.AnExactAnswerHasTheSurvivorsOfHoldersThatAreLostMeanwhile`
- Cost: none

A canvass asks only for what beats the holders on record. Those fell silent while it waited for their machines, and the survivors were below the bar. The answer said `awaited`. An exact canvass that some living machine did not answer is now made once more, among those that did.
