package hearsay_test

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"time"

	"hearsay"
)

// goroutinesIn counts those whose stacks have all of these words.
func goroutinesIn(words ...string) (count int) {
	stacks := make([]byte, 32<<20)
	for _, stack := range strings.Split(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		hasAll := true
		for _, word := range words {
			hasAll = hasAll && strings.Contains(stack, word)
		}
		if hasAll {
			count++
		}
	}
	return count
}

// crowd returns once most of the waits are where their context can end them, and hold no thread.
func (f *fleet) crowd(wait func(context.Context) error) {
	const size = 200
	ctx, cancel := context.WithCancel(f.ctx)
	ends := make([]<-chan error, size)
	for i := range ends {
		ends[i] = inBackground(func() error { return wait(ctx) })
	}
	f.eventually(func() bool { return goroutinesIn("[select", "line.lead", f.Name()) > size*3/4 })
	cancel()
	for _, end := range ends {
		f.fails(<-end, context.Canceled)
	}
}

func TestAppendsThatWaitStandInALine(t *testing.T) {
	f := newFleet(t)
	log := must(f.open("w0").OpenLog(f.ctx))
	defer log.Close()
	f.agents[0].Close()
	record := make([]byte, 100_000)
	f.crowd(func(ctx context.Context) (err error) {
		for err == nil {
			err = log.Append(ctx, record)
		}
		return err
	})
}

func TestWaitsForCopiesStandInALine(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	f.agents[0].Close()
	version := must(w0.Publish(nil))
	f.crowd(func(ctx context.Context) error { return w0.WaitForCopies(ctx, version) })
}

func TestEachRecordIsASignOfLife(t *testing.T) {
	f := newFleet(t)
	w0, w2 := f.open("w0"), f.open("w2")
	log := must(w0.OpenLog(f.ctx))
	defer log.Close()
	for i := 0; i < 64; i++ {
		check(log.Append(f.ctx, nil))
	}
	check(w0.WaitForCopies(f.ctx, must(log.Commit())))
	read := must(w0.ReadLog(f.ctx, w0.ID()))
	defer read.Close()
	must(read.Next(f.ctx))
	check(w0.BusyFor(0))
	isStalled := func() bool {
		time.Sleep(200 * time.Millisecond)
		return must(w2.Presence(w0.ID())).Cause == hearsay.CauseStalled
	}
	f.eventually(isStalled)
	for isStalled() {
		must(read.Next(f.ctx))
	}
}
