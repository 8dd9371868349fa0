// A metrics pipeline on Hearsay. README.md says how its parts fit together.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"log"
	"os/signal"
	"syscall"
	"time"

	"hearsay"
)

// Each shard is a worker with a log of its own. A resent sample must reach the shard that it did
// before, so change this only before the first write.
const shards = 12

// How often a worker with nothing to do calls the library. One that does not counts as stalled.
const pulse = 200 * time.Millisecond

var fleet = flag.String("fleet", "", "the fleet file, or a machine's run folder")

func main() {
	flag.Parse()
	log.SetFlags(log.Lmicroseconds)
	role := map[string]func(context.Context, *hearsay.Worker) error{"gateway": runGateway, aggregators: runAggregator}[flag.Arg(0)]
	if role == nil || flag.NArg() != 2 {
		log.Fatal("usage: pipeline [flags] gateway|aggregator NAME")
	}

	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	// The fleet removes the workers of a machine that is away for long, and they must join again.
	name, group := flag.Arg(1), flag.Arg(0)
	for w := must(open(running, name, group, true)); w != nil; {
		err := role(running, w)
		w.Close(running) // It waits for no outcome, since sources send again whatever is cut short.
		w = openAgain(running, name, group, err)
	}
}

// openAgain gives nil unless the worker was evicted. Its machine may have to join again first, and
// meanwhile refuses, or has no run folder. It does not take over, or two processes of one name would
// do so in turn.
func openAgain(running context.Context, name, group string, err error) (w *hearsay.Worker) {
	if !errors.Is(err, hearsay.ErrEvicted) {
		check(err)
		return nil
	}
	for said := ""; err != nil && rest(running); w, err = open(running, name, group, false) {
		if errors.Is(err, hearsay.ErrNameInUse) {
			log.Fatal(err)
		}
		if err.Error() != said {
			said = err.Error()
			log.Print("opening again: ", said)
		}
	}
	return w
}

// open moves the worker here, and to take over does so even from a machine that is unheard. If that
// one runs on, it can save nothing more, and so confirms nothing.
func open(ctx context.Context, name, group string, takeOver bool) (*hearsay.Worker, error) {
	return hearsay.Open(ctx, hearsay.Options{
		Fleet: *fleet, Name: name, Group: group, Join: true, TakeOver: takeOver, Confirm: hearsay.Manual,
	})
}

// showLife fails once the worker is evicted, which questions and outcomes do not.
func showLife(w *hearsay.Worker) error { return w.BusyFor(0) }

func shardName(index int) string { return fmt.Sprint("shard-", index) }

func shardOf(key string) int { return int(crc32.ChecksumIEEE([]byte(key)) % shards) }

// rest sleeps for a pulse, and reports whether the context is still alive.
func rest(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pulse):
		return true
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
