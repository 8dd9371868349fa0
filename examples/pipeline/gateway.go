package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"hearsay"
)

const maxBatchBytes = 512 << 10
const patience = 10 * time.Second // For a write or a query.

var listen = flag.String("http", "127.0.0.1:9200", "gateway: where to serve HTTP")

// A gateway keeps nothing, so it may end at any moment, and a source may turn to any other.
type gateway struct {
	w       *hearsay.Worker
	reading sync.Mutex // A log is read into memory whole, so one at a time.
}

func runGateway(running context.Context, w *hearsay.Worker) error {
	g, routes := &gateway{w: w}, http.NewServeMux()
	routes.HandleFunc("/write", g.write)
	routes.HandleFunc("/query", g.query)
	listener := must(net.Listen("tcp", *listen))
	log.Print("running, with HTTP on ", listener.Addr())
	server := http.Server{Handler: routes}
	defer server.Close()
	go func() {
		if err := server.Serve(listener); err != http.ErrServerClosed {
			log.Fatal(err)
		}
	}()
	for rest(running) {
		if err := showLife(w); err != nil {
			return err
		}
		// Each write follows its own messages, but unread failures would stop later sends.
		for _, outcome := range must(w.Outcomes()) {
			check(w.Dismiss(outcome))
		}
	}
	return nil
}

// readQuery refuses what `URL.Query` would drop or pass over, since the answer would be to another
// question.
func readQuery(r *http.Request, names ...string) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: escape each ; %% & and + in a value", err)
	}
	known := 0
	for _, name := range names {
		if len(query[name]) == 1 {
			known++
		}
	}
	if known != len(query) {
		return nil, fmt.Errorf("give only %s, and each once", strings.Join(names, " and "))
	}
	return query, nil
}

// askShards asks all at once, and has a line for each that failed.
func askShards(ask func(index int) error) (failures string) {
	errs := make([]chan error, shards)
	for index := range errs {
		errs[index] = make(chan error)
		go func(index int) { errs[index] <- ask(index) }(index)
	}
	for index := range errs {
		if err := <-errs[index]; err != nil {
			failures += fmt.Sprintf("%s: %v\n", shardName(index), err)
		}
	}
	return failures
}

// write answers with 200 only once every shard has saved its part. Each gets one, however empty, so
// that it can tell when a batch comes before its turn.
func (g *gateway) write(out http.ResponseWriter, r *http.Request) {
	number, parts, err := readBatch(out, r)
	if err != nil {
		http.Error(out, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	failures := askShards(func(index int) error { return g.deliver(ctx, shardName(index), number, parts[index]) })
	if failures != "" {
		http.Error(out, failures+"send it again, after all earlier ones", http.StatusServiceUnavailable)
	}
}

func readBatch(out http.ResponseWriter, r *http.Request) (number uint64, parts [shards][]byte, err error) {
	query, err := readQuery(r, "source", "batch")
	if err != nil {
		return 0, parts, err
	}
	source := query.Get("source")
	number, err = strconv.ParseUint(query.Get("batch"), 10, 64)
	if r.Method != http.MethodPost || err != nil || number == 0 || source == "" || len(source) > maxKeyBytes || strings.Contains(source, "\n") {
		return 0, parts, errors.New("POST to /write?source=NAME&batch=N, where N counts from 1")
	}
	body, err := io.ReadAll(http.MaxBytesReader(out, r.Body, maxBatchBytes))
	if err != nil {
		return 0, parts, fmt.Errorf("a batch has up to %d bytes: %w", maxBatchBytes, err)
	}
	text := strings.TrimPrefix(string(body), "\uFEFF")
	samples, err := parseLines(text)
	if err != nil {
		return 0, parts, err
	}
	for index := range parts {
		parts[index] = []byte(source)
	}
	for place, line := range linesOf(text) {
		index := shardOf(samples[place].key)
		parts[index] = append(append(parts[index], '\n'), line...)
	}
	return number, parts, nil
}

// deliver sends until the shard confirms. It may do so any number of times.
func (g *gateway) deliver(ctx context.Context, shard string, number uint64, part []byte) error {
	for {
		var id hearsay.MessageID
		var fate hearsay.Fate
		to, err := g.w.Find(shard)
		if err == nil {
			id, err = g.w.Send(ctx, to, part, hearsay.SendOptions{Tag: number})
		}
		if err == nil {
			fate, err = g.w.WaitForOutcome(ctx, id)
		}
		if err == nil && fate != hearsay.Delivered {
			err = errors.New(fate.String())
		}
		if err == nil || !rest(ctx) {
			return err
		}
	}
}

// query sums the series whose keys begin with a prefix. It gives all of them, or an error.
func (g *gateway) query(out http.ResponseWriter, r *http.Request) {
	query, err := readQuery(r, "prefix")
	if err != nil {
		http.Error(out, err.Error(), http.StatusBadRequest)
		return
	}
	var parts [shards]summary
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	failures := askShards(func(index int) (err error) {
		parts[index], err = g.summaryOf(ctx, shardName(index), query.Get("prefix"))
		return err
	})
	if failures != "" {
		http.Error(out, failures+"ask again", http.StatusServiceUnavailable)
		return
	}
	var all summary
	for _, part := range parts {
		all.add(part.tally)
		all.Rows += part.Rows
	}
	out.Write(append(must(json.Marshal(all)), '\n'))
}

// summaryOf asks a shard, or if it cannot answer, reads what it has saved.
func (g *gateway) summaryOf(ctx context.Context, shard, prefix string) (part summary, err error) {
	id, err := g.w.Find(shard)
	if err != nil {
		return part, err
	}
	asking, cancel := context.WithTimeout(ctx, patience/5)
	defer cancel()
	if reply, err := g.w.Request(asking, id, []byte(prefix)); err == nil {
		err = json.Unmarshal(reply.Payload, &part)
		return part, err
	}
	g.reading.Lock()
	defer g.reading.Unlock()
	saved, err := g.w.ReadLog(ctx, id)
	if err != nil {
		return part, err
	}
	defer saved.Close()
	t, err := loadTable(ctx, saved)
	if err == nil {
		part = t.summarise(prefix)
	}
	return part, err
}
