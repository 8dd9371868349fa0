package hearsay

/*
#include <hearsay/hearsay.h>
#include <time.h>

static int64_t monotonic_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * HEARSAY_SECOND + now.tv_nsec;
}

// A result that C wrote through a pointer would cost an allocation.
static hearsay_sent send_one(uintptr_t worker, hearsay_worker_id peer, const char* payload,
                             size_t size, int64_t timeout, hearsay_send_options options) {
  hearsay_sent sent = {0};
  sent.code = hearsay_worker_send_with((hearsay_worker*)worker, peer, payload, size, timeout,
                                       &options, &sent.id);
  return sent;
}

// Given a void*, cgo would refuse bytes that lie in a struct with pointers.
static hearsay_code send_to_all(hearsay_worker* worker, const hearsay_worker_id* peers, size_t count,
                                const char* payload, size_t size, int64_t timeout,
                                hearsay_send_options options, hearsay_sent* sent) {
  return hearsay_worker_send_to_all_with(worker, peers, count, payload, size, timeout, &options, sent);
}
*/
import "C"

import (
	"context"
	"errors"
	"time"
)

// SendOptions is the optional last argument of a send.
type SendOptions struct {
	// After Expires, if it is set, the message is never handed over, and ends as NotDelivered.
	// The exception is a machine whose clocks stood still, until it hears a neighbour.
	Expires time.Time
	Tag     uint64 // The receiver finds it in Message.Tag.
	Urgent  bool   // It passes any backlog of ordinary messages, and may have MaxUrgentBytes.
}

func optionsOf[T any](given []T) (options T, err error) {
	if len(given) > 1 {
		return options, &failure{ErrInvalidArgument, "a call takes at most one set of options"}
	}
	if len(given) == 1 {
		options = given[0]
	}
	return options, nil
}

func (o *SendOptions) c() C.hearsay_send_options {
	options := C.hearsay_send_options{size: C.sizeof_hearsay_send_options, tag: C.uint64_t(o.Tag)}
	if o.Urgent {
		options.flags |= C.HEARSAY_SEND_URGENT
	}
	if !o.Expires.IsZero() {
		options.flags |= C.HEARSAY_SEND_EXPIRING_AT
		options.lifetime_ns = onMonotonicClock(o.Expires)
	}
	return options
}

// onMonotonicClock is never late, and never negative, which to C means for ever. A pause between
// the readings of the two clocks would make it early, so they are then taken again.
func onMonotonicClock(moment time.Time) C.int64_t {
	const century = 100 * 365 * 24 * time.Hour
	for tries := 1; ; tries++ {
		start := time.Now()
		now, left := C.monotonic_ns(), time.Until(moment)
		if left <= 0 {
			return 0
		}
		if left > century {
			left = century
		}
		if time.Since(start) < 100*time.Microsecond || tries == 8 {
			return now + C.int64_t(left)
		}
	}
}

const (
	// An attempt with any timeout at all keeps smaller sends from taking the room that it awaits.
	keepingPlace C.int64_t = 2
	// Another goroutine's send clears the sign of room, so one that waits also looks by itself.
	roomSlice = 10 * time.Millisecond
)

// TrySend copies the payload and accepts the message, which will end in exactly one outcome. If
// the channel is full it fails with ErrNoRoom.
func (w *Worker) TrySend(peer WorkerID, payload []byte, options ...SendOptions) (MessageID, error) {
	id, err := w.attemptSend(peer, payload, 0, options)
	if err == ErrTimedOut {
		w.countRefusals(1)
		err = ErrNoRoom
	}
	return id, err
}

// Send is [Worker.TrySend], but waits for room.
func (w *Worker) Send(ctx context.Context, peer WorkerID, payload []byte, options ...SendOptions) (MessageID, error) {
	if err := ended(ctx); err != nil {
		return MessageID{}, err
	}
	id, err := w.attemptSend(peer, payload, 0, options)
	if err != ErrTimedOut {
		return id, err
	}
	to := channel{peer, TrackOrdinary}
	if len(options) == 1 && options[0].Urgent {
		to.track = TrackUrgent
	}
	err = w.sendInTurn(ctx, to, func() error {
		id, err = w.attemptSend(peer, payload, keepingPlace, options)
		return err
	})
	return id, err
}

// sendInTurn waits in the channel's line, and then repeats an attempt while it gives a bare ErrTimedOut.
func (w *Worker) sendInTurn(ctx context.Context, to channel, attempt func() error) (err error) {
	over := w.senders.inTurn(ctx, to, func() error {
		return w.awaitRoom(ctx, func() bool {
			err = attempt()
			return err != ErrTimedOut
		})
	})
	if over != nil {
		w.countRefusals(1)
		return over
	}
	return err
}

