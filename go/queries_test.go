package hearsay_test

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"hearsay"
)

func (f *fleet) observe(machine string) *hearsay.Observer {
	observer := must(hearsay.Observe(f.ctx, hearsay.ObserverOptions{Fleet: f.file, Machine: machine}))
	f.Cleanup(observer.Close)
	return observer
}

func TestWhoKnowsWhat(t *testing.T) {
	f := newFleet(t)
	w0, w1, w2, observer := f.open("w0"), f.open("w1"), f.open("w2"), f.observe("")
	f.send(w0, w1, "state")
	stamp := f.take(w1).Stamp
	check(w1.Hold(w0.ID(), stamp))
	f.equal(must(w1.Knows(w0.ID())), stamp)
	f.equal(stamp.Before(must(w0.Tick())), true)

	var found hearsay.Freshest
	f.eventually(func() bool {
		found = must(observer.Freshest(w0.ID(), hearsay.FreshestOptions{}))
		return found.Coverage.Reliable && len(found.Holders)*len(found.Readers)*len(found.Keepers) == 1
	})
	for _, winner := range []hearsay.Holder{found.Holders[0], found.Readers[0], found.Keepers[0]} {
		f.equal([]any{winner.Worker, winner.Incarnation, winner.Stamp}, []any{w1.ID(), w1.Incarnation(), stamp})
	}
	exact := must(observer.FreshestExact(f.ctx, w0.ID(), hearsay.FreshestOptions{}))
	f.equal([]any{exact.Readers[0].Worker, len(exact.Unanswered), exact.Coverage.Doubt.String()}, []any{w1.ID(), 0, "none"})
	without := hearsay.FreshestOptions{Exclude: []hearsay.WorkerID{w2.ID(), w1.ID()}}
	all := must(observer.FreshestAll(without))
	f.equal([]int{len(all), len(all[0].Holders)}, []int{4, 0})

	f.eventually(func() bool { return must(observer.KnowsThat(w1.ID(), w0.ID())).Stamp == stamp })
	group := must(observer.KnownBy([]hearsay.WorkerID{w1.ID(), w2.ID()}, w0.ID()))
	f.equal([]any{group.Least.Known(), group.Most, group.Lagging}, []any{false, stamp, []hearsay.WorkerID{w2.ID()}})
}

func TestACrashShowsInEveryAnswer(t *testing.T) {
	f := newFleet(t)
	w1, observer := f.open("w1"), f.observe("m1")
	f.eventually(func() bool { return must(observer.Presence(w1.ID())).Incarnation == w1.Incarnation() })
	watch := must(observer.Watch())
	w1.Abandon()
	change := must(watch.Next(f.ctx))
	for change.Cause != hearsay.CauseCrashed {
		change = must(watch.Next(f.ctx))
	}
	f.equal([]any{change.Kind, change.Worker, change.Incarnation}, []any{hearsay.WentSilent, w1.ID(), w1.Incarnation()})
	f.eventually(func() bool {
		for _, entry := range must(observer.Silent(time.Second, hearsay.SilenceLife)).Workers {
			if entry.Worker == w1.ID() && entry.IsSilent && entry.Cause.String() == "crashed" {
				return true
			}
		}
		return false
	})
	f.eventually(func() bool {
		for _, incident := range must(observer.Health()).History {
			if incident.Kind == hearsay.IncidentCrashed && hearsay.WorkerID(incident.Subject) == w1.ID() {
				return true
			}
		}
		return false
	})
	observer.Close()
	f.fails(errorOf(observer.Presence(0)), hearsay.ErrClosed)
	watch.Close()
	f.fails(errorOf(watch.Next(f.ctx)), hearsay.ErrClosed)
}

func TestStatusAndHealthShowABacklog(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	member := must(w0.Members())[1]
	f.equal([]any{member.ID, member.Name, member.MachineName}, []any{w1.ID(), "w1", "m1"})
	for i := 0; i < 3; i++ {
		f.send(w0, w1, "unread")
	}
	f.eventually(func() bool {
		backlogs := must(w0.Health()).Backlogs
		return len(backlogs) == 1 && backlogs[0].Worker == w1.ID() && backlogs[0].Unread == 3
	})
	f.eventually(func() bool {
		status := must(w1.Status())
		return status.Queues[0].Unread == 3 && status.Links[0].State == hearsay.LinkUp && must(w1.Coverage()).MachinesHeard == 2
	})
	status := must(w1.Status())
	f.equal([]any{status.Machine, status.State, status.PID, status.Version},
		[]any{member.Machine, hearsay.AgentRunning, os.Getpid(), hearsay.Version()})
}

func TestPublishedStateIsFetched(t *testing.T) {
	f := newFleet(t)
	w1 := f.open("w1")
	var versions []hearsay.Stamp
	for _, text := range []string{"earlier", "later"} {
		w0 := f.open("w0")
		version := must(w0.Publish([]byte(text)))
		check(w0.WaitForCopies(f.ctx, version))
		check(w0.Close(f.ctx))
		versions = append(versions, version)
	}
	id := must(w1.Find("w0"))
	state := must(w1.Fetch(f.ctx, id))
	f.equal([]any{state.Stamp, string(state.Bytes), len(state.Incarnations)}, []any{versions[1], "later", 2})
	f.equal(string(must(w1.FetchIncarnation(f.ctx, id, versions[0].Incarnation)).Bytes), "earlier")
	f.eventually(func() bool { return errors.Is(errorOf(w1.Fetch(f.ctx, w1.ID())), hearsay.ErrEmpty) })
	f.fails(errorOf(w1.Fetch(f.ctx, 999)), hearsay.ErrUnknownWorker)

	sizes := map[hearsay.WorkerID]int{}
	check(w1.Snapshot(f.ctx, hearsay.SnapshotOptions{WithoutBytes: true}, func(state hearsay.State) error {
		sizes[state.Worker] = state.Size + len(state.Bytes)
		return nil
	}))
	f.equal(sizes, map[hearsay.WorkerID]int{0: len("later"), 1: 0, 2: 0, 3: 0})
	stop := func(hearsay.State) error { return io.EOF }
	f.fails(w1.Snapshot(f.ctx, hearsay.SnapshotOptions{}, stop), io.EOF)
	check(w1.Snapshot(f.ctx, hearsay.SnapshotOptions{Workers: []hearsay.WorkerID{}}, stop))
	f.fails(w1.Snapshot(f.ctx, hearsay.SnapshotOptions{}, func(hearsay.State) error {
		w1.Abandon()
		return nil
	}), hearsay.ErrClosed)
}
