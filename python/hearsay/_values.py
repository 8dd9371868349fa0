"""The values of the API. They mirror the C++ structs, with times in seconds.

The native module fills each tuple by position.
"""

from enum import IntFlag, StrEnum, auto
from typing import Any, NamedTuple


class Interest(IntFlag):
    """What makes a worker's descriptor readable."""

    MESSAGES = 1
    OUTCOMES = 2
    ROOM = 4
    ORDINARY_MESSAGES = 16
    URGENT_MESSAGES = 32
    REPLIES = 64


class Track(StrEnum):
    """Each pair of workers has a channel on each, with its own numbers, order and queue."""

    ORDINARY = auto()
    URGENT = auto()


class Verdict(StrEnum):
    NOTHING_NEWER = auto()
    NEWER = auto()
    CANNOT_TELL = auto()


class Fate(StrEnum):
    DELIVERED = auto()
    NOT_DELIVERED = auto()
    UNKNOWN = auto()


class Doubt(StrEnum):
    """Why an answer is not reliable. On `AWAITED`, ask again."""

    NONE = auto()
    OWN_AGENT = auto()
    MINORITY = auto()
    AWAITED = auto()
    EXCLUDED = auto()
    FORGOTTEN = auto()
    UNKNOWN_WORKER = auto()
    KEEPER = auto()
    DISTANCE = auto()


class Cause(StrEnum):
    NONE = auto()
    NEVER_STARTED = auto()
    CLOSED = auto()
    CRASHED = auto()
    STALLED = auto()
    MACHINE_UNHEARD = auto()


class Silence(StrEnum):
    LIFE = auto()
    """It has not called the library or waited in it."""
    STATE = auto()
    """Nobody has learnt a new event of it, accepted a new message or saved a version."""


class ChangeKind(StrEnum):
    WENT_SILENT = auto()
    CAME_BACK = auto()
    STARTED = auto()
    RESTARTED = auto()
    MISSED = auto()
    CLOSED = auto()
    """An optional worker has closed. Any other goes silent instead."""


class Holdup(StrEnum):
    READER = auto()
    ROOM = auto()
    WINDOW = auto()
    ROUTE = auto()
    STARVED_MACHINE = auto()


class StateObstacle(StrEnum):
    """Why a fetch is unsure, or a save waits."""

    NONE = auto()
    NO_RECORD = auto()
    TOO_FEW_WITNESSES = auto()
    SET_OUT_OF_REACH = auto()
    TOO_FEW_MACHINES = auto()
    WORKER_NOT_RECORDED = auto()
    SLOW_MACHINE = auto()
    LOG_DAMAGED = auto()
    KEPT_AS_LOG = auto()


class IncidentKind(StrEnum):
    CRASHED = auto()
    CLOSED = auto()
    STALLED = auto()
    RESUMED = auto()
    RESTARTED = auto()
    MACHINE_LOST = auto()
    MACHINE_BACK = auto()


class AgentState(StrEnum):
    STOPPED = auto()
    WAITING = auto()
    RUNNING = auto()


class LinkState(StrEnum):
    DOWN = auto()
    CONNECTING = auto()
    UP = auto()
    SUSPECT = auto()


class Obstacle(StrEnum):
    RECEIVER_NOT_RUNNING = auto()
    RECEIVER_UNREACHABLE = auto()
    RECEIVER_FULL = auto()
    RECEIVER_STOPPING = auto()
    OUTCOMES_UNREAD = auto()


class Stamp(NamedTuple):
    """One event of one worker. Stamps are ordered, and `Stamp()` means that nothing is known."""

    incarnation: int = 0
    event: int = 0

    @property
    def known(self) -> bool:
        return self.incarnation != 0


