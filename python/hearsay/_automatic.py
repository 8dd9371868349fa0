"""`Confirm.AUTOMATIC`."""

from __future__ import annotations

import asyncio
import weakref
from contextlib import suppress
from types import FrameType

from . import _native
from ._confirming import Hand, Tracking
from ._handlers import Handler, arguments_of, is_running
from ._native import Message
from ._places import Place
from ._steps import has_only_callbacks
from ._values import MessageId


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
        if (hand := self._hands.get(place.handler)) is not None and hand.awaits_check:
            self._check_for_drain(hand, place)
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
        """A drain is what follows a Ctrl-C that was caught, of which its receives see nothing. So
        each message in hand is checked once: the caller's now, and another's at its next receive.
        """
        now = Place(frame)
        for handler, hand in list(self._hands.items()):
            if handler is now.handler and not self._is_interrupted(hand, now):
                self._check_for_drain(hand, now)
            elif hand.messages:
                hand.awaits_check = True

    def _check_for_drain(self, hand: Hand, now: Place) -> None:
        hand.awaits_check = False
        if hand.messages and hand.place is not None and hand.place.may_be_cut_short_at(now):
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
