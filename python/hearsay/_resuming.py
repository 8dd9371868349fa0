"""What a worker may resume from."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager

from ._errors import TimedOut
from ._snapshot import refuse_log
from ._values import State, StateObstacle
from ._waiting import Deadline

RETRY_GAP = 0.025


class Resuming:
    """One call of `resume`, which fetches until the answer is sure."""

    def __init__(self, timeout: float | None) -> None:
        self.deadline = Deadline(timeout)
        self._obstacle: StateObstacle | None = None

    def accepts(self, state: State) -> bool:
        """A version that is known as `newer` may be the saved one."""
        if not state.out_of_reach and not state.newer.known:
            return True
        refuse_log(state)
        self._obstacle = state.obstacle if state.out_of_reach else StateObstacle.SET_OUT_OF_REACH
        if self.deadline.left() <= 0:
            raise TimedOut
        return False

    def rest(self) -> float:
        return self.deadline.slice(RETRY_GAP)

    @contextmanager
    def explaining(self) -> Iterator[None]:
        try:
            yield
        except TimedOut:
            if self._obstacle is None:
                raise
            raise TimedOut(f"the saved state was not certain in time: {self._obstacle}") from None
