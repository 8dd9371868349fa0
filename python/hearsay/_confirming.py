"""Who has which message, so that each is confirmed once, and only when it has been handled.

The native worker always confirms single messages. The three modes are built on that, and these
are the parts that they share.

A signal handler can raise, or another thread run, after any call. But neither happens between
statements that call nothing, nor as one Python function returns to another.
"""

from __future__ import annotations

import weakref
from abc import ABC, abstractmethod
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from types import FrameType

from . import _native
from ._flow import block_being_entered, has_yielded
from ._handlers import Handler, is_running
from ._native import Message
from ._places import Place
from ._values import MessageId

# Each receive looks for handlers that have ended. With more at work than this, only some do.
HANDLERS_PER_RECEIVE = 64


@dataclass(slots=True)
class Run:
    """Consecutive messages of one channel."""

    incarnation: int
    first: int
    last: int


@dataclass(slots=True, eq=False)
class Hand:
    """What one handler has received and not yet confirmed."""

    place: Place | None  # Of its last receive. None once it has ended.
    has_returned: bool = False
    messages: list[Message] = field(default_factory=list)  # The native receive adds to it.
    runs: dict[int, deque[Run]] = field(default_factory=dict)  # For `MANUAL`, by sender.
    awaits_check: bool = False  # Another has begun a drain while these messages were in it.
    runs_place: Place | None = None  # Of the last receive that added to those.

    def is_empty(self) -> bool:
        return not (self.messages or self.runs)

    def filled_at(self) -> Place | None:
        """Later receives got nothing, and may well have raised."""
        return self.place if self.messages else self.runs_place


class Individual:
    """`Confirm.INDIVIDUAL`, where it does not matter who has a message."""

    _nowhere = Place(None)
    _confirmed = 0

    def locate(self, frame: FrameType | None) -> Place:
        """The place of a call from that frame."""
        return self._nowhere

    def enter(self, frame: FrameType | None) -> None:
        """That frame may be entering the worker's `with` block. To leave it ends the worker."""

    def come_back(self, worker: object, place: Place) -> list[Message] | None:
        """A handler asks for a message. Returns the list for the native call to add it to."""
        return None

    def hand(self, place: Place) -> list[Message] | None:
        """The same list, for a later attempt that says nothing of earlier messages."""
        return None

    def idle(self, worker: object, place: Place) -> None:
        """The attempt got no message."""

    def confirm(self, worker: object, frame: FrameType | None, id: MessageId) -> None:
        _native.confirm(worker, *id)
        self._confirmed += 1

    def begin_drain(self, frame: FrameType | None) -> None:
        """That frame calls `stop_receiving`."""

    def finish(self, worker: object, place: Place) -> None:
        """A handler closes the worker."""

    def awaits_others(self, worker: object, *closers: Handler) -> bool:
        """Whether another handler may still be at work, and may yet confirm its message."""
        return _native.stats(worker).received > self._confirmed

    def let_go_of_ended(self) -> None:
        """Keeps no frame of a handler that has ended, since its variables may hold the worker."""


