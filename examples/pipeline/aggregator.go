package main

import (
	"context"
	"encoding/json"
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

// Keys that begin so are the aggregators' own, and no samples.
const ownSeries = "pipeline."

var (
	rate  = flag.Int("rate", 0, "aggregator: handle at most this many messages a second")
	drain = flag.Bool("drain", false, "aggregator: on SIGTERM, first read the backlog")
)

// An aggregator adds samples to its table, in rounds. It confirms a round once that is safe.
type aggregator struct {
	w      *hearsay.Worker
	table  *table
	rounds chan round // Those still to be made safe. Its size bounds what a crash can lose.
	leaver roll       // The sender of the last roll, whose gifts alone are taken.
}

func aggregate(running context.Context, w *hearsay.Worker) {
	member, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	defer stop()
	staying, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR2)
	defer stop()
	check(w.SetQueueGrace(10 * time.Minute))

	own, k := &keptTable{}, &keeper{w: w}
	go serve(w, k.answer)
	a := aggregator{w: w, table: &own.table, rounds: make(chan round, 2)}
	if !a.recover(running) {
		closeWorker(w)
		return
	}
	a.table.endRound(must(w.Tick()))
	k.kept.Store(w.ID(), own)
	a.awaitKeepers(a.table.lastRound())
	committed := make(chan struct{})
	go func() { a.commit(); close(committed) }()

	for isOwner := false; running.Err() == nil && member.Err() == nil && staying.Err() == nil; a.readRound() {
		// The next aggregator may be stopped on this word, so it waits until the keys are back.
		if !isOwner && !a.isDraining() {
			isOwner = true
			log.Print("running")
		}
	}
	awaitCopy(w, w.ID(), a.table, func() { a.readRound() })
	retiring := member.Err() != nil
	if retiring || staying.Err() != nil {
		a.leave()
		if retiring {
			a.awaitTurn(running, k)
		}
		check(w.StopReceiving(hearsay.FromOrdinary))
		a.readAll()
	} else if *drain {
		check(w.StopForSuccessor(hearsay.FromOrdinary))
		a.readAll()
	}
	close(a.rounds)
	<-committed
	var failure error
	if retiring {
		failure = a.handOver(running)
	}
	k.awaitRelief()
	a.awaitCopies(k)
	if retiring && failure == nil {
		check(w.RetireAtClose())
		failure = w.Close(context.Background())
	} else {
		closeWorker(w)
	}
	if failure != nil {
		log.Fatal("it has not retired, so start it again: ", failure)
	}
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
		a.rounds <- round{stamp, last, a.table.isEmpty()}
	}
	return count, drained
}

func (a *aggregator) readAll() {
	for drained := false; !drained; {
		_, drained = a.readRound()
	}
}

func (a *aggregator) apply(m hearsay.Message) error {
	if m.Tag == 0 { // A hand-over begins.
		// Channels have no order between them, so the roll of a leaver that has crashed can come
		// after the gifts of the next. Only a leaver that has its turn now may void any.
		if isGiving, _ := call[bool](a.w, m.Sender, question{Kind: askIfGiving, Of: m.ID.Incarnation}); !isGiving {
			return errors.New("that hand-over is not under way")
		}
		var members roll
		err := json.Unmarshal(m.Payload, &members)
		if err == nil {
			a.table.settleGifts(members)
			a.leaver = roll{m.Sender: true}
		}
		return err
	}
	rows, err := decodeRows(m.Payload)
	if len(rows) > 0 && !rows[0].gift.isEmpty() && !a.leaver[m.Sender] {
		return errors.New("it missed the start of this hand-over")
	}
	for _, r := range rows {
		a.table.add(r)
	}
	// Two series of its own count the batches, and those that a time-series database would refuse
	// for coming behind a later one. A batch's tag is when it was sent.
	one := tally{Count: [replicas]uint64{1}, Time: m.Tag}
	if a.table.add(row{key: fmt.Sprint(ownSeries, "batches.", m.Sender), own: one}).own.Time > m.Tag {
		a.table.add(row{key: ownSeries + "late", own: one})
	}
	return err
}
