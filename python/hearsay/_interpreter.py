"""Refuses an interpreter that would load the native module, and then crash in it."""

import sys

if "t" in sys.abiflags:
    raise ImportError(
        "hearsay does not run on a free-threaded CPython, which lacks the stable ABI: "
        "use a build with the GIL"
    )
