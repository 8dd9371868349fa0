package hearsay_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"hearsay"
)

// A fleet has w0 and w2 on m0, and w1 and w3 on m1. Its context ends only if a test hangs.
type fleet struct {
	*testing.T
	ctx    context.Context
	file   string
	run    string
	agents []*hearsay.Agent
}

func newFleetFile(t *testing.T, options ...string) *fleet {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	f := &fleet{T: t, ctx: ctx, file: filepath.Join(t.TempDir(), "fleet.toml")}
	run := must(os.MkdirTemp("/dev/shm", "hearsay-test-"))
	f.run = run
	t.Cleanup(func() { check(os.RemoveAll(run)) })
	options = append([]string{"init", "-f", f.file, "--machines=2", "--workers=4", "--run-dir", run}, options...)
	if said, err := exec.Command(os.Getenv("HEARSAY_PROGRAM"), options...).CombinedOutput(); err != nil {
		t.Fatal(err, string(said))
	}
	return f
}

func newFleet(t *testing.T, options ...string) *fleet {
	f := newFleetFile(t, options...)
	f.start("m0")
	f.start("m1")
	return f
}

func (f *fleet) start(machine string) {
	log := func(_ hearsay.LogLevel, line string) { f.Log(line) }
	agent := must(hearsay.StartAgent(hearsay.AgentOptions{Fleet: f.file, Machine: machine, Log: log}))
	f.Cleanup(agent.Close)
	f.agents = append(f.agents, agent)
}

func (f *fleet) runFolder(machine string) string { return filepath.Join(f.run, machine) }

func (f *fleet) open(name string) *hearsay.Worker { return f.openWith(hearsay.Options{Name: name}) }

func (f *fleet) openWith(options hearsay.Options) *hearsay.Worker {
	if options.Fleet == "" {
		options.Fleet = f.file
	}
	w := must(hearsay.Open(f.ctx, options))
	f.Cleanup(w.Abandon)
	check(w.BusyFor(time.Hour))
	return w
}

// soon is the context of a wait that is meant to time out.
func (f *fleet) soon() context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Millisecond)
	f.Cleanup(cancel)
	return ctx
}

func (f *fleet) cancelledSoon() context.Context {
	ctx, cancel := context.WithCancel(f.ctx)
	time.AfterFunc(30*time.Millisecond, cancel)
	return ctx
}

func (f *fleet) send(from, to *hearsay.Worker, text string) hearsay.MessageID {
	return must(from.Send(f.ctx, to.ID(), []byte(text)))
}

func (f *fleet) take(w *hearsay.Worker) hearsay.Message {
	message := must(w.Receive(f.ctx))
	check(w.Confirm(message.ID))
	return message
}

func fates(w *hearsay.Worker) (all []hearsay.Fate) {
	for _, outcome := range must(w.Outcomes()) {
		for number := outcome.First.Number; number <= outcome.Last.Number; number++ {
			all = append(all, outcome.Fate)
		}
	}
	return all
}

func (f *fleet) equal(got, want any) {
	f.Helper()
	if !reflect.DeepEqual(got, want) {
		f.Fatalf("got %+v, want %+v", got, want)
	}
}

func (f *fleet) fails(got, want error) {
	f.Helper()
	if !errors.Is(got, want) {
		f.Fatalf("got %v, want %v", got, want)
	}
}

func (f *fleet) eventually(holds func() bool) {
	f.Helper()
	for !holds() {
		if f.ctx.Err() != nil {
			f.Fatal("it never held")
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func errorOf[T any](_ T, err error) error { return err }

func inBackground(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}
