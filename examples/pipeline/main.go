// A metrics pipeline on Hearsay. README.md says how its parts fit together.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"hearsay"
)

// Each role is also the name of its workers' group.
const (
	ingests      = "ingest"
	aggregators  = "aggregator"
	queries      = "query"
	coordinators = "coordinator"
)

// The longest wait for a reply, or for room to send.
const patience = 2 * time.Second

var (
	fleet    = flag.String("fleet", "", "the fleet file, or a machine's run folder")
	takeOver = flag.Bool("take-over", false, "state that the worker's old machine is off")
	listen   = flag.String("http", "127.0.0.1:9200", "ingest, query: where to serve HTTP")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Lmicroseconds)
	role := map[string]func(context.Context, *hearsay.Worker){
		ingests: ingest, aggregators: aggregate, queries: query, coordinators: coordinate,
	}[flag.Arg(0)]
	if role == nil || flag.NArg() != 2 {
		log.Print("usage: pipeline [flags] ingest|aggregator|query|coordinator NAME")
		os.Exit(2)
	}

	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	role(running, must(hearsay.Open(running, hearsay.Options{
		Fleet:    *fleet,
		Name:     flag.Arg(1),
		Group:    flag.Arg(0),
		Join:     true,
		TakeOver: *takeOver,
		Confirm:  hearsay.Manual,
	})))
}

// closeWorker does not wait for long, since what is queued at its receiver needs no sender.
func closeWorker(w *hearsay.Worker) { closeWithin(w, patience) }

func closeWithin(w *hearsay.Worker, span time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	err := w.Close(ctx)
	if err != nil {
		log.Print("close: ", err)
	}
	return err
}

func patiently() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), patience)
}

// rest sleeps, and reports whether the context is still alive.
func rest(ctx context.Context, span time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(span):
		return true
	}
}

func serveJSON(path string, answer func(*http.Request) any) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		if err := json.NewEncoder(w).Encode(answer(r)); err != nil {
			log.Print(path, ": ", err)
		}
	})
	log.Fatal(http.Serve(listenFor("HTTP", *listen), nil))
}

func listenFor(service, address string) net.Listener {
	listener := must(net.Listen("tcp", address))
	log.Print(service, " on ", listener.Addr())
	return listener
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
