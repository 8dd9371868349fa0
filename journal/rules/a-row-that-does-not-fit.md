# A row that does not fit is not malformed input

Another machine's fleet file may have more worker ids than this one has room for. Such a row used to fail its record, which closed the link or
reset the session, again and again. A route kept coming back, so no timeout ran.

- The causes are removed where they can be. The most columns follow the bounds of the file in force. The view and the mailboxes are allocated
  for up to 256 more ids, as far as the bounds have room. `fleet check --after` refuses ids that the old file's bounds cannot hold.
- Otherwise the machine is **outgrown**. It reads every row, relays and shows life as usual, and leaves out the reports that do not fit.
- It drops a run whose knowledge does not fit, since queueing it would break promise 2. Its statuses say that it is outgrown, and senders then
  time out what is in flight, unless something is accepted. [Their questions](the-question-repairs-a-drop.md) send it again once a second.

A clock that counts resets of a session was considered instead. It would guess: a slow link whose session is reset now and then looks the same.
