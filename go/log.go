package hearsay

/*
#include <hearsay/hearsay.h>

// By value, since whatever Go passes a pointer to goes on the heap.
typedef struct { hearsay_code code; const char* bytes; size_t size; } next_record;
static next_record read_record(hearsay_state_log* log, int64_t timeout_ns) {
  const void* bytes = 0;
  size_t size = 0;
  const hearsay_code code = hearsay_log_next(log, timeout_ns, &bytes, &size);
  return (next_record){code, (const char*)bytes, size};
}

// Given a void*, cgo would refuse bytes that lie in a struct with pointers.
static hearsay_code append_record(hearsay_state_log* log, const char* record, size_t size, int64_t timeout_ns) {
  return hearsay_log_append(log, record, size, timeout_ns);
}
*/
import "C"

import (
	"context"
	"sync"
	"time"
	"unsafe"
)

// MostRecordBytes is the limit on one record of a log.
const MostRecordBytes = C.HEARSAY_MOST_RECORD_BYTES

// A LogStream gives the records of one commit, oldest first. A worker or an observer has at most
// eight open, so the caller must close it.
type LogStream struct {
	owner *handle
	stamp Stamp
	turn  sync.Mutex
	log   *C.hearsay_state_log // Nil once it is closed.
}

// A StateLog is a worker's own log. It reads as the commit that it goes on from. Once a write has
// failed with ErrIO, open the worker again, and go on from what was saved.
type StateLog struct{ LogStream }

// OpenLog is [Worker.Resume] for state that is kept as a log, which is empty at first. An
// incarnation opens it once, and either commits or publishes. It fails with ErrIncompatible if the
// state was published.
func (w *Worker) OpenLog(ctx context.Context) (*StateLog, error) {
	return w.OpenLogReplacing(ctx, Stamp{})
}

// OpenLogReplacing gives an empty log, whose first commit replaces that version. It fails with
// ErrSuperseded if another is the newest.
func (w *Worker) OpenLogReplacing(ctx context.Context, version Stamp) (*StateLog, error) {
	l, replaces := &StateLog{LogStream{owner: w.handle}}, version.c()
	err := l.open(ctx, func(log **C.hearsay_state_log) C.hearsay_code {
		return C.hearsay_worker_open_log(w.worker, &replaces, log)
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

// ReadLog gives the newest commit of the subject's log, running or not. It waits until no saved
// commit can be later, and fails with ErrIncompatible if the state was published.
func (q *Queries) ReadLog(ctx context.Context, subject WorkerID) (*LogStream, error) {
	return q.ReadLogIncarnation(ctx, subject, 0)
}

// ReadLogIncarnation is [Queries.ReadLog] for the last commit of one incarnation.
func (q *Queries) ReadLogIncarnation(ctx context.Context, subject WorkerID, incarnation Incarnation) (*LogStream, error) {
	l := &LogStream{owner: q.handle}
	err := l.open(ctx, func(log **C.hearsay_state_log) C.hearsay_code {
		return C.hearsay_query_read_log(q.queries, subject.c(), C.uint64_t(incarnation), log)
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

func (l *LogStream) open(ctx context.Context, begin func(**C.hearsay_state_log) C.hearsay_code) error {
	var log *C.hearsay_state_log
	if err := l.owner.call(func() C.hearsay_code { return begin(&log) }); err != nil {
		return err
	}
	l.log = log
	var stamp C.hearsay_stamp
	err := l.wait(ctx, noCode, func(slice C.int64_t) C.hearsay_code { return C.hearsay_log_stamp(log, slice, &stamp) })
	if err != nil {
		l.Close()
	}
	l.stamp = stampOf(stamp)
	return err
}

func (l *LogStream) try(routine Code, call func() C.hearsay_code) error {
	l.turn.Lock()
	defer l.turn.Unlock()
	if l.log == nil {
		return ErrClosed
	}
	return l.owner.tryWaiting(routine, call)
}

// The first attempt does not wait, which spares the usual call a reading of the clock.
func (l *LogStream) wait(ctx context.Context, routine Code, call func(C.int64_t) C.hearsay_code) error {
	first := true
	return inSlices(ctx, func(slice time.Duration) error {
		if first {
			first, slice = false, 0
		}
		return l.try(routine, func() C.hearsay_code { return call(C.int64_t(slice)) })
	})
}

// Stamp is that of the commit. It is not Known if the worker has no saved state.
func (l *LogStream) Stamp() Stamp { return l.stamp }

// Next gives the next record, or fails with ErrEmpty after the last. Only then are those that it
// gave a whole state. After the context's error it may be called again.
func (l *LogStream) Next(ctx context.Context) (record []byte, err error) {
	err = l.wait(ctx, ErrEmpty, func(slice C.int64_t) C.hearsay_code {
		next := C.read_record(l.log, slice)
		if next.code == C.HEARSAY_OK {
			record = C.GoBytes(unsafe.Pointer(next.bytes), C.int(next.size))
		}
		return next.code
	})
	return record, err
}

// Close frees it, and every call then fails with ErrClosed. What was committed is still saved.
func (l *LogStream) Close() {
	l.turn.Lock()
	defer l.turn.Unlock()
	C.hearsay_log_destroy(l.log)
	l.log = nil
}

// Append copies the record, and waits for room if the disk is behind. It fails with ErrTooLarge
// over MostRecordBytes or the fleet's log_quota. After any error it has appended nothing.
func (l *StateLog) Append(ctx context.Context, record []byte) error {
	return l.wait(ctx, noCode, func(slice C.int64_t) C.hearsay_code {
		return C.append_record(l.log, lend[C.char](record), C.size_t(len(record)), slice)
	})
}

// Commit makes all that has been appended one version, for [Worker.WaitForCopies].
func (l *StateLog) Commit() (Stamp, error) {
	var stamp C.hearsay_stamp
	err := l.try(noCode, func() C.hearsay_code { return C.hearsay_log_commit(l.log, &stamp) })
	return stampOf(stamp), err
}

// WantsRewrite says whether the log has doubled since it was opened or rewritten, or is near a
// limit.
func (l *StateLog) WantsRewrite() bool {
	l.turn.Lock()
	defer l.turn.Unlock()
	return l.log != nil && bool(C.hearsay_log_wants_rewrite(l.log))
}

// BeginRewrite comes before the whole state is appended again. Other appends and commits may come
// between it and EndRewrite. The log must have been read to its end.
func (l *StateLog) BeginRewrite() error {
	return l.try(noCode, func() C.hearsay_code { return C.hearsay_log_begin_rewrite(l.log) })
}

// EndRewrite has the next commit drop every record from before the last BeginRewrite.
func (l *StateLog) EndRewrite() error {
	return l.try(noCode, func() C.hearsay_code { return C.hearsay_log_end_rewrite(l.log) })
}
