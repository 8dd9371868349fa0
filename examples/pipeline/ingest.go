package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net/http"
	"sync/atomic"
	"time"

	"hearsay"
)

var (
	statsd    = flag.String("statsd", "127.0.0.1:8125", "ingest: where to take statsd lines over TCP")
	batchRows = flag.Int("batch", 200, "ingest: the most samples in a message")
)

// An ingest keeps nothing that it has sent. It counts what becomes of it, at /stats.
func ingest(running context.Context, w *hearsay.Worker) {
	defer closeWorker(w)
	var stats atomic.Value
	stats.Store(json.RawMessage(`{"accepted":0,"fates":{},"aggregators":0}`))
	go serveJSON("/stats", func(*http.Request) any { return stats.Load() })
	samples := serveStatsd(running, *statsd)
	log.Print("running")

	out, accepted := newSharder(w, *batchRows), 0
	sending, counting := time.NewTicker(2*time.Millisecond), time.NewTicker(50*time.Millisecond)
	for {
		select {
		case sample, more := <-samples:
			if !more {
				out.sendAll()
				return
			}
			accepted++
			out.add(sample)
		case <-sending.C:
			out.sendAll()
		case <-counting.C:
			readOutcomes(w, func(fate hearsay.Fate, messages uint64) { out.fates[fate.String()] += messages })
			stats.Store(json.RawMessage(must(json.Marshal(map[string]any{
				"accepted": accepted, "fates": out.fates, "aggregators": len(must(w.Group(aggregators))),
			}))))
		}
	}
}
