package hearsay_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"hearsay"
)

func (f *fleet) records(log *hearsay.LogStream) (all []string) {
	for {
		record, err := log.Next(f.ctx)
		if errors.Is(err, hearsay.ErrEmpty) {
			return all
		}
		check(err)
		all = append(all, string(record))
	}
}

func (f *fleet) readLog(w *hearsay.Worker, subject hearsay.WorkerID) []string {
	log := must(w.ReadLog(f.ctx, subject))
	defer log.Close()
	return f.records(log)
}

func TestALogIsResumedAndRewritten(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	log := must(w0.OpenLog(f.ctx))
	f.equal(log.Stamp().Known(), false)
	var records []string
	for n := 0; n < 100; n++ { // More than a ring holds, so that appends wait.
		record := bytes.Repeat([]byte{byte(n)}, n*997)
		check(log.Append(f.ctx, record))
		records = append(records, string(record))
	}
	f.fails(log.Append(f.ctx, make([]byte, hearsay.MostRecordBytes+1)), hearsay.ErrTooLarge)
	f.equal(log.WantsRewrite(), true)
	version := must(log.Commit())
	check(w0.WaitForCopies(f.ctx, version))
	check(log.Append(f.ctx, []byte("never committed")))
	check(w0.Close(f.ctx))
	f.fails(errorOf(log.Commit()), hearsay.ErrClosed)
	log.Close()

	w0 = f.open("w0")
	log = must(w0.OpenLog(f.ctx))
	f.equal(log.Stamp(), version)
	other := must(w1.ReadLogIncarnation(f.ctx, 0, w0.Incarnation()))
	f.equal(other.Stamp().Known(), false)
	other.Close()
	f.fails(log.BeginRewrite(), hearsay.ErrInvalidArgument)
	f.equal(f.records(&log.LogStream), records)
	check(log.BeginRewrite())
	check(log.Append(f.ctx, []byte("all")))
	check(log.EndRewrite())
	check(w0.WaitForCopies(f.ctx, must(log.Commit())))
	f.equal(f.readLog(w1, 0), []string{"all"})
	log.Close()
	log.Close()
	f.fails(log.Append(f.ctx, nil), hearsay.ErrClosed)
}

func TestPublishedStateChangesToALogOnlyByName(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	check(w0.WaitForCopies(f.ctx, must(w0.Publish([]byte("state")))))
	check(w0.Close(f.ctx))
	w0 = f.open("w0")
	f.fails(errorOf(w0.OpenLog(f.ctx)), hearsay.ErrIncompatible)
	state := must(w0.Resume(f.ctx))
	log := must(w0.OpenLogReplacing(f.ctx, state.Stamp))
	defer log.Close()
	check(log.Append(f.ctx, state.Bytes))
	check(w0.WaitForCopies(f.ctx, must(log.Commit())))
	f.equal(f.readLog(w0, 0), []string{"state"})
	f.fails(errorOf(w0.Resume(f.ctx)), hearsay.ErrIncompatible)
	f.fails(errorOf(w0.Fetch(f.ctx, 0)), hearsay.ErrIncompatible)
}

func TestALogsWaitsEndWithTheirContext(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	log := must(w0.OpenLog(f.ctx))
	defer log.Close()
	f.agents[0].Close()
	var err error
	for ctx := f.cancelledSoon(); err == nil; {
		err = log.Append(ctx, make([]byte, 100_000))
	}
	f.fails(err, context.Canceled)
	for n := 0; n < 10; n++ { // None of these keeps its place.
		f.fails(errorOf(w0.ReadLog(f.soon(), 0)), hearsay.ErrTimedOut)
	}
}

func TestALogThatIsOnlyReadAheadCannotBeRewritten(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	log := must(w0.OpenLog(f.ctx))
	for _, record := range []string{"a", "", "b"} {
		check(log.Append(f.ctx, []byte(record)))
	}
	check(w0.WaitForCopies(f.ctx, must(log.Commit())))
	log.Close()
	check(w0.Close(f.ctx))

	log = must(f.open("w0").OpenLog(f.ctx))
	defer log.Close()
	f.equal(string(must(log.Next(f.ctx))), "a")
	f.fails(log.BeginRewrite(), hearsay.ErrInvalidArgument)
	f.equal(f.records(&log.LogStream), []string{"", "b"})
	check(log.BeginRewrite())
}
