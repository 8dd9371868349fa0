package hearsay_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"hearsay"
)

type wait func(context.Context) error

// With the agents stopped, each lasts as long as its context.
func everyWait(f *fleet) (*hearsay.Worker, *hearsay.Watch, map[string]wait) {
	w := f.openWith(hearsay.Options{Name: "w0", Group: "g"})
	f.agents[0].Close()
	version, large := must(w.Publish([]byte("unsaved"))), make([]byte, 50_000)
	for errorOf(w.TrySend(1, large)) == nil {
	}
	request := hearsay.MessageID{Sender: 2, Incarnation: 1, Number: 1, Track: hearsay.TrackUrgent}
	for w.TryReply(request, large) == nil {
	}
	watch := must(w.Watch())
	f.Cleanup(watch.Close)
	return w, watch, map[string]wait{
		"reply":      func(ctx context.Context) error { return w.Reply(ctx, request, large) },
		"watch":      func(ctx context.Context) error { return errorOf(watch.Next(ctx)) },
		"send":       func(ctx context.Context) error { return errorOf(w.Send(ctx, 1, large)) },
		"sendToAll":  func(ctx context.Context) error { return w.SendToAll(ctx, []hearsay.WorkerID{1}, large)[0].Err },
		"request":    func(ctx context.Context) error { return errorOf(w.Request(ctx, 2, nil)) },
		"receive":    func(ctx context.Context) error { return errorOf(w.Receive(ctx)) },
		"flush":      w.Flush,
		"copies":     func(ctx context.Context) error { return w.WaitForCopies(ctx, version) },
		"resume":     func(ctx context.Context) error { return errorOf(w.Resume(ctx)) },
		"fetch":      func(ctx context.Context) error { return errorOf(w.Fetch(ctx, 1)) },
		"leaveGroup": w.LeaveGroup,
		"snapshot": func(ctx context.Context) error {
			return w.Snapshot(ctx, hearsay.SnapshotOptions{}, func(hearsay.State) error { return nil })
		},
	}
}

func (f *fleet) endsAfter(span time.Duration, name string, call wait) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(f.ctx, span)
	defer cancel()
	err, want := call(ctx), hearsay.ErrTimedOut
	if name == "leaveGroup" {
		want = hearsay.ErrNoAgent
	}
	if waited := time.Since(began); !errors.Is(err, want) || waited < span {
		f.Errorf("%s gave %v after %v of %v", name, err, waited, span)
	}
	return nil
}

func TestEveryWaitEndsWhenDueCancelledOrClosed(t *testing.T) {
	f := newFleet(t, "--delivery-timeout=120s")
	w, watch, waits := everyWait(f)
	results := map[string]<-chan error{}
	for name, call := range waits {
		f.Log(name)
		for _, span := range []time.Duration{0, time.Microsecond, 3 * time.Millisecond} {
			check(f.endsAfter(span, name, call))
		}
		f.fails(call(f.cancelledSoon()), context.Canceled)
		call := call
		results[name] = inBackground(func() error { return call(f.ctx) })
	}
	f.fails(w.Close(f.soon()), hearsay.ErrTimedOut)
	watch.Close()
	for name, result := range results {
		f.Log(name)
		f.fails(<-result, hearsay.ErrClosed)
	}
}

func TestEveryWaitOutlastsAPause(t *testing.T) {
	// The pause must not strike the other tests.
	if os.Getenv("IS_ALONE") == "" {
		t.Parallel()
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "IS_ALONE=1")
		if said, err := alone.CombinedOutput(); err != nil {
			t.Fatal(err, string(said))
		}
		return
	}
	f := newFleet(t, "--delivery-timeout=120s")
	_, _, waits := everyWait(f)
	var results []<-chan error
	for name, call := range waits {
		for _, span := range []time.Duration{200 * time.Millisecond, time.Second} {
			name, call, span := name, call, span
			results = append(results, inBackground(func() error { return f.endsAfter(span, name, call) }))
		}
	}
	check(exec.Command("sh", "-c", "sleep 0.05; kill -STOP $PPID; sleep 0.3; kill -CONT $PPID").Run())
	for _, result := range results {
		<-result
	}
}

func TestFreshestExactEndsWhenDueOrCancelledAndLeavesNothingBehind(t *testing.T) {
	// Without its other witness, the agent runs but asks nobody.
	f := newFleetFile(t)
	f.start("m0")
	observer := must(hearsay.Observe(f.ctx, hearsay.ObserverOptions{Fleet: f.file}))
	endsWith := func(want error, least time.Duration, makeContext func() context.Context) {
		f.eventually(func() bool {
			began := time.Now()
			err := errorOf(observer.FreshestExact(makeContext(), 1, hearsay.FreshestOptions{}))
			// A busy host may hold the agent up for a second, or the call past its deadline.
			if strings.HasSuffix(err.Error(), "is not running") || err == context.DeadlineExceeded {
				return false
			}
			f.fails(err, want)
			f.equal(time.Since(began) >= least, true)
			return true
		})
	}
	endsWith(hearsay.ErrNoAgent, 30*time.Millisecond, f.soon)
	endsWith(context.Canceled, 30*time.Millisecond, f.cancelledSoon)
	// A call that went on by itself would hold this up for 10 s.
	began := time.Now()
	observer.Close()
	f.equal(time.Since(began) < 9*time.Second, true)
}

func TestACancellationDoesNotWaitForTheAgentsAnswer(t *testing.T) {
	f := newFleet(t)
	w, _, _ := everyWait(f)
	// A busy host may hold up any one.
	for try := 0; try < 10; try++ {
		began := time.Now()
		f.fails(w.LeaveGroup(f.cancelledSoon()), context.Canceled)
		if time.Since(began) < 130*time.Millisecond {
			return
		}
	}
	t.Fatal("each call outlasted its context")
}

func TestCloseWaitsForAMessageThatIsBeingTaken(t *testing.T) {
	f := newFleet(t, "--delivery-timeout=120s")
	sender := f.open("w2")
	for until := time.Now().Add(4 * time.Second); time.Now().Before(until); must(sender.Outcomes()) {
		w := must(hearsay.Open(f.ctx, hearsay.Options{Fleet: f.file, Name: "w0"}))
		for count := 0; count < 50; count++ {
			_, _ = sender.TrySend(w.ID(), nil)
		}
		// Another goroutine's calls make the receive and the Close wait for their turns.
		busy := inBackground(func() (err error) {
			for state := make([]byte, 60_000); err == nil; _, err = w.Publish(state) {
			}
			return err
		})
		f.take(w)
		handled := inBackground(func() error {
			for {
				message, err := w.Receive(f.ctx)
				if err != nil {
					return nil
				} else if err = w.Confirm(message.ID); err != nil {
					return err
				}
			}
		})
		time.Sleep(50 * time.Microsecond)
		check(w.Close(f.ctx))
		check(<-handled)
		<-busy
		w.Abandon()
	}
}
