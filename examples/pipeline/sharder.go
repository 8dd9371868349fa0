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
	sent    *sentLog
	filling map[hearsay.WorkerID]batch
	open    map[hearsay.WorkerID]hearsay.MessageID // The last to each, until it has an outcome.
	fates   map[string]uint64                      // Batches, by what became of them.
}

type batch struct {
	bytes []byte
	rows  int
}

func newSharder(w *hearsay.Worker, most int, sent *sentLog) *sharder {
	return &sharder{w, most, sent, map[hearsay.WorkerID]batch{}, map[hearsay.WorkerID]hearsay.MessageID{}, map[string]uint64{}}
}

func (s *sharder) add(r row) {
	owners, err := s.w.Owners(aggregators, []byte(r.key), replicas)
	if err != nil {
		s.fates["refused"]++
		return
	}
	for replica := 0; replica < replicas; replica++ {
		part := row{r.key, r.own.only(replica), r.gift.only(replica), r.giver}
		if part.own.isEmpty() && part.gift.isEmpty() {
			continue
		}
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

func (s *sharder) send(to hearsay.WorkerID) {
	payload := s.filling[to].bytes
	delete(s.filling, to)
	id, err := s.sent.around(to, func() (hearsay.MessageID, error) { return s.sendPatiently(to, payload) })
	if err != nil {
		s.fates["refused"]++
		return
	}
	s.open[to] = id
}

// sendPatiently waits for room, but lets no dead machine hold up the samples of the others.
func (s *sharder) sendPatiently(to hearsay.WorkerID, payload []byte) (hearsay.MessageID, error) {
	options := hearsay.SendOptions{Tag: uint64(time.Now().UnixNano())}
	id, err := s.w.TrySend(to, payload, options)
	for (errors.Is(err, hearsay.ErrNoRoom) || errors.Is(err, hearsay.ErrTimedOut)) &&
		must(s.w.Presence(to)).Cause != hearsay.CauseMachineUnheard {
		ctx, cancel := patiently()
		id, err = s.w.Send(ctx, to, payload, options)
		cancel()
	}
	return id, err
}

func (s *sharder) countOutcomes() {
	readOutcomes(s.w, func(outcome hearsay.Outcome) {
		batches, isExact := s.sent.size(outcome)
		s.fates[outcome.Fate.String()] += batches
		if !isExact {
			s.fates["uncounted_ranges"]++
		}
		if s.open[outcome.Last.Receiver] == outcome.Last {
			delete(s.open, outcome.Last.Receiver)
		}
	})
}

func (s *sharder) failures() uint64 {
	return s.fates["refused"] + s.fates["uncounted_ranges"] +
		s.fates[hearsay.NotDelivered.String()] + s.fates[hearsay.Unknown.String()]
}

// doneWith gives those of the members that own no key, and are owed nothing more.
func (s *sharder) doneWith(members []hearsay.Member) roll {
	done := roll{}
	for _, member := range members {
		_, isOpen := s.open[member.ID]
		done[member.ID] = member.Draining && !isOpen && s.filling[member.ID].rows == 0
	}
	return done
}

func readOutcomes(w *hearsay.Worker, note func(hearsay.Outcome)) {
	for _, outcome := range must(w.Outcomes()) {
		note(outcome)
		if outcome.Fate != hearsay.Delivered {
			check(w.Dismiss(outcome))
		}
	}
}
