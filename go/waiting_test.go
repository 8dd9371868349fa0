package hearsay_test

import (
	"context"
	"runtime/pprof"
	"testing"
	"time"

	"hearsay"
)

func TestAContextEndsEachWait(t *testing.T) {
	f := newFleet(t, "--delivery-timeout=120s")
	w0 := f.open("w0")
	must(w0.TrySend(must(w0.Find("w1")), nil))
	f.agents[1].Close()
	version := must(w0.Publish([]byte("unsaved")))
	watch := must(w0.Watch())
	defer watch.Close()
	for name, wait := range map[string]func(context.Context) error{
		"receive": func(ctx context.Context) error { return errorOf(w0.Receive(ctx)) },
		"flush":   w0.Flush,
		"copies":  func(ctx context.Context) error { return w0.WaitForCopies(ctx, version) },
		"agent":   f.agents[0].Wait,
		"watch": func(ctx context.Context) (err error) {
			for err == nil {
				_, err = watch.Next(ctx)
			}
			return err
		},
	} {
		f.Log(name)
		f.fails(wait(f.cancelledSoon()), context.Canceled)
		f.fails(wait(f.soon()), context.DeadlineExceeded)
		f.fails(wait(f.soon()), hearsay.ErrTimedOut)
	}
	f.fails(w0.Close(f.cancelledSoon()), context.Canceled)
	f.equal(fates(w0), []hearsay.Fate{hearsay.Unknown})
}

func TestOpenWaitsForTheAgent(t *testing.T) {
	f := newFleetFile(t)
	options := hearsay.Options{Fleet: f.file, Name: "w0"}
	f.fails(errorOf(hearsay.Open(f.soon(), options)), hearsay.ErrNoAgent)
	f.fails(errorOf(hearsay.Open(f.cancelledSoon(), options)), context.Canceled)
	f.fails(errorOf(hearsay.Observe(f.soon(), hearsay.ObserverOptions{Fleet: f.file})), hearsay.ErrNoAgent)
	opened := inBackground(func() error { return must(hearsay.Open(f.ctx, options)).Close(f.ctx) })
	f.start("m0")
	f.start("m1")
	check(<-opened)
	f.fails(errorOf(hearsay.StartAgent(hearsay.AgentOptions{Fleet: f.file, Machine: "m0"})), hearsay.ErrNameInUse)
	f.agents[0].Stop()
	check(f.agents[0].Wait(f.ctx))
}

func TestWaitersHoldNoThreadsAndEndWithTheWorker(t *testing.T) {
	const waiters = 5000
	f := newFleet(t)
	for _, end := range []func(*hearsay.Worker){(*hearsay.Worker).Abandon, func(w *hearsay.Worker) { check(w.Close(f.ctx)) }} {
		w0 := f.open("w0")
		var waits []<-chan error
		for i := 0; i < waiters; i++ {
			waits = append(waits, inBackground(func() error { return errorOf(w0.Receive(f.ctx)) }))
		}
		time.Sleep(100 * time.Millisecond)
		f.equal(pprof.Lookup("threadcreate").Count() < waiters/5, true)
		end(w0)
		for _, wait := range waits {
			f.fails(<-wait, hearsay.ErrClosed)
		}
		f.fails(errorOf(w0.TrySend(0, nil)), hearsay.ErrClosed)
		f.fails(w0.TrySendToAll([]hearsay.WorkerID{0, 1}, nil)[1].Err, hearsay.ErrClosed)
	}
}

func TestCloseLetsAHandlerFinish(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.openWith(hearsay.Options{Name: "w1", Confirm: hearsay.Individual})
	f.send(w0, w1, "work")
	message := must(w1.Receive(f.ctx))
	closed := inBackground(func() error { return w1.Close(f.ctx) })
	f.eventually(func() bool { return errorOf(w1.TryReceive()) == hearsay.ErrClosed })
	check(w1.Confirm(message.ID))
	check(<-closed)
	check(w0.Flush(f.ctx))
}

func TestOnlyAWorkerThatWaitsShowsLife(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	check(w1.BusyFor(0))
	hasCause := func(cause hearsay.Cause) func() bool {
		return func() bool { return must(w0.Presence(w1.ID())).Cause == cause }
	}
	f.fails(errorOf(w1.Receive(f.soon())), hearsay.ErrTimedOut)
	f.eventually(hasCause(hearsay.CauseStalled))

	began := time.Now()
	waited := inBackground(func() error { return errorOf(w1.Receive(f.ctx)) })
	f.eventually(func() bool { return time.Since(began)-must(w0.Presence(w1.ID())).SilentFor > time.Second })
	w1.Abandon()
	f.fails(<-waited, hearsay.ErrClosed)
	f.eventually(hasCause(hearsay.CauseCrashed))
}
