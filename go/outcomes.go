package hearsay

// #include <hearsay/hearsay.h>
import "C"

import (
	"context"
	"errors"
)

// A Fate is what became of a message.
type Fate uint8

// The fates.
const (
	Delivered    Fate = C.HEARSAY_DELIVERED     // The receiving program confirmed it.
	NotDelivered Fate = C.HEARSAY_NOT_DELIVERED // It never was delivered and never will be.
	Unknown      Fate = C.HEARSAY_UNKNOWN       // It may have been, or may still be, delivered once.
)

func (f Fate) String() string { return C.GoString(C.hearsay_fate_name(C.hearsay_fate(f))) }

// An Outcome is the fate of one channel's messages from First to Last, both included. A failure
// that is inherited may span incarnations, each of which numbers from 1, and its ends need not be
// messages that were sent. So the two numbers give its size only if the incarnations are the same.
type Outcome struct {
	First, Last MessageID
	Fate        Fate
}

// Outcomes gives those not yet reported, each once. Each later incarnation is told of a failure
// again, until one dismisses it. It works after Close too.
func (w *Worker) Outcomes() ([]Outcome, error) {
	return answer(w.handle, outcomesOf, func(all **C.hearsay_outcomes) C.hearsay_code {
		return C.hearsay_worker_outcomes(w.worker, all)
	})
}

func outcomesOf(all *C.hearsay_outcomes) []Outcome {
	return list(all.items, all.count, func(o *C.hearsay_outcome) Outcome {
		return Outcome{messageIDOf(o.first), messageIDOf(o.last), Fate(o.fate)}
	})
}

// WaitForOutcome waits for the outcome of one message of this incarnation, and gives its fate. Any
// number of goroutines may, before or after [Worker.Outcomes] has reported it, and during or after
// Close. It takes nothing from Outcomes, which must still be read. A message that is older than the
// last 1,024 failed ranges may be called Unknown, whatever became of it. With an error, the fate is
// Unknown too.
func (w *Worker) WaitForOutcome(ctx context.Context, id MessageID) (Fate, error) {
	fate := C.hearsay_fate(Unknown)
	watch := func() C.hearsay_code { return C.hearsay_worker_watch_outcome(w.worker, id.c(), &fate) }
	err := w.await(ctx, &w.outcomes, id, func() error { return w.handle.try(ErrEmpty, watch) })
	return Fate(fate), err
}

func (w *Worker) nextWatchedOutcome(id *C.hearsay_message_id) error {
	return w.handle.try(ErrEmpty, func() C.hearsay_code { return C.hearsay_worker_next_watched_outcome(w.worker, id) })
}

func (w *Worker) unwatchOutcome(id MessageID) {
	_ = w.handle.do(func() { C.hearsay_worker_unwatch_outcome(w.worker, id.c()) })
}

// Dismiss says that a failure has been acted on. Pass it just as [Worker.Outcomes] gave it.
func (w *Worker) Dismiss(o Outcome) error {
	outcome := C.hearsay_outcome{first: o.First.c(), last: o.Last.c(), fate: C.hearsay_fate(o.Fate)}
	return w.handle.call(func() C.hearsay_code { return C.hearsay_worker_dismiss(w.worker, outcome) })
}

// EarlierOutcomesLost reports whether any message of earlier incarnations that has no outcome must
// be taken as Unknown.
func (w *Worker) EarlierOutcomesLost() (lost bool, err error) {
	err = w.handle.do(func() { lost = bool(C.hearsay_worker_earlier_outcomes_lost(w.worker)) })
	return lost, err
}

// DismissLostOutcomes is [Worker.Dismiss] for that word.
func (w *Worker) DismissLostOutcomes() error {
	return w.handle.do(func() { C.hearsay_worker_dismiss_lost_outcomes(w.worker) })
}

// Flush waits until every message sent before the call has an outcome. It fails with
// ErrUndelivered if one has failed, unless an earlier flush has said so.
func (w *Worker) Flush(ctx context.Context) error {
	// The library cannot tell a new flush from a repeated try, and fails both. Its words name the
	// messages, and so tell a failure that is old.
	reported := w.flushFailure.Load()
	err := w.flushSent(ctx)
	if errors.Is(err, ErrUndelivered) {
		if reported == err.Error() {
			return nil
		}
		w.flushFailure.Store(err.Error())
	}
	return err
}

func (w *Worker) flushSent(ctx context.Context) error {
	// The first flush to find its messages settled clears the sign for the others.
	w.flushes.Add(1)
	defer func() {
		if w.flushes.Add(-1) != 0 {
			w.poller.wake()
		}
	}()
	stats, err := w.Stats()
	for err == nil {
		err = w.handle.try(ErrTimedOut, func() C.hearsay_code {
			return C.hearsay_worker_flush_first(w.worker, C.uint64_t(stats.Sent), 0)
		})
		if err != ErrTimedOut {
			break
		}
		err = w.poller.wait(ctx, C.HEARSAY_FLUSH, nil)
	}
	return err
}
