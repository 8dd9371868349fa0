# `unheard_for` can be 0.1 s too long after a reply that came too late for its request

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: how exact a presence is
- Test: `Grounds.SoIsAReplyThatExpiresOnItsWay`
- Cost: up to 1 KB in an agent for each of its workers whose messages are given up

## How it showed

Seed 530 fails as `stale freshest`: an age of 1.390 s, where 1.296 was true. It errs on the safe side, but by more than the manual allows.

## Cause

A reply that expires is settled at once, even on its way, since nobody wants its fate. Its channel then rests, and the status that says that it was accepted finds no binding. Only a debt of a row kept the departure of a given-up message, and a reply owes none.

## Fix

`Testimony` keeps the departures of the last 32 given-up messages, of any track, and any status, tally or answer that names one dates the hearing. With that alone changed in its trace, seed 530 passes.

We first dated such a reply's event by its send, once a holder claimed it. That was a wrong guess, and the patch is deleted: a question can teach the event earlier, and a reply need carry no new event.
