package main

import (
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"hearsay"
)

// Each aggregator's table is kept by this many others.
const copies = 2

// A question is what an aggregator can be asked, about its own table or one that it keeps.
type question struct {
	Kind    string
	Subject hearsay.WorkerID
	At      cursor
	Prefix  string
	Raw     []byte // The same, since JSON spoils a string that is not UTF-8.
	Of      hearsay.Incarnation
	Members roll // As the asker sees them, so that all who answer count the same gifts.
}

const (
	askToKeep   = "keep"
	askToYield  = "yield"
	askIfGiving = "giving"
	askRound    = "round"
	askPage     = "page"
	askSummary  = "summary"
)

// keepersOf gives those who should keep the subject's table.
func keepersOf(w *hearsay.Worker, subject hearsay.WorkerID) (keepers []hearsay.WorkerID) {
	owners, _ := w.Owners(aggregators, []byte(fmt.Sprint(subject)), copies+1) // None, if it fails.
	for _, id := range owners.Workers {
		if id != subject && len(keepers) < copies {
			keepers = append(keepers, id)
		}
	}
	if len(keepers) == 0 { // One that is leaving is better than none.
		members, _ := w.Group(aggregators)
		for _, m := range members {
			if m.ID != subject {
				return []hearsay.WorkerID{m.ID}
			}
		}
	}
	return keepers
}

// lacking gives those of them who do not hold that round yet.
func lacking(w *hearsay.Worker, subject hearsay.WorkerID, round hearsay.Stamp) (ids []hearsay.WorkerID) {
	held := map[hearsay.WorkerID]hearsay.Stamp{}
	freshest, _ := w.Freshest(subject, hearsay.FreshestOptions{})
	for _, k := range freshest.Keepers {
		held[k.Worker] = k.Stamp
	}
	for _, id := range keepersOf(w, subject) {
		if held[id].Before(round) {
			ids = append(ids, id)
		}
	}
	return ids
}

// A keeper is the part of an aggregator that answers questions, and keeps others' tables.
type keeper struct {
	w      *hearsay.Worker
	kept   sync.Map    // From a subject's id to its *keptTable. Its own is there once it is whole.
	giving atomic.Bool // Its aggregator is handing over, or has.
	ending atomic.Bool // Its tables are about to go, so no other may count on them.
}

type keptTable struct {
	table
	stale chan struct{}
}

func (k *keeper) answer(asker hearsay.WorkerID, q question) (any, error) {
	if q.Kind == askToYield {
		return k.yieldsTo(asker), nil
	}
	if q.Kind == askIfGiving {
		return q.Of == k.w.Incarnation() && k.giving.Load(), nil
	}
	if q.Kind == askToKeep {
		k.refresh(q.Subject)
		return nil, nil
	}
	found, _ := k.kept.Load(q.Subject)
	t, _ := found.(*keptTable)
	if t == nil || !t.lastRound().Known() {
		return nil, fmt.Errorf("there is no table of worker %d here", q.Subject)
	}
	if q.Kind == askRound {
		if k.ending.Load() {
			return hearsay.Stamp{}, nil
		}
		return t.lastRound(), nil
	}
	if q.Kind == askPage {
		return t.pageAt(q.At, k.w), nil
	}
	if q.Raw != nil {
		q.Prefix = string(q.Raw)
	}
	return t.summarise(q.Prefix, q.Members), nil
}

func (k *keeper) refresh(subject hearsay.WorkerID) {
	found, had := k.kept.LoadOrStore(subject, &keptTable{stale: make(chan struct{}, 1)})
	t := found.(*keptTable)
	if !had {
		go k.keep(subject, t)
	}
	select {
	case t.stale <- struct{}{}:
	default:
	}
}

// keep follows a subject, and tells the fleet which round it holds, until it is no longer needed.
func (k *keeper) keep(subject hearsay.WorkerID, t *keptTable) {
	defer k.kept.Delete(subject)
	defer k.w.Hold(subject, hearsay.Stamp{})
	var at cursor
	for {
		select {
		case <-t.stale:
			err := t.pull(k.w, subject, subject, &at)
			if err == nil {
				err = k.w.Hold(subject, t.lastRound())
			}
			if err != nil {
				log.Printf("keeping worker %d: %v", subject, err)
			}
		case <-time.After(time.Second):
			if !k.isNeeded(subject, t.lastRound()) {
				return
			}
		}
	}
}

func (k *keeper) isNeeded(subject hearsay.WorkerID, round hearsay.Stamp) bool {
	members, _ := k.w.Group(aggregators) // None, once this worker has closed.
	exists, chosen := rollOf(members)[subject], false
	for _, id := range keepersOf(k.w, subject) {
		chosen = chosen || id == k.w.ID()
	}
	return exists && (chosen || len(lacking(k.w, subject, round)) > 0)
}

// awaitRelief gives other keepers time to catch up with the copies that are about to go.
func (k *keeper) awaitRelief() {
	self := k.w.ID()
	k.kept.Range(func(key, value any) bool {
		subject, held := key.(hearsay.WorkerID), value.(*keptTable).lastRound()
		for began := time.Now(); subject != self && time.Since(began) < pullTime; {
			others := must(k.w.Freshest(subject, hearsay.FreshestOptions{Exclude: []hearsay.WorkerID{self}}))
			if len(others.Keepers) > 0 && !others.Keepers[0].Stamp.Before(held) {
				break
			}
			time.Sleep(20 * time.Millisecond)
		}
		return true
	})
}
