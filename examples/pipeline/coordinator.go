package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"hearsay"
)

var giveUp = flag.Duration("give-up", 8*time.Second, "coordinator, aggregator: how long a machine may be unheard; ingest: how long a stop waits for clients")

// The coordinator prints orders for a supervisor: "start NAME", or "take-over NAME", for which the
// supervisor must first switch the old machine off.
func coordinate(running context.Context, w *hearsay.Worker) {
	defer closeWorker(w)
	go serve(w, func(successor hearsay.WorkerID, confirmed hearsay.Stamp) (any, error) {
		return pickKeeper(w, successor, confirmed)
	})
	log.Print("running")

	troubles := map[hearsay.WorkerID]trouble{}
	for rest(running, 100*time.Millisecond) {
		before := troubles
		troubles = map[hearsay.WorkerID]trouble{}
		for _, member := range must(w.Group(aggregators)) {
			presence, _ := w.Presence(member.ID) // It has no cause if it has just retired.
			order, wait := orderFor(presence.Cause)
			t := before[member.ID]
			if t.order != order {
				t = trouble{order, time.Now().Add(wait)}
			}
			// Without coverage, this machine may be the one that is cut off.
			if order != "" && !time.Now().Before(t.due) && must(w.Coverage()).Reliable {
				t.due = time.Now().Add(5 * time.Second)
				fmt.Println(order, member.Name)
			}
			troubles[member.ID] = t
		}
	}
}

// A trouble is timed from when this coordinator saw it, since its age may be unknown here.
type trouble struct {
	order string
	due   time.Time
}

func orderFor(cause hearsay.Cause) (order string, wait time.Duration) {
	switch cause {
	case hearsay.CauseCrashed:
		return "start", 0
	case hearsay.CauseNeverStarted: // Its machine has booted, unless it is just now joining.
		return "start", *giveUp
	case hearsay.CauseMachineUnheard:
		return "take-over", *giveUp
	}
	return "", 0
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
