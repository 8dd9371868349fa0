"""Tasks or greenlets that wait for one thing stand in a line, and only the first looks for it."""

from __future__ import annotations

import asyncio
import importlib
import math
from collections import OrderedDict
from collections.abc import Hashable, Iterable
from typing import Self


class Lines(dict[Hashable, "OrderedDict[Ticket, None]"]):
    """By what is waited for. None is empty."""


class Ticket:
    """One call's place at the end of these lines, until it leaves them."""

    def __init__(self, lines: Lines, keys: Iterable[Hashable]) -> None:
        self._lines = lines
        self._keys = set(keys)
        self._moved_up: asyncio.Future[None] | None = None
        for key in self._keys:
            lines.setdefault(key, OrderedDict())[self] = None

    def is_first(self, key: Hashable) -> bool:
        return next(iter(self._lines[key])) is self

    def leads_any(self) -> bool:
        return any(map(self.is_first, self._keys))

    async def moves_up(self, timeout: float) -> None:
        """Returns when it has become the first of a line, or after `timeout`."""
        loop = asyncio.get_running_loop()
        self._moved_up = loop.create_future()
        timer = None if timeout == math.inf else loop.call_later(timeout, self.wake)
        try:
            await self._moved_up
        finally:
            if timer is not None:
                timer.cancel()

    def keep_only(self, keys: Iterable[Hashable]) -> None:
        for key in self._keys.difference(keys):
            was_first, line = self.is_first(key), self._lines[key]
            self._keys.remove(key)
            del line[self]
            if not line:
                del self._lines[key]
            elif was_first:
                next(iter(line)).wake()

    def wake(self) -> None:
        if self._moved_up is not None and not self._moved_up.done():
            self._moved_up.set_result(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.keep_only(())


class GreenTicket(Ticket):
    """For a greenlet, in one line."""

    def __init__(self, lines: Lines, keys: Iterable[Hashable]) -> None:
        self._leads = importlib.import_module("gevent.event").Event()
        super().__init__(lines, keys)

    def await_lead(self, timeout: float) -> None:
        if not self.leads_any():
            self._leads.wait(None if timeout == math.inf else max(timeout, 0))

    def wake(self) -> None:
        self._leads.set()
