package hearsay

// #include <hearsay/hearsay.h>
// #include <stdlib.h>
import "C"

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// A ConfirmMode says how many messages may be unsettled, and which of them one Confirm covers.
type ConfirmMode uint8

const (
	// OneAtATime fails a receive with ErrUnsettled until the last message on its track is settled.
	OneAtATime ConfirmMode = C.HEARSAY_CONFIRM_ONE_AT_A_TIME
	// Manual is for batches: a Confirm covers that sender's earlier messages on that track too.
	Manual ConfirmMode = C.HEARSAY_CONFIRM_MANUAL
	// Individual is for several goroutines that handle messages at once.
	Individual ConfirmMode = C.HEARSAY_CONFIRM_INDIVIDUAL
)

// Options says which worker to open, and how.
type Options struct {
	Fleet        string // The fleet file, or the run folder.
	Name         string
	Confirm      ConfirmMode
	NewsAbout    []string // The third parties that News.Entries lists.
	NewsAboutAll bool
	// TakeOver does not wait for the worker's old machine to release it. If that runs, the
	// worker can be open on both. After Resume, only the new one can save.
	TakeOver   bool
	Join       bool   // Adds the name to the fleet if it is new, or moves the worker here.
	FreshQueue bool   // Fails back what an earlier incarnation left unread.
	Group      string // Puts the worker in this group, where it stays until another is named.
}

// A Worker is a named member of the fleet that sends and receives messages. It counts as alive
// while some goroutine calls it or waits in it, or while it is [Worker.BusyFor].
type Worker struct {
	Queries
	worker          *C.hearsay_worker
	id              WorkerID
	incarnation     Incarnation
	maxMessageBytes int
	maxUrgentBytes  int

	poller    *poller
	senders   channelLines
	receivers [3]line // By From.
	requests  endings
	outcomes  endings
	savers    line       // For waits for copies.
	copying   sync.Mutex // Each receive ends the last payload's life, so that must be copied first.
	rejecting sync.Mutex
	arrival   *C.hearsay_message
	closing   atomic.Bool

	flushes      atomic.Int32 // Under way.
	flushFailure atomic.Value // The words of the last ErrUndelivered that a flush gave.
}

// Open starts a new incarnation of a worker. It waits for this machine's agent until the context
// ends, and at a deadline fails with ErrNoAgent. The context has no effect afterwards.
func Open(ctx context.Context, options Options) (*Worker, error) {
	worker, err := options.open(ctx)
	if err != nil {
		return nil, err
	}
	w := &Worker{
		Queries:         Queries{queries: C.hearsay_worker_queries(worker), handle: new(handle)},
		worker:          worker,
		id:              WorkerID(C.hearsay_worker_self(worker)),
		incarnation:     Incarnation(C.hearsay_worker_incarnation(worker)),
		maxMessageBytes: int(C.hearsay_worker_max_message_bytes(worker)),
		maxUrgentBytes:  int(C.hearsay_worker_max_urgent_bytes(worker)),
		senders:         channelLines{lines: map[channel]*countedLine{}},
		receivers:       [3]line{newLine(), newLine(), newLine()},
		requests:        newEndings(C.HEARSAY_REPLIES, (*Worker).nextFinishedRequest, nil),
		outcomes:        newEndings(C.HEARSAY_WATCHED_OUTCOMES, (*Worker).nextWatchedOutcome, (*Worker).unwatchOutcome),
		savers:          make(line, mostSavers),
		arrival:         (*C.hearsay_message)(C.malloc(C.sizeof_hearsay_message)),
	}
	// It must not capture w, since a finalizer does not run on a cycle.
	h := w.handle
	w.poller, err = newPoller(C.hearsay_worker_fd(worker, 0), interests{
		set: func(interest uint) {
			_ = h.do(func() { C.hearsay_worker_fd(worker, C.unsigned(interest)) })
		},
		ready: func(interest uint) (ready uint) {
			_ = h.do(func() { ready = uint(C.hearsay_worker_ready(worker, C.unsigned(interest))) })
			return ready
		},
	})
	if err != nil {
		C.hearsay_worker_destroy(worker)
		return nil, err
	}
	w.countRefusals(0)
	return w, nil
}

