package main

import (
	"context"
	"flag"
	"log"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"hearsay"
)

const aggregators = "aggregator" // The role, and its workers' group.

var grace = flag.Duration("grace", 10*time.Second, "aggregator: how long another may be silent before its shards move")

// An aggregator runs the shards that fall to it. It keeps nothing itself, so scaling, a deploy and
// a fail-over are all one thing: a shard opens somewhere, and reads its log.
func runAggregator(running context.Context, w *hearsay.Worker) (err error) {
	member, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	defer stop()
	log.Print("running")
	var hosted sync.WaitGroup
	stops, started := map[int]context.CancelFunc{}, time.Now()
	for member.Err() == nil && rest(running) {
		if err = showLife(w); err != nil {
			break
		}
		members := len(must(w.Group(aggregators)))
		for index := 0; index < shards; index++ {
			isOwn := fallsTo(w, shardName(index), members, started)
			if stopShard, isHosted := stops[index]; isHosted && !isOwn {
				stopShard()
				delete(stops, index)
			} else if isOwn && !isHosted {
				stops[index] = host(shardName(index), &hosted)
			}
		}
	}
	for _, stopShard := range stops {
		stopShard()
	}
	hosted.Wait()
	if member.Err() != nil {
		check(w.RetireAtClose())
		check(w.Close(running))
	}
	return err
}

// fallsTo reports whether this is the first of the shard's owners that has not been silent for long.
// Two that disagree only cost time. Just after a start, as of a whole fleet, none has been.
func fallsTo(w *hearsay.Worker, shard string, members int, started time.Time) bool {
	owners, _ := w.Owners(aggregators, []byte(shard), members) // With none, nothing falls to this one.
	for _, owner := range owners.Workers {
		presence, _ := w.Presence(owner) // It may have just retired.
		if owner == w.ID() || !presence.IsSilent || presence.SilentFor < *grace || time.Since(started) < *grace {
			return owner == w.ID()
		}
	}
	return false
}

// host keeps a shard running until it is stopped. The cure for any error is to open it again.
func host(name string, hosted *sync.WaitGroup) (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(context.Background())
	hosted.Add(1)
	go func() {
		defer hosted.Done()
		for ok := true; ok; ok = rest(ctx) {
			log.Print(name, " has stopped: ", runShard(ctx, name))
		}
	}()
	return stop
}
