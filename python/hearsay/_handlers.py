"""Who is calling."""

import asyncio
import sys
import threading


def current_handler() -> object:
    """The asyncio task that is running, or else the greenlet, or else the thread."""
    if (loop := asyncio._get_running_loop()) is not None:
        if (task := asyncio.current_task(loop)) is not None:
            return task
    try:
        if (greenlets := sys.modules.get("greenlet")) is not None:
            if (greenlet := greenlets.getcurrent()).parent is not None:
                return greenlet
        return threading.current_thread()
    except RuntimeError:  # Greenlets are gone, since the interpreter is exiting.
        return threading.main_thread()
