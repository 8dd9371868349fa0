"""Lets several asyncio tasks wait on one descriptor, each for its own reason."""

import asyncio
import functools
from collections.abc import Callable


class Readable:
    def __init__(self) -> None:
        self._woken: dict[asyncio.Future[None], int] = {}  # With their interests, in order.
        self._interests = 0
        self._stop_watching: Callable[[], object] | None = None

    async def wait(
        self,
        watch: Callable[[int], int],
        interest: int,
        timeout: float | None,
        ready: Callable[[int], int] | None = None,
    ) -> None:
        """Returns when there may be something to do, or after `timeout`.

        `watch` sets what is waited for, and returns the same descriptor each time. `ready` says
        which interests hold. They are kept only while a task waits, so that their owner is in no
        cycle of references, and ends as soon as it is dropped.
        """
        loop = asyncio.get_running_loop()
        descriptor = watch(self._interests | interest)
        self._interests |= int(interest)
        if self._stop_watching is None:
            loop.add_reader(descriptor, self._on_readable, watch, ready)
            self._stop_watching = functools.partial(loop.remove_reader, descriptor)
        woken = loop.create_future()
        self._woken[woken] = interest
        timer = None if timeout is None else loop.call_later(timeout, self.wake)
        try:
            await woken
        finally:
            if timer is not None:
                timer.cancel()
            # A cancelled task's interest must not keep the descriptor readable.
            if woken in self._woken:
                self.wake()

    def _on_readable(self, watch: Callable[[int], int], ready: Callable[[int], int] | None) -> None:
        """Wakes only the tasks whose interests hold, or all if there is no telling."""
        are_several = self._interests.bit_count() > 1
        holding = ready(self._interests) if ready is not None and are_several else 0
        if holding in (0, self._interests):
            return self.wake()
        self._interests &= ~holding
        watch(self._interests)
        for woken in [woken for woken, interest in self._woken.items() if interest & holding]:
            del self._woken[woken]
            if not woken.done():
                woken.set_result(None)

    def wake(self) -> None:
        """Wakes every waiting task. Each one tries its call, and waits again if it must."""
        if self._stop_watching is not None:
            self._stop_watching()
            self._stop_watching = None
        for woken in self._woken:
            if not woken.done():
                woken.set_result(None)
        self._woken.clear()
        self._interests = 0
