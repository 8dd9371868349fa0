# A link that a machine made as a listener outlasts its boot, and carries nothing

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `FormerListener.ClosesALinkThatHadARivalWhenTheEraCame`
- Cost: none

## How it showed

Long after a heal, one machine had a stale view of another and called it slow. That one dialled it several times a second, and was always refused.

## Cause

On getting its era, a listener closed only its latest dial to each machine. Where that was the rival of a link that was down, the link stayed, and came back. Its host still took it for a listener's, and ignored what came on it.

## Fix

It closes both.
