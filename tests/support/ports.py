"""Keeps a fleet's ports from other tests. `hearsay init` itself keeps them for only a minute."""

import contextlib
import re
import socket
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def ports_kept(file: Path) -> Iterator[None]:
    """No other `init` picks the loopback ports in that file. Its own agents can still listen."""
    with contextlib.ExitStack() as sockets:
        for port in re.findall(r"127\.0\.0\.1:(\d+)", file.read_text()):
            holder = sockets.enter_context(socket.socket())
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            # A port that is in use needs no keeping, nor does one that a test made up.
            with contextlib.suppress(OSError):
                holder.bind(("127.0.0.1", int(port)))
        yield
