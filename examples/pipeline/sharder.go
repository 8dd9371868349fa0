package main

import (
	"errors"
	"time"

	"hearsay"
)

// A sharder sends rows to the aggregators that own their keys, in batches.
type sharder struct {
	w       *hearsay.Worker
	most    int // Rows in a batch.
	filling map[hearsay.WorkerID]batch
	fates   map[string]uint64 // Batches, by what became of them.
}

type batch struct {
	bytes []byte
	rows  int
}

func newSharder(w *hearsay.Worker, most int) *sharder {
	return &sharder{w, most, map[hearsay.WorkerID]batch{}, map[string]uint64{}}
}

func (s *sharder) add(r row) {
	owners, err := s.w.Owners(aggregators, []byte(r.key), replicas)
	if err != nil {
		s.fates["refused"]++
		return
	}
	for replica, count := range r.count {
		if count == 0 {
			continue
		}
		part := row{key: r.key, time: r.time, last: r.last}
		part.count[replica] = count
		to := owners.Workers[replica%len(owners.Workers)]
		b := batch{part.appendTo(s.filling[to].bytes), s.filling[to].rows + 1}
		if s.filling[to] = b; b.rows >= s.most || len(b.bytes) >= fullBytes {
			s.send(to)
		}
	}
}

func (s *sharder) sendAll() {
	for to := range s.filling {
		s.send(to)
	}
}

// send waits for room, but lets no dead machine hold up the samples of the others.
func (s *sharder) send(to hearsay.WorkerID) {
	payload, options := s.filling[to].bytes, hearsay.SendOptions{Tag: uint64(time.Now().UnixNano())}
	delete(s.filling, to)
	_, err := s.w.TrySend(to, payload, options)
	for (errors.Is(err, hearsay.ErrNoRoom) || errors.Is(err, hearsay.ErrTimedOut)) &&
		must(s.w.Presence(to)).Cause != hearsay.CauseMachineUnheard {
		ctx, cancel := patiently()
		_, err = s.w.Send(ctx, to, payload, options)
		cancel()
	}
	if err != nil {
		s.fates["refused"]++
	}
}

func readOutcomes(w *hearsay.Worker, count func(fate hearsay.Fate, messages uint64)) {
	for _, outcome := range must(w.Outcomes()) {
		count(outcome.Fate, outcome.Last.Number-outcome.First.Number+1)
		if outcome.Fate != hearsay.Delivered {
			check(w.Dismiss(outcome))
		}
	}
}
