package main

import (
	"context"
	"log"
	"net/http"
	"sync"
	"time"

	"hearsay"
)

type answer struct {
	summary
	FromKeepers, Missing []string // Aggregators that did not answer for themselves.
	Millis               float64
}

// A query worker sums the series whose keys begin with a prefix, at /query?prefix=.
func query(running context.Context, w *hearsay.Worker) {
	defer closeWorker(w)
	go serveJSON("/query", func(r *http.Request) any { return gather(w, r.FormValue("prefix")) })
	log.Print("running")
	for rest(running, roundTime) {
		must(w.Coverage()) // A worker that makes no call counts as stalled.
	}
}

// gather asks every aggregator at once, and for one that cannot answer, its freshest keeper.
func gather(w *hearsay.Worker, prefix string) (all answer) {
	began := time.Now()
	var lock sync.Mutex
	var asking sync.WaitGroup
	members := must(w.Group(aggregators))
	asked := question{Kind: askSummary, Prefix: prefix, Raw: []byte(prefix), Members: rollOf(members)}
	for _, member := range members {
		asking.Add(1)
		go func(member hearsay.Member) {
			defer asking.Done()
			part, server, found := summaryOf(w, member.ID, asked)
			lock.Lock()
			defer lock.Unlock()
			all.add(part)
			if !found {
				all.Missing = append(all.Missing, member.Name)
			} else if server != member.ID {
				all.FromKeepers = append(all.FromKeepers, member.Name)
			}
		}(member)
	}
	asking.Wait()
	all.Millis = time.Since(began).Seconds() * 1000
	return all
}

func summaryOf(w *hearsay.Worker, subject hearsay.WorkerID, asked question) (summary, hearsay.WorkerID, bool) {
	asked.Subject = subject
	if !must(w.Presence(subject)).IsSilent {
		if part, err := call[summary](w, subject, asked); err == nil {
			return part, subject, true
		}
	}
	for _, keeper := range must(w.Freshest(subject, hearsay.FreshestOptions{})).Keepers {
		if part, err := call[summary](w, keeper.Worker, asked); err == nil {
			return part, keeper.Worker, true
		}
	}
	return summary{}, 0, false
}
