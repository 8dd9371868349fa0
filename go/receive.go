package hearsay

/*
#include <hearsay/hearsay.h>

static hearsay_code receive_one(uintptr_t worker, uintptr_t message) {
  return hearsay_worker_receive((hearsay_worker*)worker, 0, (hearsay_message*)message);
}

static hearsay_code confirm_one(uintptr_t worker, hearsay_message_id id) {
  return hearsay_worker_confirm((hearsay_worker*)worker, id);
}
*/
import "C"

import (
	"context"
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
	Payload   []byte // The caller's own copy.
	// It has expired if this machine was paused for as long as a neighbour's clock suggests.
	MayHaveExpired bool
}

// TryReceive gives the next message, or fails with ErrEmpty.
func (w *Worker) TryReceive() (message Message, err error) {
	if err = w.attemptReceive(&message); err == ErrTimedOut {
		err = ErrEmpty
	}
	return message, err
}

// Receive waits for the next message. After [Worker.StopReceiving] it fails with ErrEmpty once the
// queue is drained.
func (w *Worker) Receive(ctx context.Context) (message Message, err error) {
	err = w.ReceiveInto(ctx, &message)
	return message, err
}

// ReceiveInto is [Worker.Receive], but reuses the memory of message.Payload. On failure the message
// is unchanged.
func (w *Worker) ReceiveInto(ctx context.Context, message *Message) error {
	if err := ended(ctx); err != nil {
		return err
	}
	if err := w.attemptReceive(message); err != ErrTimedOut {
		return err
	}
	if err := w.receivers.lead(ctx); err != nil {
		return err
	}
	defer w.receivers.leave()
	for {
		if err := w.attemptReceive(message); err != ErrTimedOut {
			return err
		}
		if err := w.poller.wait(ctx, C.HEARSAY_MESSAGES, nil); err != nil {
			return err
		}
	}
}

// attemptReceive gives a bare ErrTimedOut if a message may yet come.
func (w *Worker) attemptReceive(into *Message) error {
	w.copying.Lock()
	defer w.copying.Unlock()
	// Abandon waits for this lock too, which spares each message the handle's.
	if w.closing.Load() {
		return ErrClosed
	}
	return check(ErrTimedOut, func() C.hearsay_code {
		code := C.receive_one(w.address(), C.uintptr_t(uintptr(unsafe.Pointer(w.arrival))))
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
	return w.handle.call(func() C.hearsay_code { return C.hearsay_worker_reject(w.worker, id.c()) })
}

// RejectAll rejects every message that is unsettled, for a program that has lost track of one.
func (w *Worker) RejectAll() error {
	return w.handle.call(func() C.hearsay_code { return C.hearsay_worker_reject_all(w.worker) })
}

// StopReceiving takes no more messages into the queue, so that the rest can be drained.
func (w *Worker) StopReceiving() error {
	return w.handle.do(func() { C.hearsay_worker_stop_receiving(w.worker) })
}
