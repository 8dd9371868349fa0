"""Who has word of which failure, so that only that handler's living on can erase it.

The native worker keeps the word under the name that it was taken by, until a later call has the
same name. So a name is used again only where that call shows the word to have been acted on.
"""

from __future__ import annotations

import itertools
from dataclasses import dataclass
from types import FrameType

from . import _native
from ._handlers import Handler, is_running
from ._places import Place
from ._values import Outcome

_names = itertools.count(1)


@dataclass(slots=True)
class Reader:
    name: int
    place: Place  # Where it was last told something.
    calls_owed: int = 0  # Of `outcomes`, before it has answered for all that it was told.


class Readers:
    def __init__(self) -> None:
        self._readers: dict[Handler, Reader] = {}
        self._sweep_at = 0
        self.is_closing = False
        self._last_words: dict[str, Place] = {}  # Where failures, or their loss, were told since.

    def outcomes(self, worker: object, frame: FrameType | None) -> list[Outcome]:
        place = Place(frame)
        reader, is_kept = self._take_out(place)
        # Nothing is called from here on, so no signal handler can raise with the ranges taken.
        found, has_failure = _native.outcomes[worker, reader.name]
        reader.calls_owed = 1 if has_failure or reader.calls_owed > 1 else 0
        if is_kept and reader.calls_owed:
            self._readers[place.handler] = reader
        if has_failure and self.is_closing:
            self._last_words["failures"] = place
        return found

    def outcomes_lost(self, worker: object, frame: FrameType | None) -> bool:
        place = Place(frame)
        reader, is_kept = self._take_out(place)
        if is_lost := _native.outcomes_lost(worker, reader.name):
            reader.calls_owed = 2
        if is_kept and reader.calls_owed:
            self._readers[place.handler] = reader
        if is_lost and self.is_closing:
            self._last_words.setdefault("loss", place)
        return is_lost

    def has_last_words(self) -> bool:
        return bool(self._last_words)

    def has_left_last_words(self, worker: object, frame: FrameType, is_dropped: bool) -> bool:
        """Whether anything that was read after closing may not have been acted on, as seen from
        that frame. Unless the worker is dropped, another handler may yet act on what it has."""
        now = Place(frame)
        for place in list(self._last_words.values()):
            if is_dropped or place.handler is now.handler or not is_running(place.handler):
                place.is_last_word = True
                place.end_at_owner(worker)
                if not place.is_finished_at(now):
                    return True
        return False

    def name_of_closer(self, place: Place | None) -> int:
        """For a `close` from there, or for one that answers for nothing. It spends the name."""
        reader = None if place is None else self._readers.pop(place.handler, None)
        if place is not None and reader is not None and reader.place.is_finished_at(place):
            return reader.name
        return next(_names)

    def abandon(self) -> None:
        self.is_closing = True
        self._readers.clear()
        self._last_words.clear()

    def let_go_of_ended(self) -> None:
        for handler in list(self._readers):
            if not is_running(handler):
                self._readers.pop(handler, None)
        self._sweep_at = 2 * len(self._readers)

    def _take_out(self, place: Place) -> tuple[Reader, bool]:
        """The caller's record, and whether to put it back. If the call fails, its name is spent."""
        reader = self._readers.get(place.handler)
        if reader is not None and reader.place.is_interrupted_by(place):
            return Reader(next(_names), place), False
        self._readers.pop(place.handler, None)
        if len(self._readers) > self._sweep_at:
            self.let_go_of_ended()
        if reader is None or not reader.place.goes_on_at(place):
            reader = Reader(next(_names), place)
        reader.place = place
        return reader, True
