//go:build go1.23

package hearsay_test

import (
	"context"
	"testing"
)

func TestALoopEndsWithItsContextOrOnceDrained(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	var errs []error
	for _, err := range w0.Messages(f.cancelledSoon()) {
		errs = append(errs, err)
	}
	f.equal(errs, []error{context.Canceled})

	f.send(w0, w0, "a")
	f.send(w0, w0, "b")
	f.eventually(func() bool { return must(w0.Stats()).Unread == 2 })
	check(w0.StopReceiving())
	var read []byte
	for message, err := range w0.Messages(f.ctx) {
		check(err)
		read = append(read, message.Payload...)
		check(w0.Confirm(message.ID))
	}
	f.equal(string(read), "ab")
}
