package hearsay_test

import (
	"context"
	"os"
	"os/exec"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"hearsay"
)

// It runs in a process of its own, which the runtime ends if it takes too many threads.
func TestACrowdOfCallersTakesFewThreads(t *testing.T) {
	if os.Getenv("HEARSAY_TEST_ALONE") == "" {
		t.Parallel()
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "HEARSAY_TEST_ALONE=1", "GOMAXPROCS=4")
		if said, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.200s", err, said)
		}
		return
	}
	f := newFleet(t)
	w0 := f.open("w0")
	debug.SetMaxThreads(40)
	state := make([]byte, 64<<10)
	var crowd sync.WaitGroup
	for i := 0; i < 1000; i++ {
		crowd.Add(1)
		go func() {
			defer crowd.Done()
			for round := 0; round < 100; round++ {
				must(w0.Publish(state))
			}
		}()
	}
	crowd.Wait()
}

func TestALargeRequestKeepsItsPlaceBeforeSmallSends(t *testing.T) {
	f := newFleet(t)
	asker, server := f.open("w0"), f.open("w1")
	fill := func() bool {
		for errorOf(asker.TrySend(server.ID(), make([]byte, 1000), hearsay.SendOptions{Urgent: true})) == nil {
		}
		return must(server.Stats()).Unread >= 100
	}
	f.eventually(fill)
	fill()
	asked := inBackground(func() error { return errorOf(asker.Request(f.ctx, server.ID(), make([]byte, 60_000))) })
	for len(asked) == 0 {
		if message := f.take(server); message.IsRequest {
			check(server.Reply(f.ctx, message.ID, nil))
		}
		time.Sleep(2 * time.Millisecond)
		fill()
	}
	check(<-asked)
}

func TestWaitsEndWhileAnotherGoroutineKeepsCalling(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	go func() {
		for errorOf(w0.Stats()) == nil {
			time.Sleep(100 * time.Microsecond)
		}
	}()
	for round := 0; round < 30; round++ {
		f.send(w0, w1, "")
		flush := func() error { return w0.Flush(f.ctx) }
		flushes := []<-chan error{inBackground(flush), inBackground(flush)}
		f.take(w1)
		over, cancel := context.WithCancel(f.ctx)
		cancel()
		for w0.Flush(over) != nil {
			check(f.ctx.Err())
		}
		check(<-flushes[0])
		check(<-flushes[1])
	}
	received := inBackground(func() error { return errorOf(w0.Receive(f.ctx)) })
	time.Sleep(50 * time.Millisecond)
	check(w0.StopForSuccessor())
	f.fails(<-received, hearsay.ErrEmpty)
}
