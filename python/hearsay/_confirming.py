"""Who has which message, so that each is confirmed once, and only when it has been handled.

The native worker always confirms single messages. These classes build the three modes on that.

A signal handler can raise, or another thread run, after any call. But neither happens between
statements that call nothing, nor as one Python function returns to another.
"""

from __future__ import annotations

import asyncio
import threading
import weakref
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from types import FrameType

from . import _native
from ._errors import InvalidArgument
from ._flow import block_being_entered, has_yielded
from ._handlers import Handler, arguments_of, is_running
from ._native import Message
from ._places import Place
from ._steps import has_only_callbacks
from ._values import Confirm, MessageId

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
        if hand is None or hand.place is not place or (place.task and place.has_caught_a_cancel()):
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


class Automatic(Tracking):
    """A message is confirmed when its handler comes back for another, or has returned."""

    def hand(self, place: Place) -> list[Message]:
        """A receive that runs as a task may give its message to another than its caller."""
        task = asyncio.current_task()
        if task not in (None, place.handler) and not isinstance(place.handler, FrameType):
            is_callback = isinstance(place.handler, asyncio.AbstractEventLoop)
            if is_callback or not is_running(place.handler) or has_only_callbacks(task):
                return self._hands.setdefault(weakref.ref(task), Hand(self._nowhere)).messages
        return super().hand(place)

    def _take_up(self, place: Place) -> Hand:
        """A callback that was given such a task has that one's message."""
        hand = super()._take_up(place)
        if isinstance(place.handler, asyncio.AbstractEventLoop) and place.frames:
            for task in filter(asyncio.isfuture, arguments_of(place.frames[-1]) or ()):
                given = self._hands.pop(weakref.ref(task), None)
                if given is not None and not self._nowhere.is_cut_short_at(place):
                    hand.messages += given.messages
        return hand

    def confirm(self, worker: object, frame: FrameType | None, id: MessageId) -> None:
        for hand in [*self._hands.values(), *self._ended]:
            for message in list(hand.messages):
                if message.id == id:
                    with suppress(ValueError):
                        hand.messages.remove(message)
        _native.confirm(worker, *id)
        self._drop_if_empty(self._near(frame).handler)

    def begin_drain(self, frame: FrameType | None) -> None:
        """A drain is what follows a Ctrl-C that was caught, of which its receives see nothing."""
        now = Place(frame)
        hand = self._hands.get(now.handler)
        if hand and hand.messages and (before := hand.place) is not None:
            if not before.is_interrupted_by(now) and before.may_be_cut_short_at(now):
                self._end(now.handler, may_have_returned=False)

    def finish(self, worker: object, place: Place) -> None:
        hand = self._hands.get(place.handler)
        if hand and hand.messages and hand.place is not None and hand.place.is_finished_at(place):
            self._put_down(worker, hand)

    def _is_given_up(self, before: Place, now: Place) -> bool:
        return (
            before.has_caught_a_cancel()
            or before.is_cut_short_at(now)
            or before.is_given_up_at(now)
        )

    def _sweep(self, worker: object, *running: Handler) -> None:
        self.let_go_of_ended(*running)
        for hand in list(self._ended):
            if hand.has_returned:
                self._put_down(worker, hand)
            self._forget(hand)

    def _put_down(self, worker: object, hand: Hand) -> None:
        _native.confirm_all(worker, hand.messages)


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


def confirming(mode: Confirm) -> Individual:
    modes = {Confirm.AUTOMATIC: Automatic, Confirm.MANUAL: Manual, Confirm.INDIVIDUAL: Individual}
    return modes[Confirm(mode)]()
