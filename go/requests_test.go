package hearsay_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"hearsay"
)

// echo answers requests until the worker ends. It rejects "bad", and only confirms "ignore".
func (f *fleet) echo(w *hearsay.Worker) {
	inBackground(func() error {
		for {
			request, err := w.ReceiveFrom(f.ctx, hearsay.FromUrgent)
			if err != nil {
				return err
			}
			if text := string(request.Payload); text == "bad" {
				_ = w.Reject(request.ID)
			} else if text != "ignore" {
				_ = w.Reply(f.ctx, request.ID, request.Payload)
			}
			_ = w.Confirm(request.ID)
		}
	})
}

func TestAnUrgentMessageComesFirstWithItsTagAndItsWait(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	slow := w0.SendToAll(f.ctx, []hearsay.WorkerID{w1.ID()}, nil, hearsay.SendOptions{Tag: 3})[0].ID
	fast := must(w0.Send(f.ctx, w1.ID(), nil, hearsay.SendOptions{Tag: 1<<64 - 1, Urgent: true}))
	f.eventually(func() bool { return must(w1.Stats()).Unread == 2 })
	time.Sleep(100 * time.Millisecond)
	first := must(w1.TryReceive())
	f.equal([]any{first.ID, first.Tag, first.IsRequest}, []any{fast, uint64(1<<64 - 1), false})
	f.equal([]any{fast.Track.String(), first.Waited > 80*time.Millisecond}, []any{"urgent", true})
	f.fails(errorOf(w1.TryReceive()), hearsay.ErrUnsettled)
	second := must(w1.TryReceiveFrom(hearsay.FromOrdinary))
	f.equal([]any{second.ID, second.Tag}, []any{slow, uint64(3)})
	f.fails(errorOf(w1.ReceiveFrom(f.ctx, 9)), hearsay.ErrInvalidArgument)
}

func TestGoroutinesGetTheirOwnRepliesWhileASendWaitsForRoom(t *testing.T) {
	f := newFleetFile(t)
	settings := "[settings]\nspill_quota = \"16MiB\"\ndelivery_timeout = \"120s\""
	check(os.WriteFile(f.file, bytes.Replace(must(os.ReadFile(f.file)), []byte("[settings]"), []byte(settings), 1), 0o644))
	f.start("m0")
	f.start("m1")
	w0, w1 := f.open("w0"), f.open("w1")
	large := make([]byte, w0.MaxMessageBytes())
	f.eventually(func() bool {
		return errorOf(w0.Send(f.soon(), w1.ID(), large)) != nil && must(w1.Stats()).Unread >= 15
	})
	inBackground(func() (err error) {
		for err == nil {
			_, err = w0.Send(f.ctx, w1.ID(), large)
		}
		return err
	})
	must(w1.ReceiveFrom(f.ctx, hearsay.FromOrdinary))
	f.echo(w1)
	var askers []<-chan error
	for i := 0; i < 2000; i++ {
		payload := []byte(fmt.Sprint(i))
		if i%50 == 0 {
			payload = append(payload, large[len(payload):w0.MaxUrgentBytes()]...)
		}
		askers = append(askers, inBackground(func() error {
			reply, err := w0.Request(f.ctx, w1.ID(), payload)
			if err == nil && !bytes.Equal(reply.Payload, payload) {
				err = fmt.Errorf("%.4s got the reply for %.4s", payload, reply.Payload)
			}
			return err
		}))
	}
	for _, asker := range askers {
		f.equal(<-asker, nil)
	}
}

func TestARequestEndsForItsOwnReasonAndHarmsNoOther(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	f.echo(w1)
	ask := func(ctx context.Context, text string) error { return errorOf(w0.Request(ctx, w1.ID(), []byte(text))) }
	f.fails(ask(f.cancelledSoon(), "ignore"), context.Canceled)
	ignored := func() error { return ask(context.Background(), "ignore") }
	first, second := inBackground(ignored), inBackground(ignored)
	brief, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	f.fails(ask(brief, "ignore"), context.DeadlineExceeded)
	f.fails(ask(f.ctx, "bad"), hearsay.ErrUnanswered)
	f.fails(ask(f.ctx, string(make([]byte, w0.MaxUrgentBytes()+1))), hearsay.ErrTooLarge)
	f.fails(errorOf(w0.Request(f.ctx, must(w0.Find("w3")), nil)), hearsay.ErrUndelivered)
	f.equal(ask(f.ctx, "good"), nil)
	check(w0.Close(f.ctx))
	f.fails(<-first, hearsay.ErrClosed)
	f.fails(<-second, hearsay.ErrClosed)
}

func TestARequestHasItsTagAndItsReplyItsStamp(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	var reply hearsay.Reply
	asked := inBackground(func() (err error) {
		reply, err = w0.Request(f.ctx, w1.ID(), nil, hearsay.RequestOptions{Tag: 7})
		return err
	})
	request := f.take(w1)
	f.equal([]any{request.IsRequest, request.Tag}, []any{true, uint64(7)})
	before := must(w1.Tick())
	check(w1.TryReply(request.ID, nil))
	check(<-asked)
	f.equal(reply.Stamp.Before(before), false)
}

func TestRequestsAreServedWhileOrdinaryMessagesDrain(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	f.echo(w1)
	for _, stop := range []func(...hearsay.From) error{w1.StopForSuccessor, w1.StopReceiving} {
		check(stop(hearsay.FromOrdinary))
		f.fails(errorOf(w1.ReceiveFrom(f.ctx, hearsay.FromOrdinary)), hearsay.ErrEmpty)
		f.equal(string(must(w0.Request(f.ctx, w1.ID(), []byte("hi"))).Payload), "hi")
	}
}
