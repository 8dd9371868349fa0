package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"hearsay"
)

var giveUp = flag.Duration("give-up", 8*time.Second, "coordinator: how long a machine may be unheard")

// The coordinator prints orders for a supervisor: "start NAME", or "take-over NAME", for which the
// supervisor must first switch the old machine off.
func coordinate(running context.Context, w *hearsay.Worker) {
	defer closeWorker(w)
	go serve(w, func(successor hearsay.WorkerID, confirmed hearsay.Stamp) (any, error) {
		return pickKeeper(w, successor, confirmed)
	})
	log.Print("running")

	ordered := map[hearsay.WorkerID]time.Time{}
	for rest(running, 100*time.Millisecond) {
		for id, when := range ordered {
			if time.Since(when) > 5*time.Second {
				delete(ordered, id)
			}
		}
		for _, member := range must(w.Group(aggregators)) {
			order := orderFor(must(w.Presence(member.ID)))
			// Without coverage, this machine may be the one that is cut off.
			if order != "" && ordered[member.ID].IsZero() && must(w.Coverage()).Reliable {
				ordered[member.ID] = time.Now()
				fmt.Println(order, member.Name)
			}
		}
	}
}

func orderFor(presence hearsay.Presence) string {
	switch {
	case presence.Cause == hearsay.CauseCrashed:
		return "start"
	case presence.Cause == hearsay.CauseMachineUnheard && presence.SilentFor > *giveUp &&
		presence.SilentFor != hearsay.UnknownAge:
		return "take-over"
	}
	return ""
}

// pickKeeper names the keeper with the freshest copy of a table, if that has all that was confirmed.
func pickKeeper(w *hearsay.Worker, subject hearsay.WorkerID, confirmed hearsay.Stamp) (hearsay.WorkerID, error) {
	freshest, err := w.Freshest(subject, hearsay.FreshestOptions{})
	if err != nil {
		return 0, err
	}
	if len(freshest.Keepers) == 0 || freshest.Keepers[0].Stamp.Before(confirmed) {
		return 0, fmt.Errorf("no keeper in reach has all that worker %d confirmed", subject)
	}
	return freshest.Keepers[0].Worker, nil
}
