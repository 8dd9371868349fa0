"""`Confirm.MANUAL`."""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from types import FrameType

from . import _native
from ._confirming import Hand, Run, Tracking
from ._errors import InvalidArgument
from ._places import Place
from ._values import MessageId


class Manual(Tracking):
    """`confirm` covers the channel's earlier messages, except those that another handler has."""

    def __init__(self) -> None:
        super().__init__()
        self._lock = threading.RLock()
        self._newest: dict[int, MessageId] = {}  # Of those in runs so far, by sender.
        # A bit for each message that was all that a handler had when it raised, in words of 1,024.
        self._failed: dict[tuple[int, int, int], int] = {}

    def confirm(self, worker: object, frame: FrameType | None, id: MessageId) -> None:
        id, place = MessageId(*id), self._near(frame)
        own = self._hands.get(place.handler)
        if own and (before := own.filled_at()) and before is not place:
            if before.is_given_up_at(place):
                self._end(place.handler, may_have_returned=False)
        self.let_go_of_ended(place.handler)
        with self._lock:
            hands = [*self._hands.values(), *self._ended]
            for hand in hands:
                self._put_down(worker, hand)
            newest = self._newest.get(id.sender)
            if newest is None or id.receiver != newest.receiver or id > newest or id.number <= 0:
                return _native.confirm(worker, *id)  # It says what is wrong.
            word, bit = _bit_of(id)
            if self._failed.get(word, 0) & bit:
                self._failed[word] ^= bit
                _native.confirm(worker, *id)
                if not self._failed[word]:
                    del self._failed[word]
            own = self._hands.get(place.handler)
            covered = [one for one in hands if one is own or one.has_returned or _holds(one, id)]
            self._confirm_through(worker, covered, id)
        self._drop_if_empty(place.handler)

    def _set_aside(self, hand: Hand) -> None:
        self._put_down(None, hand)

    def _keep_ended(self, hand: Hand) -> None:
        with self._lock:
            is_single = len(hand.messages) == 1 and not hand.runs
            word, bit = _bit_of(hand.messages[0].id) if is_single else (None, 0)
            self._put_down(None, hand)
            if word is not None and not hand.has_returned:
                self._failed[word] = self._failed.get(word, 0) | bit
            else:
                super()._keep_ended(hand)

    def _has_returned(self, place: Place) -> bool:
        """A batch often ends with a TimedOut that is caught."""
        return place.has_returned(with_no_exception=False)

    def _confirm_through(self, worker: object, hands: list[Hand], id: MessageId) -> None:
        """Each message just once, since the native worker may only be counting them."""
        number = 0
        for hand in hands:
            for incarnation, number in _take_through(hand, id):
                _native.confirm(worker, id.sender, id.receiver, incarnation, number)
            if hand.place is None and hand.is_empty():
                self._forget(hand)
        if number == 0:  # No message has this number, but a closed worker must still say so.
            with suppress(InvalidArgument):
                _native.confirm(worker, id.sender, id.receiver, id.incarnation, 0)

    def _put_down(self, worker: object, hand: Hand) -> None:
        """Keeps only the ids. If this is interrupted, the next call goes on from there."""
        with self._lock:
            while hand.messages:
                hand.runs_place = hand.place
                sender, _, incarnation, number = id = hand.messages[0].id
                self._newest[sender] = max(id, self._newest.get(sender, id))
                runs = hand.runs.setdefault(sender, deque())
                if runs and runs[-1].incarnation == incarnation and number <= runs[-1].last + 1:
                    runs[-1].last = number
                else:
                    runs.append(Run(incarnation, number, number))
                del hand.messages[:1]


def _bit_of(id: MessageId) -> tuple[tuple[int, int, int], int]:
    return (id.sender, id.incarnation, id.number // 1024), 1 << id.number % 1024


def _holds(hand: Hand, id: MessageId) -> bool:
    for run in hand.runs.get(id.sender, ()):
        if (run.incarnation, run.last) >= id[2:]:
            return (run.incarnation, run.first) <= id[2:]
    return False


def _take_through(hand: Hand, id: MessageId) -> Iterator[tuple[int, int]]:
    """Takes the channel's messages up to `id` out of the hand, each just as it is given."""
    runs = hand.runs.get(id.sender)
    while runs and ((run := runs[0]).incarnation, run.first) <= id[2:]:
        run.first += 1
        if run.first > run.last:
            del runs[0]
        yield run.incarnation, run.first - 1
    if not runs:
        hand.runs.pop(id.sender, None)
