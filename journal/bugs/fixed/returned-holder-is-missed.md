# A reliable answer lacks a holder that has just come back from silence

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K2
- Test: `Canvassing.NoReliableAnswerLacksAHolderThatIsBackFromSilence`
- Cost: none

## How it showed

The best of 23 holders stalled for four seconds. For up to 175 ms after `presence` showed it alive again, reliable answers named a lesser one. In the random run that found this, `feed_age` was 0.2 s, and the missing holder had known its stamp for 26 s.

## Cause

A holder that is away loses its place without raising the floors, so the last canvass still counts as proof when it returns.

## Fix

Voiding every canvass when any worker returns would let one that keeps stalling spoil all answers. So each proof has a second floor, for holders that are away, which counts only after a return.

That first took 32 bytes for each generation in the view, and two fleets at the least bounds of 0.2 no longer started. The floors of a canvass under way were there too, though no client reads them. They are now on the heap for as long as it lasts, and the view has 16 bytes less for each id than before.

On real agents, with holders and machines that stalled and returned, an independent tester (a model) then found none wrong of 1.6 million reliable answers, against 2,640 of 243,000 before. The share that was reliable fell from 99.9% to 96.9%.

A subscriber may also drop a holder as away that its clerk still lists. After a return it now asks for the whole standings in place of a renewal.

At first the holders of long lost machines raised it too, and `MostLost` had 97.5% of its answers usable. A cover that lacks the machine already says as much, so they no longer do. The returns in that test were false: a booted machine's first roll was seen to date its new workers 1.4 to 2.6 s back, so they counted as silent for 10 to 80 ms. That is not traced.