// attemptSend gives a bare ErrTimedOut for lack of room.
func (w *Worker) attemptSend(peer WorkerID, payload []byte, timeout C.int64_t, given []SendOptions) (MessageID, error) {
	options, err := optionsOf(given)
	if err != nil {
		return MessageID{}, err
	}
	var sent C.hearsay_sent
	err = w.whileOpen(ErrTimedOut, func() C.hearsay_code {
		sent = C.send_one(w.address(), peer.c(), lend[C.char](payload), C.size_t(len(payload)), timeout, options.c())
		return sent.code
	})
	return messageIDOf(sent.id), err
}

// awaitRoom repeats an attempt until it says that it is over.
func (w *Worker) awaitRoom(ctx context.Context, attempt func() bool) error {
	retry := time.NewTicker(roomSlice)
	defer retry.Stop()
	for !attempt() {
		if err := w.poller.wait(ctx, C.HEARSAY_ROOM, retry.C); err != nil {
			return err
		}
	}
	return nil
}

// countRefusals counts a send once, however many attempts it made.
func (w *Worker) countRefusals(count int) {
	_ = w.handle.do(func() { C.hearsay_worker_count_refusals(w.worker, C.uint64_t(count)) })
}

// Sent is one peer's part of a send to many: an id, or why there is none.
type Sent struct {
	ID  MessageID
	Err error
}

// TrySendToAll sends one payload to each of the peers, and keeps it once. The results are in their
// order.
func (w *Worker) TrySendToAll(peers []WorkerID, payload []byte, options ...SendOptions) []Sent {
	f := w.newFanout(peers, payload, options)
	f.attempt(0)
	f.refuseRest(ErrNoRoom)
	return f.results
}

// SendToAll is [Worker.TrySendToAll], but waits for the channels that have no room. The others do
// not wait for them, and keep their messages if the context ends.
func (w *Worker) SendToAll(ctx context.Context, peers []WorkerID, payload []byte, options ...SendOptions) []Sent {
	f := w.newFanout(peers, payload, options)
	if err := ended(ctx); err != nil {
		f.failRest(err)
	} else if !f.attempt(0) {
		f.refuseRest(w.awaitRoom(ctx, func() bool { return f.attempt(keepingPlace) }))
	}
	return f.results
}

// A fanout is one send to many, which may take several attempts.
type fanout struct {
	w       *Worker
	peers   []WorkerID
	payload []byte
	options SendOptions
	results []Sent
	left    []int // The indices of the peers that have had no room so far.
}

func (w *Worker) newFanout(peers []WorkerID, payload []byte, given []SendOptions) *fanout {
	options, err := optionsOf(given)
	f := &fanout{w, peers, payload, options, make([]Sent, len(peers)), make([]int, len(peers))}
	for i := range f.left {
		f.left[i] = i
	}
	if err != nil {
		f.failRest(err)
	}
	return f
}

// attempt reports whether every result is final.
func (f *fanout) attempt(timeout C.int64_t) bool {
	peers, sent := make([]C.hearsay_worker_id, len(f.left)), make([]C.hearsay_sent, len(f.left))
	for i, index := range f.left {
		peers[i], sent[i].code = f.peers[index].c(), C.HEARSAY_CLOSED
	}
	first := f.w.whileOpen(ErrNoRoom, func() C.hearsay_code {
		return C.send_to_all(f.w.worker, lend[C.hearsay_worker_id](peers), C.size_t(len(peers)),
			lend[C.char](f.payload), C.size_t(len(f.payload)), timeout, f.options.c(), lend[C.hearsay_sent](sent))
	})
	left := f.left[:0]
	for i, index := range f.left {
		switch code := Code(sent[i].code); {
		case code == noCode:
			f.results[index].ID = messageIDOf(sent[i].id)
		case code == ErrNoRoom || code == ErrTimedOut:
			left = append(left, index)
		case errors.Is(first, code): // The library has a sentence only for the first refusal.
			f.results[index].Err, first = first, nil
		default:
			f.results[index].Err = code
		}
	}
	f.left = left
	return len(left) == 0
}

func (f *fanout) refuseRest(err error) {
	if len(f.left) > 0 {
		f.w.countRefusals(len(f.left))
		f.failRest(err)
	}
}

func (f *fanout) failRest(err error) {
	for _, index := range f.left {
		f.results[index].Err = err
	}
	f.left = nil
}
