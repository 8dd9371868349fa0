"""Whose code a frame runs. What a library catches, as a pool does for a job, the program has not
dealt with."""

from __future__ import annotations

import sys
from pathlib import PurePath
from types import FrameType
from typing import Any

RUNNERS = sys.stdlib_module_names - {"contextlib"} | {"gevent"}
# Packages that share such a folder have nothing to do with each other.
_SHARED_FOLDERS = {"site-packages", "dist-packages"}


def package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def home_of(value: object) -> str:
    """The package of a function or class, or of an object's class."""
    return str(getattr(value, "__module__", None)).partition(".")[0]


def is_hearsays(value: object) -> bool:
    return home_of(value) == "hearsay"


def _folder_of(module: dict[str, Any]) -> PurePath | None:
    """The one that the module with these variables was imported from."""
    if not isinstance(file := module.get("__file__"), str):
        return None
    name = str(getattr(module.get("__spec__"), "name", module.get("__name__")))
    path = PurePath(file)
    for _ in range(name.count(".") + 1 + (path.stem == "__init__")):
        path = path.parent
    return path


def is_the_programs(frame: FrameType, caller: FrameType) -> bool:
    """Whether it belongs with the main script, or with the function that called the worker."""
    if (package := package_of(frame)) in RUNNERS:
        return False
    if package in ("__main__", "contextlib", package_of(caller)):
        return True
    folder, main = _folder_of(frame.f_globals), getattr(sys.modules.get("__main__"), "__dict__", {})
    return (
        folder is not None
        and folder.name not in _SHARED_FOLDERS
        and folder in (_folder_of(caller.f_globals), _folder_of(main))
    )
