# Replies that nobody waits for keep out large replies to others

- Rank: 3
- State: open
- Found by: an independent tester (a model), messages
- Promises: none by its letter, since promise 6 lets stuck channels keep out the largest messages
- Test: tests/bugs/unwanted-replies-hold-room.sh, expected to fail
- Cost: none

## How it showed

Two askers stopped calling the library while replies of 64 KiB were owed to them. Seconds after their deadlines, their server still could not send such a reply to a third. Replies of 30,000 bytes passed, also with six such askers.

## Cause

A request expires at its deadline, but its reply never does. So it keeps its room in the small send buffer of the reply track.
