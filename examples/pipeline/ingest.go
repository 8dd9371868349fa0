package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"hearsay"
)

var (
	statsd    = flag.String("statsd", "127.0.0.1:8125", "ingest: where to take statsd lines over TCP")
	batchRows = flag.Int("batch", 200, "ingest: the most samples in a message")
	sentDir   = flag.String("sent-dir", ".", "ingest: the folder for NAME.sent, the same at each start on a machine")
)

// An ingest keeps nothing that it has sent. It counts what becomes of it, at /stats.
func ingest(running context.Context, w *hearsay.Worker) {
	sent := openSentLog(w, filepath.Join(*sentDir, flag.Arg(1)+".sent"))
	var stats, doneWith atomic.Value
	doneWith.Store(roll{})
	go serve(w, func(leaver hearsay.WorkerID, _ any) (any, error) { return doneWith.Load().(roll)[leaver], nil })
	stats.Store(json.RawMessage(`{"accepted":0,"fates":{},"aggregators":0}`))
	go serveJSON("/stats", func(*http.Request) any { return stats.Load() })
	var cutOff atomic.Int64
	samples := serveStatsd(running, *statsd, &cutOff)
	log.Print("running")

	out, accepted := newSharder(w, *batchRows, sent), 0
	sending, counting := time.NewTicker(2*time.Millisecond), time.NewTicker(50*time.Millisecond)
	for {
		select {
		case sample, more := <-samples:
			if !more {
				finish(out)
				if cutOff.Load() > 0 {
					log.Fatalf("at least %d clients may have been cut off", cutOff.Load())
				}
				return
			}
			accepted++
			out.add(sample)
		case <-sending.C:
			out.sendAll()
		case <-counting.C:
			out.countOutcomes()
			members := must(w.Group(aggregators))
			doneWith.Store(out.doneWith(members))
			stats.Store(json.RawMessage(must(json.Marshal(map[string]any{
				"accepted": accepted, "fates": out.fates, "aggregators": len(members),
			}))))
		}
	}
}

// finish waits until every batch has left this machine, which may be about to go. Nobody will read
// /stats again, so a failure from here on decides the exit code.
func finish(out *sharder) {
	before := out.failures()
	out.sendAll()
	for must(out.w.Stats()).SendBufferBytes > 0 {
		out.countOutcomes()
		time.Sleep(20 * time.Millisecond)
	}
	// A close would wait as long, but after it a batch that is only queued looks like a failure.
	for began := time.Now(); len(out.open) > 0 && time.Since(began) < patience; out.countOutcomes() {
		time.Sleep(20 * time.Millisecond)
	}
	out.countOutcomes()
	if err := closeWithin(out.w, 0); errors.Is(err, hearsay.ErrUndelivered) && len(out.open) > 0 {
		log.Fatal("a batch may have failed just now")
	}
	if lost := out.failures() - before; lost > 0 {
		log.Fatalf("%d of the last batches failed", lost)
	}
}
