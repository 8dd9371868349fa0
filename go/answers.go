package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "time"

// A Member is a worker of the fleet, running or not.
type Member struct {
	ID          WorkerID
	Name        string
	Machine     MachineID
	MachineName string
	Zone        string
	Group       string
	Draining    bool // It has left its group, and not started since. It owns no key.
}

func membersOf(all *C.hearsay_members) []Member {
	return list(all.items, all.count, func(m *C.hearsay_member) Member {
		return Member{
			ID:          WorkerID(m.id),
			Name:        C.GoString(m.name),
			Machine:     MachineID(m.machine),
			MachineName: C.GoString(m.machine_name),
			Zone:        C.GoString(m.zone),
			Group:       C.GoString(m.group),
			Draining:    bool(m.draining),
		}
	})
}

// Coverage says how much of the fleet an answer rests on.
type Coverage struct {
	MachinesHeard int // Within the last second, this machine included.
	Machines      int
	AgentAge      time.Duration // Since this machine's agent last updated the answers.
	Reliable      bool
	// The answer is right for the machines that are heard. The others may run behind a cut.
	ReliableInView bool
	Doubt          Doubt
}

// A Doubt says why an answer is not reliable. Later versions may add reasons.
type Doubt uint8

// The reasons.
const (
	DoubtNone          Doubt = C.HEARSAY_DOUBT_NONE           // It is reliable.
	DoubtOwnAgent      Doubt = C.HEARSAY_DOUBT_OWN_AGENT      // It is down, stalled, starting or only just back.
	DoubtMinority      Doubt = C.HEARSAY_DOUBT_MINORITY       // It is on the lesser side of a cut.
	DoubtAwaited       Doubt = C.HEARSAY_DOUBT_AWAITED        // Word from other machines has yet to come. Ask again.
	DoubtExcluded      Doubt = C.HEARSAY_DOUBT_EXCLUDED       // So many are left out that the next best is not on record.
	DoubtForgotten     Doubt = C.HEARSAY_DOUBT_FORGOTTEN      // Workers have forgotten that incarnation.
	DoubtUnknownWorker Doubt = C.HEARSAY_DOUBT_UNKNOWN_WORKER // One that this machine lacks may change the answer.
	DoubtKeeper        Doubt = C.HEARSAY_DOUBT_KEEPER         // Only the best keeper is in doubt.
	DoubtDistance      Doubt = C.HEARSAY_DOUBT_DISTANCE       // Only a long round trip may put a worker past the threshold.
)

func (d Doubt) String() string { return C.GoString(C.hearsay_doubt_name(C.hearsay_doubt(d))) }

func coverageOf(c C.hearsay_coverage) Coverage {
	return Coverage{
		MachinesHeard:  int(c.machines_heard),
		Machines:       int(c.machines),
		AgentAge:       time.Duration(c.agent_age_ns),
		Reliable:       bool(c.reliable),
		ReliableInView: bool(c.reliable_in_view),
		Doubt:          Doubt(c.doubt),
	}
}

// A Claim says that one incarnation of a worker knew a stamp.
type Claim struct {
	Incarnation Incarnation // Of the worker that knew, or 0 if nothing is known.
	Stamp       Stamp
	Age         time.Duration // The answer has all that the worker knew this long ago.
}

// KnownBy is what a group knows of one subject.
type KnownBy struct {
	Least    Stamp      // Every member knows at least this.
	Most     Stamp      // The best that any member is known to know.
	Lagging  []WorkerID // Members below Most, the furthest behind first.
	Coverage Coverage
	Age      time.Duration // The greatest Claim.Age of the members' rows.
}

func knownByOf(k *C.hearsay_known_by) KnownBy {
	return KnownBy{
		Least:    stampOf(k.least),
		Most:     stampOf(k.most),
		Lagging:  list(k.lagging, k.lagging_count, workerIDOf),
		Coverage: coverageOf(k.coverage),
		Age:      time.Duration(k.age_ns),
	}
}

// A Cause says why a worker is silent.
type Cause uint8

// The causes.
const (
	CauseNone           Cause = C.HEARSAY_CAUSE_NONE // It shows life.
	CauseNeverStarted   Cause = C.HEARSAY_CAUSE_NEVER_STARTED
	CauseClosed         Cause = C.HEARSAY_CAUSE_CLOSED
	CauseCrashed        Cause = C.HEARSAY_CAUSE_CRASHED
	CauseStalled        Cause = C.HEARSAY_CAUSE_STALLED         // It exists, but makes no calls.
	CauseMachineUnheard Cause = C.HEARSAY_CAUSE_MACHINE_UNHEARD // This does not blame the worker.
)

func (c Cause) String() string { return C.GoString(C.hearsay_cause_name(C.hearsay_cause(c))) }

// Presence is what is known of one worker's life.
type Presence struct {
	Worker      WorkerID
	Incarnation Incarnation // The newest heard of.
	Cause       Cause
	SilentFor   time.Duration // Since it last showed life, or UnknownAge.
	UnheardFor  time.Duration // Since its state was last heard, or UnknownAge.
	Restarts    int           // Since its machine booted, or it moved.
	Unread      uint64        // Messages in its queue, as last reported.
	Optional    bool
	IsSilent    bool          // It has a cause, and is not an optional worker that is closed or unstarted.
	ReportAge   time.Duration // Since its own agent wrote the report that this rests on.
}

func presenceOf(p *C.hearsay_presence) Presence {
	return Presence{
		Worker:      WorkerID(p.worker),
		Incarnation: Incarnation(p.incarnation),
		Cause:       Cause(p.cause),
		SilentFor:   time.Duration(p.silent_for_ns),
		UnheardFor:  time.Duration(p.unheard_for_ns),
		Restarts:    int(p.restarts),
		Unread:      uint64(p.unread),
		Optional:    bool(p.optional),
		IsSilent:    bool(p.is_silent),
		ReportAge:   time.Duration(p.report_age_ns),
	}
}

// A Silence is a kind of silence.
type Silence uint8

// The kinds of silence.
const (
	SilenceLife  Silence = C.HEARSAY_SILENCE_LIFE  // It has not called the library or waited in it.
	SilenceState Silence = C.HEARSAY_SILENCE_STATE // Nobody has learnt anything new of it.
)

// Silent is the answer of [Queries.Silent].
type Silent struct {
	Workers  []Presence
	Coverage Coverage
}
