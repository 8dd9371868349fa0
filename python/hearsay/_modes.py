"""The ways of settling messages."""

from enum import EnumType, StrEnum, auto
from typing import TYPE_CHECKING, Any

from ._errors import InvalidArgument

NOT_AUTOMATIC = (
    "Confirm.AUTOMATIC is gone, since only the program knows that its work is done. Use "
    "ONE_AT_A_TIME, the default, and put each message's work under `with message:`, or call "
    "worker.confirm(message.id) after it"
)


class _Modes(EnumType):
    if not TYPE_CHECKING:  # Or a checker would take any name for a mode.

        def __getattr__(cls, name: str) -> Any:
            if name == "AUTOMATIC":
                raise AttributeError(NOT_AUTOMATIC)
            # EnumType has one of its own only before Python 3.12.
            return getattr(super(), "__getattr__", super().__getattribute__)(name)

        def __getitem__(cls, name: str) -> Any:
            if name == "AUTOMATIC":
                raise KeyError(NOT_AUTOMATIC)
            return super().__getitem__(name)


class Confirm(StrEnum, metaclass=_Modes):
    """How many messages may be unsettled, and which of them one `confirm` covers."""

    ONE_AT_A_TIME = auto()
    """One on each track. Until it is settled, a receive of that track raises Unsettled."""
    MANUAL = auto()
    """Any number, of one thread or task. A `confirm` covers that sender's earlier ones too."""
    INDIVIDUAL = auto()
    """Any number. A `confirm` covers just the one. For handlers that run at once."""

    @classmethod
    def _missing_(cls, value: object) -> None:
        if value == "automatic":
            raise InvalidArgument(NOT_AUTOMATIC)
