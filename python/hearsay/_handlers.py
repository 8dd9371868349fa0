"""Who has which message, so that no thread or task confirms one that another is still handling.

The native worker always confirms single messages. These classes build the three modes on that.
"""

from __future__ import annotations

import asyncio
import signal
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, TypeAlias

from . import _native
from ._native import Message
from ._values import Confirm, MessageId

# A thread, a greenlet or an asyncio task.
Handler: TypeAlias = Any

# While messages keep coming, the handlers that have ended are looked for only this often.
RECEIVES_PER_SWEEP = 64

_watched: weakref.WeakSet[threading.Thread] = weakref.WeakSet()
_failed: weakref.WeakSet[Handler] = weakref.WeakSet()


def _watch(thread: Any) -> None:
    """A thread catches what its target raises, and keeps no record of it.

    So a greenlet that runs one ends well too. This goes in front of the thread's own call of
    `threading.excepthook`, since the program may replace that hook at any time.
    """
    _watched.add(thread)
    report = getattr(thread, "_invoke_excepthook", None)  # gevent's stand-ins catch nothing.

    def note(ended: threading.Thread) -> None:
        _failed.add(current_thread())
        report(ended)  # type: ignore[misc]

    thread._invoke_excepthook = note


def current_thread() -> Handler:
    if (thread := threading.current_thread()) not in _watched:
        _watch(thread)
    if (gevent := sys.modules.get("gevent")) is not None:
        if isinstance(greenlet := gevent.getcurrent(), gevent.Greenlet):
            return greenlet
    return thread


def current_task() -> Handler:
    try:
        return asyncio.current_task() or current_thread()
    except RuntimeError:  # No loop is running.
        return current_thread()


def _is_thread(handler: Handler) -> bool:
    """gevent replaces `threading.Thread`, and the main thread is of the old class."""
    return hasattr(handler, "is_alive")


def is_running(handler: Handler) -> bool:
    if _is_thread(handler):
        return bool(handler.is_alive())
    return not (handler.done() if isinstance(handler, asyncio.Task) else handler.ready())


def has_returned(handler: Handler) -> bool:
    """Whether it has ended, and not by an exception or by being cancelled."""
    if is_running(handler) or handler in _failed:
        return False
    if _is_thread(handler):
        return True
    if isinstance(handler, asyncio.Task):
        # Only a task that raised keeps a stack. Asking for the exception would keep it unlogged.
        return not handler.cancelled() and not handler.get_stack(limit=1)
    return bool(handler.successful()) and not isinstance(handler.value, BaseException)


def _in_signal_handler() -> bool:
    handlers = map(signal.getsignal, signal.valid_signals())
    codes = {getattr(getattr(one, "func", one), "__code__", None) for one in handlers}
    frame = sys._getframe().f_back
    while frame is not None and frame.f_code not in codes:
        frame = frame.f_back
    return frame is not None


# The messages that a handler's next receive confirms, or None if it confirms none. The native
# module fills and empties it, since a Python call for each message would halve the rate.
Hand: TypeAlias = list[Message] | None


class Individual:
    """`Confirm.INDIVIDUAL`, where it does not matter who has a message."""

    follows_messages = False  # Whether `received` must be called.

    def __init__(self) -> None:
        # Not a method, so that it can be a lookup that runs no Python code.
        self.hand: Callable[[Handler], Hand] = {}.get

    def received(self, worker: object, handler: Handler, message: Message) -> None:
        """The handler got this message."""

    def idle(self, worker: object) -> None:
        """A handler got none."""

    def confirm(self, worker: object, handler: Handler, id: MessageId) -> None:
        _native.confirm(worker, *id)

    def closing(self, worker: object, handler: Handler) -> bool:
        """Whether another handler is still at work, and may yet confirm its message."""
        return any(other is not handler and is_running(other) for other in self._handlers())

    def _handlers(self) -> Iterable[Handler]:
        return ()


class _Hands(dict[Handler, list[Message]]):
    def __init__(self, owner: Individual) -> None:
        self._owner = owner

    def __missing__(self, handler: Handler) -> list[Message]:
        hand = self[handler] = []
        self._owner.follows_messages = len(self) > 1
        return hand


class Automatic(Individual):
    """A message is confirmed when its handler comes back for another, or has returned."""

    def __init__(self) -> None:
        self._hands = _Hands(self)
        self.hand = self._hands.__getitem__
        self._receives = 0

    def received(self, worker: object, handler: Handler, message: Message) -> None:
        self._receives += 1
        if self._receives % RECEIVES_PER_SWEEP == 0:
            self.idle(worker)

    def idle(self, worker: object) -> None:
        for handler in list(self._hands) if self.follows_messages else ():
            self._sweep(worker, handler)

    def closing(self, worker: object, handler: Handler) -> bool:
        # A signal may have come in the middle of the handling.
        if self._hands.get(handler) and not _in_signal_handler():
            _native.confirm_all(worker, self._hands[handler])
        for other in list(self._hands):
            self._sweep(worker, other)
        return super().closing(worker, handler)

    def _sweep(self, worker: object, handler: Handler) -> None:
        if not is_running(handler):
            hand = self._hands.pop(handler, None)
            if has_returned(handler):
                _native.confirm_all(worker, hand)

    def _handlers(self) -> Iterable[Handler]:
        return [handler for handler, hand in list(self._hands.items()) if hand]


@dataclass(slots=True)
class Run:
    """Consecutive messages of one channel."""

    incarnation: int
    first: int
    last: int


class Manual(Individual):
    """`confirm` covers the channel's earlier messages, except those that another handler has."""

    follows_messages = True

    def __init__(self) -> None:
        super().__init__()
        self._lock = threading.RLock()
        self._runs: dict[int, dict[Handler, deque[Run]]] = {}  # By sender.

    def received(self, worker: object, handler: Handler, message: Message) -> None:
        sender, _, incarnation, number = message.id
        with self._lock:
            runs = self._runs.setdefault(sender, {}).setdefault(handler, deque())
            if runs and (runs[-1].incarnation, runs[-1].last + 1) == (incarnation, number):
                runs[-1].last = number
            else:
                runs.append(Run(incarnation, number, number))

    def confirm(self, worker: object, handler: Handler, id: MessageId) -> None:
        _native.confirm(worker, *id)
        sender, receiver, incarnation, number = id
        with self._lock:
            channel = self._runs.get(sender, {})
            for holder, runs in list(channel.items()):
                if holder is handler or _holds(runs, incarnation, number) or has_returned(holder):
                    while runs and ((run := runs[0]).incarnation, run.first) <= id[2:]:
                        _native.confirm(worker, sender, receiver, run.incarnation, run.first)
                        run.first += 1
                        if run.first > run.last:
                            runs.popleft()
                    if not runs:
                        del channel[holder]

    def _handlers(self) -> Iterable[Handler]:
        with self._lock:
            return {handler for channel in self._runs.values() for handler in channel}


def _holds(runs: Iterable[Run], incarnation: int, number: int) -> bool:
    for run in runs:
        if (run.incarnation, run.last) >= (incarnation, number):
            return (run.incarnation, run.first) <= (incarnation, number)
    return False


def confirming(mode: Confirm) -> Individual:
    modes = {Confirm.AUTOMATIC: Automatic, Confirm.MANUAL: Manual, Confirm.INDIVIDUAL: Individual}
    return modes[Confirm(mode)]()
