package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "time"

// A WorkerID names a worker. [Queries.Find] gives it.
type WorkerID uint32

// A MachineID names a machine.
type MachineID uint16

// An Incarnation is one start of a worker. A later start has a higher number. 0 is none.
type Incarnation uint64

// Slices of ids are lent to C, so this fails to compile if the two widths differ.
var _ = [1]struct{}{}[^WorkerID(0)-WorkerID(^C.hearsay_worker_id(0))]

// UnknownAge is longer than any other age, so do not add to it.
const UnknownAge time.Duration = C.HEARSAY_UNKNOWN_AGE

// A Stamp is one event of one worker. The zero value means that nothing is known.
type Stamp struct {
	Incarnation Incarnation
	Event       uint64
}

// Known reports whether s is a real event.
func (s Stamp) Known() bool { return s.Incarnation != 0 }

// Before reports whether s is older than other.
func (s Stamp) Before(other Stamp) bool {
	return s.Incarnation < other.Incarnation || s.Incarnation == other.Incarnation && s.Event < other.Event
}

// A Track is one of the channels of a pair of workers. Each has its own numbers, order and queue.
type Track uint8

// The tracks. Requests take the urgent one.
const (
	TrackOrdinary Track = C.HEARSAY_TRACK_ORDINARY
	TrackUrgent   Track = C.HEARSAY_TRACK_URGENT
)

func (t Track) String() string { return C.GoString(C.hearsay_track_name(C.hearsay_track(t))) }

// A MessageID names a message. Its sender and its receiver see the same value.
type MessageID struct {
	Sender      WorkerID
	Receiver    WorkerID
	Incarnation Incarnation // The sender's.
	Number      uint64      // From 1, on each channel and sender incarnation.
	Track       Track
}

func stampOf(s C.hearsay_stamp) Stamp { return Stamp{Incarnation(s.incarnation), uint64(s.event)} }

func (s Stamp) c() C.hearsay_stamp {
	return C.hearsay_stamp{incarnation: C.uint64_t(s.Incarnation), event: C.uint64_t(s.Event)}
}

func messageIDOf(id C.hearsay_message_id) MessageID {
	return MessageID{
		Sender:      WorkerID(id.sender),
		Receiver:    WorkerID(id.receiver),
		Incarnation: Incarnation(id.incarnation),
		Number:      uint64(id.number),
		Track:       Track(id.track),
	}
}

func (id MessageID) c() C.hearsay_message_id {
	return C.hearsay_message_id{
		sender:      C.hearsay_worker_id(id.Sender),
		receiver:    C.hearsay_worker_id(id.Receiver),
		incarnation: C.uint64_t(id.Incarnation),
		number:      C.uint64_t(id.Number),
		track:       C.hearsay_track(id.Track),
	}
}

func (id WorkerID) c() C.hearsay_worker_id { return C.hearsay_worker_id(id) }

func workerIDOf(id *C.hearsay_worker_id) WorkerID    { return WorkerID(*id) }
func machineIDOf(id *C.hearsay_machine_id) MachineID { return MachineID(*id) }
