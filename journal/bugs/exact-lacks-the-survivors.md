# Just after a loss, `freshest_exact` lacks holders on machines that answered

- Rank: 2
- State: open
- Found by: an independent tester (a model), knowledge
- Promises: that of `freshest_exact` in observer.hpp
- Test: tests/bugs/exact-lacks-the-survivors.sh, expected to fail
- Cost: none

## How it showed

The agents of three machines of seven were killed, and those had the best holders. An exact question at once named no holder and listed those three as unanswered, though a holder ran on the asker's own machine. The doubt was `awaited`. Two seconds later the answer was right.

One random run also had a reliable exact answer lack a keeper on a machine that answered, 2.5 s after a cut had healed. That was not staged.

## Cause

By reading: a canvass asks only for claims above its bars, which come from holders that still look alive. If those fall silent while it waits, nobody asks for the rest. Keepers are not canvassed at all.

The simulator checks only those exact answers that are reliable and have no unanswered machine.
