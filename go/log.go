package hearsay

/*
#include <hearsay/hearsay.h>

#include <string.h>

// A call into C costs more than a short record.
enum { most_batched = 64 };
typedef struct {
  size_t count;
  size_t ends[most_batched];
  char bytes[16 << 10];
} record_batch;

// By value, since whatever Go passes a pointer to goes on the heap.
typedef struct { hearsay_code code; const char* bytes; size_t size; } last_record;

// Fills the batch with records that have come. One that does not fit follows those. An error after
// the first record is left to the next call, which meets it again.
static last_record read_records(hearsay_state_log* log, int64_t timeout_ns, record_batch* batch) {
  size_t end = 0;
  for (batch->count = 0; batch->count < most_batched; batch->ends[batch->count++] = end) {
    const void* bytes = 0;
    size_t size = 0;
    const hearsay_code code = hearsay_log_next(log, batch->count == 0 ? timeout_ns : 0, &bytes, &size);
    if (code != HEARSAY_OK) return (last_record){batch->count == 0 ? code : HEARSAY_OK, 0, 0};
    if (size > sizeof batch->bytes - end) return (last_record){code, (const char*)bytes, size};
    if (size != 0) memcpy(batch->bytes + end, bytes, size);
    end += size;
  }
  return (last_record){HEARSAY_OK, 0, 0};
}

// Given a void*, cgo would refuse bytes that lie in a struct with pointers.
static hearsay_code append_record(hearsay_state_log* log, const char* record, size_t size, int64_t timeout_ns) {
  return hearsay_log_append(log, record, size, timeout_ns);
}
*/
import "C"

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"
)

// MostRecordBytes is the limit on one record of a log.
const MostRecordBytes = C.HEARSAY_MOST_RECORD_BYTES

// How often a reader shows life while it hands out the records of a batch.
const lifeEvery = 10 * time.Millisecond

// A LogStream gives the records of one commit, oldest first. A worker or an observer has at most
// eight open, so the caller must close it.
type LogStream struct {
	owner Queries
	stamp Stamp
	waits line // A wait in the library holds the turn, so only one at a time may.
	turn  sync.Mutex
	log   *C.hearsay_state_log // Nil once it is closed.
	batch *C.record_batch
	ready [][]byte  // Read, and not yet given.
	shown time.Time // The last sign of life.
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
	l, replaces := &StateLog{LogStream{owner: w.Queries, waits: newLine()}}, version.c()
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
	l := &LogStream{owner: *q, waits: newLine()}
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
	if err := l.owner.handle.call(func() C.hearsay_code { return begin(&log) }); err != nil {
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
	return l.owner.handle.tryWaiting(routine, call)
}

// The first attempt does not wait, which spares the usual call a reading of the clock.
func (l *LogStream) wait(ctx context.Context, routine Code, call func(C.int64_t) C.hearsay_code) error {
	attempt := func(slice time.Duration) error {
		return l.try(routine, func() C.hearsay_code { return call(C.int64_t(slice)) })
	}
	if err := ended(ctx); err != nil {
		return err
	}
	// The library's own sentence says what was awaited.
	said := attempt(0)
	if !errors.Is(said, ErrTimedOut) {
		return said
	}
	err := l.waits.lead(ctx)
	if err == nil {
		defer l.waits.leave()
		err = inSlices(ctx, attempt)
	}
	if err == ErrTimedOut {
		return said
	}
	return err
}

// Stamp is that of the commit. It is not Known if the worker has no saved state.
func (l *LogStream) Stamp() Stamp { return l.stamp }

// Next gives the next record, or fails with ErrEmpty after the last. Only then are those that it
// gave a whole state. After the context's error it may be called again. A short record shares
// up to 16 KiB of memory with its neighbours, so copy one that is to outlive them for long.
func (l *LogStream) Next(ctx context.Context) (_ []byte, err error) {
	for err = ended(ctx); err == nil; err = l.wait(ctx, ErrEmpty, l.readMore) {
		if record, isReady := l.takeReady(); isReady {
			return record, nil
		}
	}
	return nil, err
}

func (l *LogStream) takeReady() (record []byte, isReady bool) {
	l.turn.Lock()
	defer l.turn.Unlock()
	if len(l.ready) == 0 {
		return nil, false
	}
	if time.Since(l.shown) > lifeEvery {
		_, _ = l.owner.Coverage() // Any call is a sign of life.
		l.shown = time.Now()
	}
	record, l.ready[0], l.ready = l.ready[0], nil, l.ready[1:]
	return record, true
}

func (l *LogStream) readMore(slice C.int64_t) C.hearsay_code {
	if len(l.ready) != 0 { // Another goroutine was first.
		return C.HEARSAY_OK
	}
	if l.batch == nil {
		l.batch = new(C.record_batch)
	}
	last := C.read_records(l.log, slice, l.batch)
	l.ready = make([][]byte, 0, l.batch.count+1)
	if ends := l.batch.ends[:l.batch.count]; len(ends) != 0 {
		all, start := C.GoBytes(unsafe.Pointer(&l.batch.bytes), C.int(ends[len(ends)-1])), C.size_t(0)
		for _, end := range ends {
			l.ready, start = append(l.ready, all[start:end:end]), end
		}
	}
	if last.size != 0 {
		l.ready = append(l.ready, C.GoBytes(unsafe.Pointer(last.bytes), C.int(last.size)))
	}
	return last.code
}

// Close frees it, and every call then fails with ErrClosed. What was committed is still saved.
func (l *LogStream) Close() {
	l.turn.Lock()
	defer l.turn.Unlock()
	C.hearsay_log_destroy(l.log)
	l.log, l.ready = nil, nil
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
	l.turn.Lock()
	hasUnread := len(l.ready) != 0
	l.turn.Unlock()
	if hasUnread {
		return fmt.Errorf("%w: read the log to its end before you rewrite it", ErrInvalidArgument)
	}
	return l.try(noCode, func() C.hearsay_code { return C.hearsay_log_begin_rewrite(l.log) })
}

// EndRewrite has the next commit drop every record from before the last BeginRewrite.
func (l *StateLog) EndRewrite() error {
	return l.try(noCode, func() C.hearsay_code { return C.hearsay_log_end_rewrite(l.log) })
}
