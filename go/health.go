package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "time"

// Health has the trouble that silence does not show, anywhere in the fleet.
type Health struct {
	Backlogs   []Backlog
	CrashLoops []CrashLoop
	Busy       []Busy
	Slow       []Slowness
	Saving     []SavingTrouble
	History    []Incident // The newest first.
	Coverage   Coverage
}

// Health gives the fleet's backlogs, crash loops and latest incidents.
func (q *Queries) Health() (Health, error) {
	return answerBy(q.handle.survey, func(h *C.hearsay_health) Health {
		return Health{
			Backlogs:   list(h.backlogs, h.backlog_count, backlogOf),
			CrashLoops: list(h.crash_loops, h.crash_loop_count, crashLoopOf),
			Busy:       list(h.busy, h.busy_count, busyOf),
			Slow:       list(h.slow, h.slow_count, slownessOf),
			Saving:     list(h.saving, h.saving_count, savingTroubleOf),
			History:    list(h.history, h.incident_count, incidentOf),
			Coverage:   coverageOf(h.coverage),
		}
	}, func(out **C.hearsay_health) C.hearsay_code { return C.hearsay_query_health(q.queries, out) })
}

// A Backlog is a queue whose oldest unread message has waited for a second or more.
type Backlog struct {
	Worker          WorkerID
	Unread          uint64
	OldestUnread    time.Duration
	Growth          int64 // In messages a second, lately. Negative while it drains.
	GrowthPerMinute int64
	Senders         int
	Feeders         []Feeder // The senders with the most messages in it, the most first.
	ReportAge       time.Duration
}

// A Feeder is a sender with messages in a backlog.
type Feeder struct {
	Sender WorkerID
	Unread uint64
}

func backlogOf(b *C.hearsay_backlog) Backlog {
	return Backlog{
		Worker:          WorkerID(b.worker),
		Unread:          uint64(b.unread),
		OldestUnread:    time.Duration(b.oldest_unread_ns),
		Growth:          int64(b.growth),
		GrowthPerMinute: int64(b.growth_per_minute),
		Senders:         int(b.senders),
		Feeders: list(b.feeders, b.feeder_count, func(f *C.hearsay_feeder) Feeder {
			return Feeder{WorkerID(f.sender), uint64(f.unread)}
		}),
		ReportAge: time.Duration(b.report_age_ns),
	}
}

// A CrashLoop is three or more crashes in a row, each within five minutes of the last.
type CrashLoop struct {
	Worker            WorkerID
	Crashes           int
	FirstAge, LastAge time.Duration
}

func crashLoopOf(l *C.hearsay_crash_loop) CrashLoop {
	return CrashLoop{WorkerID(l.worker), int(l.crashes), time.Duration(l.first_age_ns), time.Duration(l.last_age_ns)}
}

// Busy is a worker that has called [Worker.BusyFor].
type Busy struct {
	Worker    WorkerID
	Remaining time.Duration
}

func busyOf(b *C.hearsay_busy) Busy { return Busy{WorkerID(b.worker), time.Duration(b.remaining_ns)} }

// A Holdup is what a message spent most of its wait on.
type Holdup uint8

// The holdups.
const (
	HoldupReader         Holdup = C.HEARSAY_HOLDUP_READER // Its receiver did not read it.
	HoldupRoom           Holdup = C.HEARSAY_HOLDUP_ROOM   // Its receiver's queue was full.
	HoldupWindow         Holdup = C.HEARSAY_HOLDUP_WINDOW // More was sent than the way carries.
	HoldupRoute          Holdup = C.HEARSAY_HOLDUP_ROUTE  // The way there was slow or missing.
	HoldupStarvedMachine Holdup = C.HEARSAY_HOLDUP_STARVED_MACHINE
)

func (h Holdup) String() string { return C.GoString(C.hearsay_holdup_name(C.hearsay_holdup(h))) }

// Slowness says that 1% or more of the messages to a worker or its machine wait over 250 ms.
type Slowness struct {
	Receiver, Sender WorkerID // Of one such message.
	Holdup           Holdup
	Machine          MachineID
	Percent          int
	Wait             time.Duration // The mean of those that were slow.
}

func slownessOf(s *C.hearsay_slowness) Slowness {
	return Slowness{
		Receiver: WorkerID(s.receiver),
		Sender:   WorkerID(s.sender),
		Holdup:   Holdup(s.holdup),
		Machine:  MachineID(s.machine),
		Percent:  int(s.percent),
		Wait:     time.Duration(s.wait_ns),
	}
}

// An IncidentKind says what happened to a worker or a machine.
type IncidentKind uint8

// The kinds of incident.
const (
	IncidentCrashed     IncidentKind = C.HEARSAY_INCIDENT_CRASHED
	IncidentClosed      IncidentKind = C.HEARSAY_INCIDENT_CLOSED
	IncidentStalled     IncidentKind = C.HEARSAY_INCIDENT_STALLED
	IncidentResumed     IncidentKind = C.HEARSAY_INCIDENT_RESUMED
	IncidentRestarted   IncidentKind = C.HEARSAY_INCIDENT_RESTARTED
	IncidentMachineLost IncidentKind = C.HEARSAY_INCIDENT_MACHINE_LOST
	IncidentMachineBack IncidentKind = C.HEARSAY_INCIDENT_MACHINE_BACK
)

func (k IncidentKind) String() string {
	return C.GoString(C.hearsay_incident_kind_name(C.hearsay_incident_kind(k)))
}

// IsAboutMachine reports whether the subject of such an incident is a machine.
func (k IncidentKind) IsAboutMachine() bool {
	return k == IncidentMachineLost || k == IncidentMachineBack
}

// An Incident stands for its repeats too, each within ten minutes of the last.
type Incident struct {
	Kind          IncidentKind
	Subject       uint32 // A MachineID if Kind.IsAboutMachine, and else a WorkerID.
	Times         int
	Age, FirstAge time.Duration
}

func incidentOf(i *C.hearsay_incident) Incident {
	return Incident{IncidentKind(i.kind), uint32(i.subject), int(i.times), time.Duration(i.age_ns), time.Duration(i.first_age_ns)}
}
