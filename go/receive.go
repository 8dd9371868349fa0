package hearsay

/*
#include <hearsay/hearsay.h>

static hearsay_code receive_one(uintptr_t worker, hearsay_from from, uintptr_t message) {
  return hearsay_worker_receive_from((hearsay_worker*)worker, from, 0, (hearsay_message*)message);
}

static hearsay_code confirm_one(uintptr_t worker, hearsay_message_id id) {
  return hearsay_worker_confirm((hearsay_worker*)worker, id);
}
*/
import "C"

import (
	"context"
	"time"
	"unsafe"
)

// A Verdict says whether a sender knew anything newer than its receiver about third parties.
type Verdict uint8

// The verdicts.
const (
	NothingNewer Verdict = C.HEARSAY_NOTHING_NEWER
	Newer        Verdict = C.HEARSAY_NEWER
	CannotTell   Verdict = C.HEARSAY_CANNOT_TELL
)

// A NewsEntry has the receiver's stamp for a third party just before and after a message arrived.
type NewsEntry struct {
	Worker        WorkerID
	Before, After Stamp
}

// News is what a message taught its receiver.
type News struct {
	Verdict    Verdict
	Count      int         // About how many workers, where the verdict is Newer.
	Exact      bool        // The message carried the sender's own row, no more and no less.
	Entries    []NewsEntry // Those of Options.NewsAbout that rose, in order of id.
	EntriesCut bool        // Some rises go unnamed, so ask Knows.
}

// A Message must be settled, by [Worker.Confirm] or [Worker.Reject].
type Message struct {
	ID        MessageID
	Sender    WorkerID
	Stamp     Stamp  // The sender's event for this send.
	SendCount uint64 // From 1, over all channels of the sender's incarnation.
	News      News
	Payload   []byte        // The caller's own copy.
	Tag       uint64        // From the sender's options.
	Waited    time.Duration // From the send until this receive, or UnknownAge.
	IsRequest bool          // Answer it with [Worker.Reply], and then settle it.
	// This machine cannot rule out a pause of its clocks, in which the message has expired.
	MayHaveExpired bool
}

// From says which queues a receive covers. With OneAtATime, each may have one message unsettled.
type From uint8

// FromAny takes urgent messages first, but an ordinary one after every 16.
const (
	FromAny      From = C.HEARSAY_FROM_ANY
	FromOrdinary From = C.HEARSAY_FROM_ORDINARY
	FromUrgent   From = C.HEARSAY_FROM_URGENT
)

var interestIn = [...]uint{
	FromAny:      C.HEARSAY_MESSAGES,
	FromOrdinary: C.HEARSAY_ORDINARY_MESSAGES,
	FromUrgent:   C.HEARSAY_URGENT_MESSAGES,
}

// TryReceive gives the next message, or fails with ErrEmpty.
func (w *Worker) TryReceive() (Message, error) { return w.TryReceiveFrom(FromAny) }

// TryReceiveFrom is [Worker.TryReceive] for one track.
func (w *Worker) TryReceiveFrom(from From) (message Message, err error) {
	if err = w.attemptReceive(from, &message); err == ErrTimedOut {
		err = ErrEmpty
	}
	return message, err
}

// Receive waits for the next message. After [Worker.StopReceiving] it fails with ErrEmpty once the
// queue is drained.
func (w *Worker) Receive(ctx context.Context) (Message, error) { return w.ReceiveFrom(ctx, FromAny) }

// ReceiveFrom is [Worker.Receive] for one track.
func (w *Worker) ReceiveFrom(ctx context.Context, from From) (message Message, err error) {
	err = w.ReceiveFromInto(ctx, from, &message)
	return message, err
}

// ReceiveInto is [Worker.Receive], but reuses the memory of message.Payload. On failure the message
// is unchanged.
func (w *Worker) ReceiveInto(ctx context.Context, message *Message) error {
	return w.ReceiveFromInto(ctx, FromAny, message)
}

// ReceiveFromInto is [Worker.ReceiveInto] for one track.
func (w *Worker) ReceiveFromInto(ctx context.Context, from From, message *Message) error {
	if err := ended(ctx); err != nil {
		return err
	}
	if err := w.attemptReceive(from, message); err != ErrTimedOut {
		return err
	}
	if err := w.receivers[from].lead(ctx); err != nil {
		return err
	}
	defer w.receivers[from].leave()
	for {
		if err := w.attemptReceive(from, message); err != ErrTimedOut {
			return err
		}
		if err := w.poller.wait(ctx, interestIn[from], nil); err != nil {
			return err
		}
	}
}

// attemptReceive gives a bare ErrTimedOut if a message may yet come.
func (w *Worker) attemptReceive(from From, into *Message) error {
	w.copying.Lock()
	defer w.copying.Unlock()
	// Abandon waits for this lock too, which spares each message the handle's.
	if w.closing.Load() {
		return ErrClosed
	}
	return check(ErrTimedOut, func() C.hearsay_code {
		code := C.receive_one(w.address(), C.hearsay_from(from), C.uintptr_t(uintptr(unsafe.Pointer(w.arrival))))
		if code == C.HEARSAY_OK {
			into.copyFrom(w.arrival)
		}
		return code
	})
}

func (m *Message) copyFrom(from *C.hearsay_message) {
	m.ID = messageIDOf(from.id)
	m.Sender = WorkerID(from.sender)
	m.Stamp = stampOf(from.stamp)
	m.SendCount = uint64(from.send_count)
	m.News = News{
		Verdict:    Verdict(from.news.verdict),
		Count:      int(from.news.count),
		Exact:      bool(from.news.exact),
		Entries:    list(from.news.entries, from.news.entry_count, newsEntryOf),
		EntriesCut: bool(from.news.entries_cut),
	}
	m.Payload = append(m.Payload[:0], unsafe.Slice((*byte)(from.payload), from.size)...)
	m.Tag = uint64(from.tag)
	m.Waited = time.Duration(from.waited_ns)
	m.IsRequest = bool(from.is_request)
	m.MayHaveExpired = bool(from.may_have_expired)
}

func newsEntryOf(e *C.hearsay_news_entry) NewsEntry {
	return NewsEntry{WorkerID(e.worker), stampOf(e.before), stampOf(e.after)}
}

// Confirm says that a message's work is done. Nothing else gives its sender Delivered.
func (w *Worker) Confirm(id MessageID) error {
	return w.handle.call(func() C.hearsay_code { return C.confirm_one(w.address(), id.c()) })
}

// Reject says that a message's work failed. Its sender gets Unknown, and it is not delivered again.
func (w *Worker) Reject(id MessageID) error {
	return w.reject(func() C.hearsay_code { return C.hearsay_worker_reject(w.worker, id.c()) })
}

// RejectAll rejects every message that is unsettled, for a program that has lost track of one.
func (w *Worker) RejectAll() error {
	return w.reject(func() C.hearsay_code { return C.hearsay_worker_reject_all(w.worker) })
}

// reject has a line of its own, since a burst of rejections may wait for the agent.
func (w *Worker) reject(call func() C.hearsay_code) error {
	w.rejecting.Lock()
	defer w.rejecting.Unlock()
	return w.handle.callWaiting(call)
}
