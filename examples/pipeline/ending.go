package main

import (
	"log"
	"time"

	"hearsay"
)

// isHeldElsewhere reports whether another aggregator says itself that it has that round of a table.
// Freshest only tells whom to ask: with this machine's agent down, it names keepers that have gone.
func isHeldElsewhere(w *hearsay.Worker, subject hearsay.WorkerID, round hearsay.Stamp) bool {
	has := func(id hearsay.WorkerID, claimed hearsay.Stamp) bool {
		if id == w.ID() {
			return false
		}
		held, err := call[struct {
			hearsay.Stamp
			Rows *int
		}](w, id, question{Kind: askRound, Subject: subject})
		if held.Rows != nil { // In a deploy, an earlier build gives a summary, if it has the table.
			held.Stamp = claimed
		}
		return err == nil && !held.Before(round)
	}
	freshest, _ := w.Freshest(subject, hearsay.FreshestOptions{}) // None, if it has retired.
	for _, k := range freshest.Keepers {
		if has(k.Worker, k.Stamp) {
			return true
		}
	}
	return has(subject, round)
}

// awaitCopy does something else for as long as a table would end with this process.
func awaitCopy(w *hearsay.Worker, subject hearsay.WorkerID, t *table, meanwhile func()) {
	round, warnAt := t.lastRound(), time.Now().Add(patience)
	for !t.isEmpty() && rollOf(must(w.Group(aggregators)))[subject] && !isHeldElsewhere(w, subject, round) {
		if time.Now().After(warnAt) {
			log.Printf("it stays until another aggregator keeps the table of worker %d", subject)
			warnAt = time.Now().Add(time.Minute)
		}
		meanwhile()
	}
}

// awaitCopies is the last step before an aggregator ends. It covers its own table and all it keeps.
func (a *aggregator) awaitCopies(k *keeper) {
	k.ending.Store(true) // Before it asks, so that of two that end together, one sees that.
	// A wait for one table can be long, so it goes only after a pass in which it waited for none.
	for hasWaited := true; hasWaited; {
		hasWaited = false
		k.kept.Range(func(subject, t any) bool {
			awaitCopy(a.w, subject.(hearsay.WorkerID), &t.(*keptTable).table, func() {
				hasWaited = true
				a.tend(a.table.lastRound())
				time.Sleep(roundTime)
			})
			return true
		})
	}
}
