"""One exception for each error code of the C++ API."""

from typing import ClassVar


class Error(Exception):
    """The base of every exception that Hearsay defines."""

    code: ClassVar[str] = "error"
    """The C++ enumerator's name, such as "no_room"."""


class Retryable(Error):
    """The same call may succeed later."""


class Empty(Retryable):
    """The worker has stopped receiving and its queue is drained, or no saved version exists."""

    code = "empty"


class NoRoom(Retryable):
    """The channel has used its share of the send buffer."""

    code = "no_room"


class OutcomesUnread(Retryable):
    """The channel has too many unread failures: call `outcomes`."""

    code = "outcomes_unread"


class TimedOut(Retryable, TimeoutError):
    """The timeout passed."""

    code = "timed_out"


class NoAgent(Retryable):
    """This machine's agent is not running, or is waiting for witnesses."""

    code = "no_agent"


class NameInUse(Retryable):
    """This worker or agent is open elsewhere."""

    code = "name_in_use"


class OutOfReach(Retryable):
    """The machines that keep that published state cannot be asked."""

    code = "out_of_reach"


class TooLarge(Error, ValueError):
    """The payload is over `max_message_bytes`."""

    code = "too_large"


class UnknownWorker(Error, LookupError):
    """The fleet file has no such name or id, or it is retired."""

    code = "unknown_worker"


class InvalidArgument(Error, ValueError):
    """The message says which."""

    code = "invalid_argument"


class Undelivered(Error):
    """A message failed: `outcomes` says which."""

    code = "undelivered"


class Unsettled(Error):
    """A message that was received is neither confirmed nor rejected."""

    code = "unsettled"


class Closed(Error):
    """The handle has been closed."""

    code = "closed"


class Forked(Error):
    """The handle belongs to the parent of this process."""

    code = "forked"


class Unanswered(Error):
    """A request ended as UNKNOWN with no reply. It may have been handled."""

    code = "unanswered"


class Evicted(Error):
    """The worker was moved or retired, or its shared memory was removed."""

    code = "evicted"


class BadConfig(Error):
    """The fleet file or key file is wrong. The message has the line and cause."""

    code = "bad_config"


class Incompatible(Error):
    """A file was written in a format that this version does not read."""

    code = "incompatible"


class Superseded(Error):
    """Another copy of this machine is running, or a recovery ended a save: publish again."""

    code = "superseded"


class Io(Error, OSError):
    """The system refused. The message has the path and cause."""

    code = "io"


# The native module reads it too.
BY_CODE = {kind.code: kind for kind in Error.__subclasses__() + Retryable.__subclasses__()}


def from_code(code: str, message: str) -> Error:
    return BY_CODE[code](message or BY_CODE[code].__doc__)
