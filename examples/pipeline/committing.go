package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"time"

	"hearsay"
)

// How long a keeper has to pull a round from the log, once it knows of that round.
const pullTime = 5 * time.Second

type round struct {
	stamp hearsay.Stamp
	last  map[hearsay.WorkerID]hearsay.MessageID // From each sender.
	empty bool                                   // The table has no row yet, so a successor needs no copy.
}

// commit confirms each round once the keepers hold it. The table is too large to publish, so only
// the round's stamp is. That tells a successor how fresh a copy it must find.
func (a *aggregator) commit() {
	tending := time.NewTicker(roundTime)
	defer tending.Stop()
	cutting := time.NewTicker(pullTime)
	defer cutting.Stop()
	var known hearsay.Stamp
	for {
		select {
		case r, more := <-a.rounds:
			if !more {
				return
			}
			a.awaitKeepers(r.stamp)
			if !r.empty {
				a.save(r.stamp)
			}
			for _, id := range r.last {
				check(a.w.Confirm(id))
			}
		case <-tending.C: // A keeper may have restarted, or been replaced.
			a.tend(a.table.lastRound())
		case <-cutting.C:
			// Knowing of a round is not having it. A keeper that is slower than this pulls the
			// whole table instead.
			a.table.cutLog(known)
			known = a.table.lastRound()
			if keepers := keepersOf(a.w, a.w.ID()); len(keepers) > 0 {
				known = must(a.w.KnownBy(keepers, a.w.ID())).Least
			}
		}
	}
}

func (a *aggregator) awaitKeepers(stamp hearsay.Stamp) {
	for !a.tend(stamp) {
		time.Sleep(20 * time.Millisecond)
	}
}

// tend prompts the keepers that lack a round, and reports whether it is safe. Silent keepers are
// not waited for, unless all are.
func (a *aggregator) tend(stamp hearsay.Stamp) bool {
	self := a.w.ID()
	behind := lacking(a.w, self, stamp)
	var prompted []hearsay.WorkerID
	for _, id := range behind {
		if !must(a.w.Presence(id)).IsSilent {
			prompted = append(prompted, id)
		}
	}
	// A prompt that fails is made good by the next.
	a.w.TrySendToAll(prompted, must(json.Marshal(question{Kind: askToKeep, Subject: self})),
		hearsay.SendOptions{Urgent: true, Expires: time.Now().Add(roundTime)})
	readOutcomes(a.w, func(hearsay.Outcome) {})
	return len(behind) == 0 || len(prompted) == 0 && len(behind) < len(keepersOf(a.w, self))
}

func (a *aggregator) save(stamp hearsay.Stamp) {
	for {
		version := must(a.w.Publish(must(json.Marshal(stamp))))
		if err := a.w.WaitForCopies(context.Background(), version); !errors.Is(err, hearsay.ErrSuperseded) {
			check(err)
			return
		}
	}
}

// recover gets back the table of the last incarnation. It gives up only if the context ends.
func (a *aggregator) recover(ctx context.Context) bool {
	for {
		err := a.tryToRecover()
		if err == nil {
			return true
		}
		log.Print("recovering: ", err)
		if !rest(ctx, roundTime) {
			return false
		}
	}
}

func (a *aggregator) tryToRecover() error {
	ctx, cancel := patiently()
	defer cancel()
	var confirmed hearsay.Stamp
	saved, err := a.w.Fetch(ctx, a.w.ID())
	if err == nil {
		err = json.Unmarshal(saved.Bytes, &confirmed)
	}
	if errors.Is(err, hearsay.ErrEmpty) {
		return nil
	}
	if err == nil && saved.OutOfReach {
		return errors.New("a later round may be saved on machines that are out of reach")
	}
	if err != nil || !confirmed.Known() {
		return err
	}
	coordinator, err := a.w.Owners(coordinators, nil, 1)
	if err != nil {
		return err
	}
	source, err := call[hearsay.WorkerID](a.w, coordinator.Workers[0], confirmed)
	if err != nil {
		return err
	}
	log.Printf("pulling from worker %d", source)
	return a.table.pull(a.w, source, a.w.ID(), &cursor{})
}