class MessageId(NamedTuple):
    """Names a message. `number` counts from 1 on each channel and sender incarnation.

    Ids are ordered by channel, and then in the order of sending. So `first <= id <= last` says
    whether an outcome covers one.
    """

    sender: int
    receiver: int
    incarnation: int
    number: int
    track: Track = Track.ORDINARY

    def __lt__(self, other: tuple[Any, ...]) -> bool:
        return _by_channel(self) < _by_channel(other)

    def __le__(self, other: tuple[Any, ...]) -> bool:
        return _by_channel(self) <= _by_channel(other)

    def __gt__(self, other: tuple[Any, ...]) -> bool:
        return _by_channel(self) > _by_channel(other)

    def __ge__(self, other: tuple[Any, ...]) -> bool:
        return _by_channel(self) >= _by_channel(other)


def _by_channel(id: tuple[Any, ...]) -> tuple[Any, ...]:
    return id[:2] + id[4:] + id[2:4]


class Reply(NamedTuple):
    payload: bytes
    stamp: Stamp  # The replier's event for it.


class NewsEntry(NamedTuple):
    """A third party, and the receiver's stamp for it just before and after a message arrived."""

    worker: int
    before: Stamp
    after: Stamp


class News(NamedTuple):
    """Whether a sender knew anything newer about third parties, and about how many."""

    verdict: Verdict
    count: int  # type: ignore[assignment]  # It hides tuple.count.
    exact: bool
    entries: tuple[NewsEntry, ...] = ()  # Of those in the worker's `news_about`.
    entries_cut: bool = False


class Outcome(NamedTuple):
    """The fate of one channel's messages from `first` to `last`, both included.

    A failure that is inherited may span incarnations, each of which numbers from 1, and its ends
    need not be messages that were sent.
    """

    first: MessageId
    last: MessageId
    fate: Fate


class Stats(NamedTuple):
    sent: int
    received: int
    refused: int
    unread: int
    send_buffer_bytes: int
    send_buffer_capacity: int
    shared_memory_bytes: int


class Member(NamedTuple):
    id: int
    name: str
    machine: int
    machine_name: str
    zone: str = ""
    group: str = ""
    draining: bool = False  # It has called `leave_group`, and not started since. It owns no key.


class Owners(NamedTuple):
    workers: list[int]
    version: int  # Wherever it is the same, so are each key's owners.


class Coverage(NamedTuple):
    """How much of the fleet an answer rests on. One that is only `reliable_in_view` is right for
    the machines that are heard, and the others may be running behind a cut."""

    machines_heard: int
    machines: int
    agent_age: float
    reliable: bool
    reliable_in_view: bool
    doubt: Doubt


class Claim(NamedTuple):
    """That one incarnation of a worker knew a stamp. `incarnation` is 0 if nothing is known."""

    incarnation: int
    stamp: Stamp
    age: float = float("inf")
    """The answer has all that the worker knew this long ago. An unknown age is infinite."""


class Holder(NamedTuple):
    worker: int
    incarnation: int
    stamp: Stamp
    age: float
    send_count: int
    feed_age: float = 0.0
    """This machine has all that the worker's had claimed this long ago."""
    behind: bool = False
    """That is a second or more, so a keeper may have let go long ago."""


class Freshest(NamedTuple):
    """Each list has the winner, then its runners-up. It is empty if none is known."""

    subject: int
    holders: list[Holder]
    readers: list[Holder]
    coverage: Coverage
    lost_reader: Holder | None = None
    """Who read a later message than any of `readers`, but has since gone silent or restarted."""
    keepers: list[Holder] = []
    earlier: int = 0
    """The next incarnation of the subject before this answer's that can be asked about, or 0."""
    machines_behind: int = 0
    """Machines that are heard, but whose keepers are `behind`. They may have better ones."""


class ExactFreshest(NamedTuple):
    answer: Freshest
    unanswered: list[int]
    """The machines that did not answer. Their workers may know more."""


