package hearsay_test

import (
	"context"
	"testing"
	"time"

	"hearsay"
)

func TestEachGoroutineGetsTheOutcomeOfItsOwnMessage(t *testing.T) {
	f := newFleet(t, "--delivery-timeout=5min")
	w0, w1, stuck := f.open("w0"), f.open("w1"), f.open("w3")
	unread := f.send(w0, stuck, "")
	f.fails(errorOf(w0.WaitForOutcome(f.soon(), unread)), hearsay.ErrTimedOut)
	f.fails(errorOf(w0.WaitForOutcome(f.cancelledSoon(), unread)), context.Canceled)

	expect := func(id hearsay.MessageID, want hearsay.Fate) <-chan error {
		return inBackground(func() error {
			fate, err := w0.WaitForOutcome(f.ctx, id)
			if fate != want {
				t.Errorf("%v was %v, and not %v", id, fate, want)
			}
			return err
		})
	}
	last := expect(unread, hearsay.Delivered)
	var waits []<-chan error
	fateOf := func(id hearsay.MessageID) hearsay.Fate {
		if id.Number%4 == 0 {
			return hearsay.Unknown
		}
		return hearsay.Delivered
	}
	for count := 0; count < 200; count++ {
		id := f.send(w0, w1, "")
		waits = append(waits, expect(id, fateOf(id)), expect(id, fateOf(id)))
	}
	for count := 0; count < 200; count++ {
		if id := must(w1.Receive(f.ctx)).ID; fateOf(id) == hearsay.Unknown {
			check(w1.Reject(id))
		} else {
			check(w1.Confirm(id))
		}
		must(w0.Outcomes())
	}
	for _, wait := range waits {
		check(<-wait)
	}

	closed := inBackground(func() error { return w0.Close(f.ctx) })
	f.eventually(func() bool { return errorOf(w0.Tick()) != nil })
	f.take(stuck)
	check(<-last)
	f.fails(<-closed, hearsay.ErrUndelivered)
	check(<-expect(unread, hearsay.Delivered))
	unread.Number++
	f.fails(errorOf(w0.WaitForOutcome(f.ctx, unread)), hearsay.ErrInvalidArgument)
}

// A goroutine asks its context for Done each time that it goes back to sleep.
type countingContext struct {
	context.Context
	sleeps *int
}

func (c countingContext) Done() <-chan struct{} {
	*c.sleeps++
	return c.Context.Done()
}

func TestAReplyWakesNoGoroutineThatWaitsForSomethingElse(t *testing.T) {
	const requests = 400
	f := newFleet(t, "--delivery-timeout=5min")
	w0, server := f.open("w0"), f.open("w2")
	go func() {
		for message, err := server.Receive(f.ctx); err == nil; message, err = server.Receive(f.ctx) {
			time.Sleep(300 * time.Microsecond)
			_, _ = server.Reply(f.ctx, message.ID, nil), server.Confirm(message.ID)
		}
	}()
	f.send(w0, f.open("w1"), "")
	ctx, cancel := context.WithCancel(f.ctx)
	began := time.Now()
	var sleeps [2]int
	flushed := inBackground(func() error { return w0.Flush(countingContext{ctx, &sleeps[0]}) })
	received := inBackground(func() error { return errorOf(w0.Receive(countingContext{ctx, &sleeps[1]})) })
	for count := 0; count < requests; count++ {
		must(w0.Request(f.ctx, server.ID(), nil))
	}
	cancel()
	f.fails(<-flushed, context.Canceled)
	f.fails(<-received, context.Canceled)
	t.Log(sleeps)
	for _, count := range sleeps {
		if byTimers := 3 * int(time.Since(began)/(100*time.Millisecond)); count-byTimers > requests/2 {
			t.Errorf("%d requests woke a goroutine %d times", requests, count)
		}
	}
}
