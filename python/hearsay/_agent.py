"""A machine's agent, inside this process."""

import os
import time

from . import _native
from ._queries import Handle, Path
from ._waiting import shares_its_thread, slices


class Agent(Handle):
    """Starts the agent on native threads, which never take the GIL. It logs to standard error."""

    def __init__(self, fleet: Path, machine: str) -> None:
        self._handle = _native.start_agent(os.fsencode(fleet), os.fsencode(machine))

    def stop(self) -> None:
        """Asks the agent to stop, and returns at once."""
        _native.stop_agent(self._handle)

    def wait(self, timeout: float | None = None) -> None:
        """Waits until it has stopped. Raises TimedOut, or why it stopped by itself."""
        waits = slices(timeout, "the agent is still running")
        if shares_its_thread():
            while not _native.wait_for_agent(self._handle, 0):
                time.sleep(next(waits) / 10)
        else:
            while not _native.wait_for_agent(self._handle, next(waits)):
                pass

    def close(self) -> None:
        """Stops the agent, and waits for that. A second call does nothing."""
        if self._handle is not None:
            try:
                self.stop()
                self.wait()
            finally:
                self._handle = None

    def __exit__(self, *error: object) -> None:
        self.close()
