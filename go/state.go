package hearsay

/*
#include <hearsay/hearsay.h>

// Given a void*, cgo would refuse bytes that lie in a struct with pointers.
static hearsay_code publish(hearsay_worker* worker, const char* state, size_t size, hearsay_stamp* stamp) {
  return hearsay_worker_publish(worker, state, size, stamp);
}
*/
import "C"

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unsafe"
)

// A State is one whole version of what a worker published.
type State struct {
	Worker WorkerID
	Stamp  Stamp // What Publish returned. In a snapshot, not Known if none was found.
	Bytes  []byte
	Size   int       // Of the version, even if its bytes were not asked for.
	Source MachineID // The machine whose copy this is.
	Copies int       // How many machines in reach are known to keep this version.
	KeptOn []MachineID
	Newer  Stamp // If Known, this later version exists but could not be had.
	// A saved version, or a later one than Stamp, may be on machines that could not be asked.
	OutOfReach   bool
	Obstacle     StateObstacle // Why it is OutOfReach.
	Awaited      []MachineID   // Those that would clear the obstacle.
	Incarnations []Incarnation // Those of which a version is kept in reach, newest first.
}

func stateOf(s *C.hearsay_state) State {
	state := State{
		Worker:       WorkerID(s.worker),
		Stamp:        stampOf(s.stamp),
		Size:         int(s.size),
		Source:       MachineID(s.source),
		Copies:       int(s.copies),
		KeptOn:       list(s.kept_on, s.kept_on_count, machineIDOf),
		Newer:        stampOf(s.newer),
		OutOfReach:   bool(s.out_of_reach),
		Obstacle:     StateObstacle(s.obstacle),
		Awaited:      list(s.awaited, s.awaited_count, machineIDOf),
		Incarnations: list(s.incarnations, s.incarnation_count, func(i *C.uint64_t) Incarnation { return Incarnation(*i) }),
	}
	if s.bytes != nil {
		state.Bytes = append(state.Bytes, unsafe.Slice((*byte)(s.bytes), s.size)...)
	}
	return state
}

// Hold says that this worker keeps the subject's state as of that stamp. The zero stamp lets go.
func (w *Worker) Hold(subject WorkerID, stamp Stamp) error {
	return w.whileOpen(noCode, func() C.hearsay_code { return C.hearsay_worker_hold(w.worker, subject.c(), stamp.c()) })
}

// Resume gives this worker's state to go on from. It waits until no saved version can be later, and
// no earlier incarnation can save again, even one that still runs. The stamp is not Known if there
// is none.
func (w *Worker) Resume(ctx context.Context) (State, error) {
	var stream *C.hearsay_snapshot
	if err := w.handle.call(func() C.hearsay_code { return C.hearsay_worker_begin_resume(w.worker, &stream) }); err != nil {
		return State{}, err
	}
	defer C.hearsay_snapshot_destroy(stream)
	return w.nextState(ctx, stream)
}

// Publish has agents keep this as the worker's state, and gives the version's stamp at once.
func (w *Worker) Publish(state []byte) (Stamp, error) {
	var stamp C.hearsay_stamp
	err := w.whileOpen(noCode, func() C.hearsay_code {
		return C.publish(w.worker, lend[C.char](state), C.size_t(len(state)), &stamp)
	})
	return stampOf(stamp), err
}

// WaitForCopies waits until that version, or a later one, is on three disks, or on all of a smaller
// fleet.
func (w *Worker) WaitForCopies(ctx context.Context, version Stamp) error {
	return inSlices(ctx, func(slice time.Duration) error {
		run := w.handle.callWaiting
		hasThread := w.savers.tryLead()
		if hasThread {
			defer w.savers.leave()
		} else {
			run, slice = w.handle.call, 0
		}
		err := run(func() C.hearsay_code {
			return C.hearsay_worker_wait_for_copies(w.worker, version.c(), C.int64_t(slice))
		})
		if !hasThread && errors.Is(err, ErrTimedOut) {
			_ = w.savers.pass(ctx)
		}
		return err
	})
}

// A wait for copies holds a thread, and the runtime ends a program that has too many.
const mostSavers = 16

// Fetch gives the newest state of the subject in reach, running or not. It fails with ErrEmpty if
// no saved version exists, and with ErrOutOfReach if one may. The state then has the Obstacle.
// It fails with ErrIncompatible if the state is a log.
func (q *Queries) Fetch(ctx context.Context, subject WorkerID) (State, error) {
	return q.FetchIncarnation(ctx, subject, 0)
}

// FetchIncarnation is [Queries.Fetch] for the last version of one incarnation.
func (q *Queries) FetchIncarnation(ctx context.Context, subject WorkerID, incarnation Incarnation) (state State, err error) {
	options := SnapshotOptions{Workers: []WorkerID{subject}, Incarnation: incarnation}
	err = q.Snapshot(ctx, options, func(found State) error {
		state = found
		return nil
	})
	switch {
	case err != nil:
		return State{}, err
	case state.Stamp.Known():
		return state, nil
	case state.Obstacle == StateObstacleKeptAsLog:
		return State{}, &failure{ErrIncompatible, fmt.Sprintf("worker %d keeps its state in a log", subject)}
	case state.OutOfReach:
		return state, &failure{ErrOutOfReach, fmt.Sprintf("worker %d's state is out of reach: %v, awaiting machines %v", subject, state.Obstacle, state.Awaited)}
	default:
		return State{}, &failure{ErrEmpty, fmt.Sprintf("worker %d has no such saved state", subject)}
	}
}

// SnapshotOptions narrows a snapshot.
type SnapshotOptions struct {
	Workers      []WorkerID  // Nil for all that are not retired.
	Incarnation  Incarnation // Unless 0, ask for the last version of exactly this one.
	WithoutBytes bool        // Learn only each version's stamp, size and machines.
}

// Snapshot visits each worker's newest state in reach, in the order of arrival. It is not a
// consistent cut. It stops at the first error of visit, and returns that.
func (q *Queries) Snapshot(ctx context.Context, options SnapshotOptions, visit func(State) error) error {
	if options.Workers != nil && len(options.Workers) == 0 {
		return nil
	}
	stream, err := q.openSnapshot(&options)
	if err != nil {
		return err
	}
	defer C.hearsay_snapshot_destroy(stream)
	for {
		state, err := q.nextState(ctx, stream)
		if errors.Is(err, ErrEmpty) {
			return nil
		}
		if err == nil {
			err = visit(state)
		}
		if err != nil {
			return err
		}
	}
}

func (q *Queries) nextState(ctx context.Context, stream *C.hearsay_snapshot) (state State, err error) {
	err = inSlices(ctx, func(slice time.Duration) (err error) {
		state, err = answerBy(q.handle.callWaiting, stateOf, func(out **C.hearsay_state) C.hearsay_code {
			return C.hearsay_snapshot_next(stream, C.int64_t(slice), out)
		})
		return err
	})
	return state, err
}

func (q *Queries) openSnapshot(o *SnapshotOptions) (stream *C.hearsay_snapshot, err error) {
	workers, count := lend[C.hearsay_worker_id](o.Workers), C.size_t(len(o.Workers))
	err = q.handle.call(func() C.hearsay_code {
		if o.WithoutBytes {
			return C.hearsay_snapshot_open_without_bytes(q.queries, workers, count, C.uint64_t(o.Incarnation), &stream)
		}
		return C.hearsay_snapshot_open(q.queries, workers, count, C.uint64_t(o.Incarnation), &stream)
	})
	return stream, err
}