class Tracking(Individual, ABC):
    """Has a hand for each handler, but only while there may be something in it."""

    def __init__(self) -> None:
        self._hands: dict[Handler, Hand] = {}
        self._ended: list[Hand] = []
        self._last: Place | None = None
        self._receives = 0
        self._entry: tuple[FrameType, int] | None = None

    def enter(self, frame: FrameType | None) -> None:
        if frame is not None and (offset := block_being_entered(frame)) is not None:
            self._entry = frame, offset

    def locate(self, frame: FrameType | None) -> Place:
        last = self._last
        if last is not None and frame is not None and last.frame is frame:
            if frame.f_lasti == last.offsets[0] and not last.escapes:
                return last
        place = Place(frame)
        place.entry = self._entry
        # The loops that the handler is in go on telling the same two.
        hand = self._hands.get(place.handler)
        if hand is not None and hand.place is not None and not hand.place.escapes:
            place.escapes, place.stands = hand.place.escapes, hand.place.stands
        return place

    def come_back(self, worker: object, place: Place) -> list[Message]:
        hand = self._hands.get(place.handler)
        if (
            hand is None
            or hand.place is not place
            or hand.awaits_check
            or (place.task and place.has_caught_a_cancel())
        ):
            if hand is not None and self._is_interrupted(hand, place):
                return hand.messages  # They share the fate of the interrupted message.
            hand = self._take_up(place)
        self._last = place
        if place.stands:
            place.stands.clear()
        if place.task is not None:
            place.count_cancels()
        self._put_down(worker, hand)
        if (others := len(self._hands) - 1) > 0 or self._ended:
            self._receives += 1
            if self._receives * HANDLERS_PER_RECEIVE >= others:
                self._receives = 0
                self._sweep(worker, place.handler)
        self._hands[place.handler] = hand  # A signal handler's receive may have removed it.
        return hand.messages

    def hand(self, place: Place) -> list[Message]:
        return self._hands.setdefault(place.handler, Hand(place)).messages

    def idle(self, worker: object, place: Place) -> None:
        self._drop_if_empty(place.handler)
        self._sweep(worker, place.handler)

    def awaits_others(self, worker: object, *closers: Handler) -> bool:
        self._sweep(worker, *closers)
        hands = list(self._hands.items())
        return any(other not in closers and not hand.is_empty() for other, hand in hands)

    def let_go_of_ended(self, *running: Handler) -> None:
        for handler in list(self._hands):
            if handler not in running and not is_running(handler):
                # Neither of these shows what became of the message that it gave away.
                has_handed_on = isinstance(handler, weakref.ref) or (
                    isinstance(handler, FrameType) and has_yielded(handler)
                )
                self._end(handler, may_have_returned=not has_handed_on)

    def _is_interrupted(self, hand: Hand, place: Place) -> bool:
        return (
            hand.place is not None and not hand.is_empty() and hand.place.is_interrupted_by(place)
        )

    def _take_up(self, place: Place) -> Hand:
        """The handler's hand, or a new one if it is no longer at the work that filled that."""
        hand = self._hands.get(place.handler)
        if hand is not None and (before := hand.filled_at()) and self._is_given_up(before, place):
            self._end(place.handler, may_have_returned=False)
        hand = self._hands.setdefault(place.handler, Hand(place))
        self._set_aside(hand)
        hand.place = place
        return hand

    def _set_aside(self, hand: Hand) -> None:
        """Its place is about to change."""

    def _is_given_up(self, before: Place, now: Place) -> bool:
        return before.is_given_up_at(now)

    def _has_returned(self, place: Place) -> bool:
        return place.has_returned(with_no_exception=True)

    def _near(self, frame: FrameType | None) -> Place:
        """Like `locate`, where the instruction does not matter."""
        last = self._last
        return last if last is not None and last.frame is frame is not None else Place(frame)

    def _drop_if_empty(self, handler: Handler) -> None:
        self._last = None
        if (hand := self._hands.get(handler)) is not None and hand.is_empty():
            self._hands.pop(handler, None)

    def _end(self, handler: Handler, may_have_returned: bool) -> None:
        hand = self._hands.pop(handler, None)
        self._last = None
        if hand is not None and not hand.is_empty() and (place := hand.filled_at()):
            hand.has_returned = may_have_returned and self._has_returned(place)
            hand.place = hand.runs_place = None
            self._keep_ended(hand)

    def _keep_ended(self, hand: Hand) -> None:
        self._ended.append(hand)

    def _forget(self, ended: Hand) -> None:
        with suppress(ValueError):  # Another thread was first.
            self._ended.remove(ended)

    def _sweep(self, worker: object, *running: Handler) -> None:
        self.let_go_of_ended(*running)

    @abstractmethod
    def _put_down(self, worker: object, hand: Hand) -> None:
        """Its handler has come back for more."""
