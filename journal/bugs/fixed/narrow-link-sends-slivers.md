# A narrow link spends much of itself on the headers of tiny frames

- Rank: 3
- State: fixed
- Found by: the model that fixed [detour-lists-workers](detour-lists-workers.md)
- Promises: O7
- Test: `SlowLink.OneThatNarrowsSuddenlyFailsNothing` in tests/sim/slow_links_test.cpp
- Cost: a segment on a full narrow link waits until 512 bytes of its window are free

## How it showed

That test ended after 86 to 93 s, by chance, and allows 90. Changes that had nothing to do with links made it fail.

## Cause

Each answer freed a little of the window, and that much was sent at once. Frames split and never joined again, until the two ends sent 110 a second over 16 KB a second.

We first blamed an extra byte in each bulletin. Taking it out did not help.

## Fix

Room below a quarter of the least window counts as none. The same run now ends within 75 s, with half as many frames.
