"""One call of `send_to_all`, which may take several attempts."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING

from . import _native
from ._errors import Closed, Error, NoRoom, TimedOut, from_code
from ._values import MessageId
from ._waiting import ROOM_SLICE, Deadline, expiry_in, room_wait

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

    from ._base_worker import BaseWorker

NO_ROOM = "the channel has used its share of the send buffer"
NO_ROOM_IN_TIME = "the channel had no room in time"


class Fanout:
    def __init__(
        self,
        peers: Iterable[int],
        payload: ReadableBuffer,
        timeout: float | None,
        expires: float | None,
        tag: int,
        urgent: bool,
    ) -> None:
        self.peers = list(peers)
        self.deadline = Deadline(timeout)
        self._payload = payload
        self._timeout = timeout
        self._expiry = expiry_in(expires)
        self._how = tag, urgent
        self._found: dict[int, MessageId | Error] = {}
        self._left = list(range(len(self.peers)))  # The indices of the peers without room so far.

    @property
    def results(self) -> list[MessageId | Error]:
        return [self._found[index] for index in range(len(self.peers))]

    def waiting(self) -> list[int]:
        return [self.peers[index] for index in self._left]

    def next_wait(self, longest: float = ROOM_SLICE) -> float:
        return self.deadline.slice(longest)

    def attempt(
        self, worker: BaseWorker, wait: float, has_turn: Callable[[int], bool] = lambda peer: True
    ) -> bool:
        """Returns whether the results are final. A peer whose turn has not come has no room."""
        found = self._found
        if not self._left:
            return True
        if worker._live is None and found:  # Those that were sent must still be told of.
            found.update((index, Closed("it has been closed")) for index in self._left)
            return True
        due = [index for index in self._left if has_turn(self.peers[index])]
        peers = [self.peers[index] for index in due]
        wait = room_wait(self._timeout, wait)
        ids, why = _native.send_to_all(
            worker._live, peers, self._payload, wait, self._expiry, *self._how
        )
        for index, id in zip(due, ids):
            found[index] = from_code(id, why) if isinstance(id, str) else id
            why = "" if isinstance(id, str) else why
        found.update((index, NoRoom(NO_ROOM)) for index in self._left if index not in found)
        self._left = [index for index in self._left if isinstance(found[index], (NoRoom, TimedOut))]
        if self._left and self.deadline.left() > 0:
            return False
        if self._left:
            _native.count_refusals(worker._handle, len(self._left))
        if self._timeout != 0:
            found.update((index, TimedOut(NO_ROOM_IN_TIME)) for index in self._left)
        return True
