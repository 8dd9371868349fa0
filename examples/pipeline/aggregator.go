package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os/signal"
	"syscall"
	"time"

	"hearsay"
)

const roundTime = 200 * time.Millisecond

var (
	rate  = flag.Int("rate", 0, "aggregator: handle at most this many messages a second")
	drain = flag.Bool("drain", false, "aggregator: on SIGTERM, first read the backlog")
)

// An aggregator adds samples to its table, in rounds. It confirms a round once that is safe.
type aggregator struct {
	w      *hearsay.Worker
	table  *table
	rounds chan round // Those still to be made safe. Its size bounds what a crash can lose.
}

func aggregate(running context.Context, w *hearsay.Worker) {
	defer closeWorker(w)
	member, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	defer stop()
	staying, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR2)
	defer stop()
	check(w.SetQueueGrace(10 * time.Minute))

	own, k := &keptTable{}, &keeper{w: w}
	go serve(w, k.answer)
	a := aggregator{w, &own.table, make(chan round, 2)}
	if !a.recover(running) {
		return
	}
	a.table.endRound(must(w.Tick()))
	k.kept.Store(w.ID(), own)
	a.awaitKeepers(a.table.lastRound())
	committed := make(chan struct{})
	go func() { a.commit(); close(committed) }()
	log.Print("running")

	for running.Err() == nil && member.Err() == nil && staying.Err() == nil {
		a.readRound()
	}
	retiring := member.Err() != nil
	if retiring {
		a.leave()
	}
	if retiring || staying.Err() != nil {
		check(w.StopReceiving(hearsay.FromOrdinary))
		a.readAll()
	} else if *drain {
		check(w.StopForSuccessor(hearsay.FromOrdinary))
		a.readAll()
	}
	close(a.rounds)
	<-committed
	if retiring {
		a.handOver()
	}
	k.awaitRelief()
}

// readRound reports how many messages it read, and whether a drain is over.
func (a *aggregator) readRound() (count int, drained bool) {
	ctx, cancel := context.WithTimeout(context.Background(), roundTime)
	defer cancel()
	last := map[hearsay.WorkerID]hearsay.MessageID{}
	for ; ctx.Err() == nil; count++ {
		if *rate > 0 && float64(count) >= float64(*rate)*roundTime.Seconds() {
			<-ctx.Done()
			break
		}
		m, err := a.w.ReceiveFrom(ctx, hearsay.FromOrdinary)
		if drained = errors.Is(err, hearsay.ErrEmpty); drained || errors.Is(err, hearsay.ErrTimedOut) {
			break
		}
		check(err)
		if err := a.apply(m); err != nil {
			log.Printf("from worker %d: %v", m.Sender, err)
			check(a.w.Reject(m.ID))
		}
		last[m.Sender] = m.ID
	}
	if count > 0 {
		stamp := must(a.w.Tick())
		a.table.endRound(stamp)
		a.rounds <- round{stamp, last}
	}
	return count, drained
}

func (a *aggregator) readAll() {
	for drained := false; !drained; {
		_, drained = a.readRound()
	}
}

func (a *aggregator) apply(m hearsay.Message) error {
	rows, err := decodeRows(m.Payload)
	for _, r := range rows {
		a.table.add(r)
	}
	// Two series of its own count the batches, and those that a time-series database would refuse
	// for coming behind a later one. A batch's tag is when it was sent.
	one := [replicas]uint64{1}
	if a.table.add(row{key: fmt.Sprint("pipeline.batches.", m.Sender), count: one, time: m.Tag}).time > m.Tag {
		a.table.add(row{key: "pipeline.late", count: one})
	}
	return err
}
