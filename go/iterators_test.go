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

func TestALoopOverRecordsIsToldOfAClose(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	log := must(w0.OpenLog(f.ctx))
	defer log.Close()
	check(log.Append(f.ctx, []byte("a")))
	check(log.Append(f.ctx, []byte("b")))
	check(w0.WaitForCopies(f.ctx, must(log.Commit())))
	for _, closes := range []bool{false, true} {
		stream := must(w0.ReadLog(f.ctx, 0))
		var read []bool
		for _, err := range stream.Records(f.ctx) {
			if read = append(read, err == nil); closes {
				stream.Close()
			}
		}
		f.equal(read, []bool{true, !closes})
		stream.Close()
	}
}