class State(NamedTuple):
    """One whole version of what a worker published. `newer` is one that exists out of reach."""

    worker: int
    stamp: Stamp
    bytes: bytes
    source: int
    copies: int
    newer: Stamp
    out_of_reach: bool
    size: int = 0
    """Of the version, even if its bytes were not asked for."""
    kept_on: list[int] = []
    """The machines that `copies` counts."""
    incarnations: list[int] = []
    """The worker's incarnations of which a version is kept in reach, newest first."""
    obstacle: StateObstacle = StateObstacle.NONE
    """Why it is `out_of_reach`."""
    awaited: list[int] = []
    """Up to three of the machines that could end that."""


class Presence(NamedTuple):
    worker: int
    incarnation: int
    cause: Cause
    silent_for: float
    unheard_for: float
    restarts: int
    unread: int
    optional: bool
    is_silent: bool
    """It has a cause, and is not an optional worker that has closed or not started."""
    report_age: float
    """Since its own agent wrote the report that this rests on."""


class Silent(NamedTuple):
    workers: list[Presence]
    coverage: Coverage


class KnownBy(NamedTuple):
    least: Stamp
    most: Stamp
    lagging: list[int]
    coverage: Coverage
    age: float = float("inf")
    """The greatest `Claim.age` of the members' rows."""


class Change(NamedTuple):
    kind: ChangeKind
    worker: int
    incarnation: int
    cause: Cause
    age: float


class Feeder(NamedTuple):
    sender: int
    unread: int


class Backlog(NamedTuple):
    """A queue whose oldest message has waited a second. `growth` is in messages a second."""

    worker: int
    unread: int
    oldest_unread: float
    growth: int
    senders: int
    feeders: list[Feeder]
    growth_per_minute: int
    report_age: float


class CrashLoop(NamedTuple):
    worker: int
    crashes: int
    first_age: float
    last_age: float


class Busy(NamedTuple):
    worker: int
    remaining: float


class Incident(NamedTuple):
    """`subject` is a machine's id for the kinds that are about machines, and else a worker's."""

    kind: IncidentKind
    subject: int
    times: int
    age: float
    first_age: float


class Slowness(NamedTuple):
    """`percent` of the messages to a worker or its machine are slow, by `wait` on average."""

    receiver: int
    sender: int
    holdup: Holdup
    machine: int
    percent: int
    wait: float


class SavingTrouble(NamedTuple):
    """A running worker whose saves have been held up for seconds, or must avoid a slow machine."""

    worker: int
    obstacle: StateObstacle
    awaited: list[int]


class Health(NamedTuple):
    backlogs: list[Backlog]
    crash_loops: list[CrashLoop]
    busy: list[Busy]
    history: list[Incident]
    coverage: Coverage
    slow: list[Slowness]
    saving: list[SavingTrouble] = []


class LinkStatus(NamedTuple):
    machine: int
    state: LinkState
    round_trip: float
    queued_bytes: int


class MachineStatus(NamedTuple):
    machine: int
    witness: bool
    heard: bool
    unheard_for: float
    hops: int
    next_hop: int


class QueueStatus(NamedTuple):
    worker: int
    unread: int
    oldest_unread: float
    spilled_bytes: int
    send_buffer_bytes: int
    refusals: int


class StuckChannel(NamedTuple):
    sender: int
    receiver: int
    obstacle: Obstacle
    stuck_for: float
    waiting: int


class Metric(NamedTuple):
    name: str
    help: str
    is_counter: bool
    value: int


class Status(NamedTuple):
    """What this machine's agent says about itself."""

    machine: int
    state: AgentState
    pid: int
    coverage: Coverage
    event_resolution: float
    waiting_for: list[int]
    links: list[LinkStatus]
    machines: list[MachineStatus]
    queues: list[QueueStatus]
    stuck: list[StuckChannel]
    metrics: list[Metric]
    version: str
    state_obstacle: StateObstacle = StateObstacle.NONE
    """What holds up the repair of a set that has this machine, or one of its workers' state."""
    state_awaited: list[int] = []
