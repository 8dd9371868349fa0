package hearsay

// #include <hearsay/hearsay.h>
import "C"

import (
	"context"
	"sync"
	"time"
)

// A ChangeKind says what happened to a worker.
type ChangeKind uint8

// The kinds of change.
const (
	WentSilent     ChangeKind = C.HEARSAY_WENT_SILENT
	CameBack       ChangeKind = C.HEARSAY_CAME_BACK // The same incarnation shows life again.
	Started        ChangeKind = C.HEARSAY_STARTED
	Restarted      ChangeKind = C.HEARSAY_RESTARTED
	Missed         ChangeKind = C.HEARSAY_MISSED // Changes were lost: ask Silent for the present state.
	OptionalClosed ChangeKind = C.HEARSAY_OPTIONAL_CLOSED
)

func (k ChangeKind) String() string {
	return C.GoString(C.hearsay_change_kind_name(C.hearsay_change_kind(k)))
}

// A Change is one turn in a worker's life.
type Change struct {
	Kind        ChangeKind
	Worker      WorkerID
	Incarnation Incarnation
	Cause       Cause
	Age         time.Duration
}

// A Watch is a stream of changes, from the moment it was made. It may outlive what made it.
type Watch struct {
	handle  handle
	watch   *C.hearsay_watch
	reading sync.Mutex
	poller  *poller
}

// Watch opens a stream of changes, which the caller must close.
func (q *Queries) Watch() (*Watch, error) {
	var watch *C.hearsay_watch
	if err := q.handle.call(func() C.hearsay_code { return C.hearsay_watch_open(q.queries, &watch) }); err != nil {
		return nil, err
	}
	poller, err := newPoller(C.hearsay_watch_fd(watch), interests{})
	if err != nil {
		C.hearsay_watch_destroy(watch)
		return nil, err
	}
	return &Watch{watch: watch, poller: poller}, nil
}

// TryNext gives the next change, or fails with ErrEmpty if the reader has caught up.
func (w *Watch) TryNext() (Change, error) {
	w.reading.Lock()
	defer w.reading.Unlock()
	var c C.hearsay_change
	err := w.handle.try(ErrEmpty, func() C.hearsay_code { return C.hearsay_watch_try_next(w.watch, &c) })
	return Change{ChangeKind(c.kind), WorkerID(c.worker), Incarnation(c.incarnation), Cause(c.cause), time.Duration(c.age_ns)}, err
}

// Next waits for the next change.
func (w *Watch) Next(ctx context.Context) (Change, error) {
	err := ended(ctx)
	for ; err == nil; err = w.poller.wait(ctx, 0, nil) {
		if change, err := w.TryNext(); err != ErrEmpty {
			return change, err
		}
	}
	return Change{}, err
}

// Close frees the watch, and every call then fails with ErrClosed.
func (w *Watch) Close() {
	w.handle.destroy(func() { C.hearsay_watch_destroy(w.watch) })
	w.poller.close()
}
