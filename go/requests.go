package hearsay

/*
#include <hearsay/hearsay.h>

// Given a void*, cgo would refuse bytes that lie in a struct with pointers.
static hearsay_sent send_request(uintptr_t worker, hearsay_worker_id peer, const char* payload,
                                 size_t size, int64_t timeout, hearsay_send_options options) {
  hearsay_sent sent = {0};
  sent.code = hearsay_worker_send_request((hearsay_worker*)worker, peer, payload, size, timeout,
                                          &options, &sent.id);
  return sent;
}

static hearsay_code reply_within(uintptr_t worker, hearsay_message_id request, const char* payload,
                                 size_t size, int64_t timeout) {
  if (timeout == 0) return hearsay_worker_try_reply((hearsay_worker*)worker, request, payload, size);
  return hearsay_worker_reply((hearsay_worker*)worker, request, payload, size, timeout);
}
*/
import "C"

import (
	"context"
	"unsafe"
)

// RequestOptions is the optional last argument of [Worker.Request].
type RequestOptions struct {
	Tag uint64
}

// A Reply answers one request. Its receiver knows all that its sender knew.
type Reply struct {
	Payload []byte
	Stamp   Stamp // The replier's event.
}

// Request sends an urgent message that expires at the context's deadline, and waits for its reply.
// It fails at once with ErrUndelivered if it never will be received, and is then safe to send again.
// After ErrUnanswered, or the end of the context, it may have been handled.
func (w *Worker) Request(ctx context.Context, peer WorkerID, payload []byte, options ...RequestOptions) (Reply, error) {
	chosen, err := optionsOf(options)
	if err == nil {
		err = ended(ctx)
	}
	if err != nil {
		return Reply{}, err
	}
	how := SendOptions{Tag: chosen.Tag}
	how.Expires, _ = ctx.Deadline()
	var sent C.hearsay_sent
	attempt := func(timeout C.int64_t) error {
		return w.whileOpen(ErrTimedOut, func() C.hearsay_code {
			sent = C.send_request(w.address(), peer.c(), lend[C.char](payload), C.size_t(len(payload)), timeout, how.c())
			return sent.code
		})
	}
	if err = attempt(0); err == ErrTimedOut {
		err = w.sendInTurn(ctx, channel{peer, TrackUrgent}, func() error { return attempt(keepingPlace) })
	}
	if err != nil {
		return Reply{}, err
	}
	return w.awaitReply(ctx, messageIDOf(sent.id))
}

// Reply answers a message that IsRequest, and waits for room to do so. A reply has no outcome.
func (w *Worker) Reply(ctx context.Context, request MessageID, payload []byte) error {
	if err := ended(ctx); err != nil {
		return err
	}
	if err := w.attemptReply(request, payload, 0, ErrNoRoom); err != ErrNoRoom {
		return err
	}
	return w.sendInTurn(ctx, channel{request.Sender, C.HEARSAY_TRACK_REPLY}, func() error {
		return w.attemptReply(request, payload, keepingPlace, ErrTimedOut)
	})
}

// TryReply is [Worker.Reply], but fails with ErrNoRoom if it would have to wait.
func (w *Worker) TryReply(request MessageID, payload []byte) error {
	err := w.attemptReply(request, payload, 0, ErrNoRoom)
	if err == ErrNoRoom {
		w.countRefusals(1)
	}
	return err
}

func (w *Worker) attemptReply(request MessageID, payload []byte, timeout C.int64_t, refusal Code) error {
	return w.whileOpen(refusal, func() C.hearsay_code {
		return C.reply_within(w.address(), request.c(), lend[C.char](payload), C.size_t(len(payload)), timeout)
	})
}

func (w *Worker) awaitReply(ctx context.Context, request MessageID) (reply Reply, err error) {
	err = w.await(ctx, &w.requests, request, func() error {
		reply, err = w.takeReply(request)
		return err
	})
	if err != nil {
		_ = w.handle.do(func() { C.hearsay_worker_cancel_request(w.worker, request.c()) })
	}
	return reply, err
}

func (w *Worker) nextFinishedRequest(id *C.hearsay_message_id) error {
	return w.whileOpen(ErrEmpty, func() C.hearsay_code { return C.hearsay_worker_next_finished_request(w.worker, id) })
}

// takeReply gives a bare ErrEmpty while the request stays open.
func (w *Worker) takeReply(request MessageID) (Reply, error) {
	var reply *C.hearsay_reply
	err := w.whileOpen(ErrEmpty, func() C.hearsay_code { return C.hearsay_worker_try_take_reply(w.worker, request.c(), &reply) })
	if err != nil {
		return Reply{}, err
	}
	defer C.hearsay_free(unsafe.Pointer(reply))
	return Reply{C.GoBytes(reply.payload, C.int(reply.size)), stampOf(reply.stamp)}, nil
}