func (o *Options) open(ctx context.Context) (worker *C.hearsay_worker, err error) {
	var text texts
	defer text.free()
	fleet, name, group := text.add(o.Fleet), text.add(o.Name), text.add(o.Group)
	// The options point to the list, so it must be in C's memory.
	about := (**C.char)(C.malloc(C.size_t(len(o.NewsAbout)+1) * C.size_t(unsafe.Sizeof(fleet))))
	defer C.free(unsafe.Pointer(about))
	for i, other := range o.NewsAbout {
		unsafe.Slice(about, len(o.NewsAbout))[i] = text.add(other)
	}
	if text.err != nil {
		return nil, text.err
	}
	var flags C.unsigned
	if o.TakeOver {
		flags |= C.HEARSAY_TAKE_OVER
	}
	if o.Join {
		flags |= C.HEARSAY_JOIN
	}
	if o.FreshQueue {
		flags |= C.HEARSAY_FRESH_QUEUE
	}
	if o.NewsAboutAll {
		flags |= C.HEARSAY_NEWS_ABOUT_ALL
	}
	options := C.hearsay_worker_options{
		size:             C.sizeof_hearsay_worker_options,
		fleet:            fleet,
		name:             name,
		confirm:          C.hearsay_confirm(o.Confirm),
		flags:            flags,
		news_about:       about,
		news_about_count: C.size_t(len(o.NewsAbout)),
		group:            group,
	}
	err = askPatiently(ctx, func() error {
		return check(noCode, func() C.hearsay_code {
			return unlessCancelled(ctx, func() C.hearsay_code { return C.hearsay_worker_open_with(&options, &worker) })
		})
	})
	return worker, err
}

// address is for the calls that each message makes. To check a pointer, cgo allocates.
func (w *Worker) address() C.uintptr_t { return C.uintptr_t(uintptr(unsafe.Pointer(w.worker))) }

// ID is this worker's own.
func (w *Worker) ID() WorkerID { return w.id }

// Incarnation is this start's number.
func (w *Worker) Incarnation() Incarnation { return w.incarnation }

// MaxMessageBytes is the fleet's limit on a payload.
func (w *Worker) MaxMessageBytes() int { return w.maxMessageBytes }

// MaxUrgentBytes is the limit on an urgent message, a request or a reply.
func (w *Worker) MaxUrgentBytes() int { return w.maxUrgentBytes }

// Tick records a local event, which is always a new one.
func (w *Worker) Tick() (Stamp, error) {
	var stamp C.hearsay_stamp
	err := w.handle.call(func() C.hearsay_code { return C.hearsay_worker_tick(w.worker, &stamp) })
	return stampOf(stamp), err
}

// BusyFor says that the worker may make no call for this long, up to a day. 0 ends it early.
func (w *Worker) BusyFor(span time.Duration) error {
	return w.handle.call(func() C.hearsay_code { return C.hearsay_worker_busy_for(w.worker, C.int64_t(span)) })
}

// Stats has a worker's counts of messages, and its memory.
type Stats struct {
	Sent               uint64
	Received           uint64
	Refused            uint64
	Unread             uint64 // In this worker's queue, on disk included.
	SendBufferBytes    uint64
	SendBufferCapacity uint64
	SharedMemoryBytes  uint64
}

// Stats works after Close too.
func (w *Worker) Stats() (Stats, error) {
	var s C.hearsay_stats
	err := w.handle.do(func() { s = C.hearsay_worker_stats(w.worker) })
	return Stats{
		Sent:               uint64(s.sent),
		Received:           uint64(s.received),
		Refused:            uint64(s.refused),
		Unread:             uint64(s.unread),
		SendBufferBytes:    uint64(s.send_buffer_bytes),
		SendBufferCapacity: uint64(s.send_buffer_capacity),
		SharedMemoryBytes:  uint64(s.shared_memory_bytes),
	}, err
}
