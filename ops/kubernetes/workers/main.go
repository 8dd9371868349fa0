// A worker for a pod. It prints what it receives, and sends what is posted to /send?to=NAME.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os/signal"
	"syscall"
	"time"

	"hearsay"
)

var (
	name  = flag.String("name", "", "the worker's name")
	moves = flag.Bool("moves", false, "the successor may be on another node, so drain on SIGTERM")
)

func main() {
	flag.Parse()
	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	worker, err := hearsay.Open(running, hearsay.Options{Name: shortened(*name), Join: true})
	check(err)
	go serve(worker)

	read(running, worker)
	if *moves {
		check(worker.StopReceiving())
		read(context.Background(), worker)
	}
	closing, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	check(worker.Close(closing))
}

// shortened fits a name into 63 characters, as the chart does with a node's.
func shortened(name string) string {
	if len(name) <= 63 {
		return name
	}
	return fmt.Sprintf("%.46s-%.8x", name, sha256.Sum256([]byte(name)))
}

// read ends with its context, or when a drain is over.
func read(ctx context.Context, worker *hearsay.Worker) {
	for ctx.Err() == nil {
		message, err := worker.Receive(ctx)
		if errors.Is(err, context.Canceled) || errors.Is(err, hearsay.ErrEmpty) {
			return
		}
		check(err)
		fmt.Printf("%s\n", message.Payload)
		check(worker.Confirm(message.ID))
	}
}

func serve(worker *hearsay.Worker) {
	// Any call on the worker is a sign of life, so the probe asks through an observer.
	observer, err := hearsay.Observe(context.Background(), hearsay.ObserverOptions{})
	check(err)
	http.HandleFunc("/alive", func(w http.ResponseWriter, _ *http.Request) {
		if presence, _ := observer.Presence(worker.ID()); presence.Cause == hearsay.CauseStalled {
			http.Error(w, "stalled", http.StatusServiceUnavailable)
		}
	})
	http.HandleFunc("/send", func(w http.ResponseWriter, r *http.Request) {
		if err := send(worker, r); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}

func send(worker *hearsay.Worker, r *http.Request) error {
	outcomes, _ := worker.Outcomes()
	for _, outcome := range outcomes {
		if outcome.Fate != hearsay.Delivered {
			log.Printf("failed: %+v", outcome)
			check(worker.Dismiss(outcome))
		}
	}
	peer, err := worker.Find(r.URL.Query().Get("to"))
	if err != nil {
		return err
	}
	payload, err := io.ReadAll(io.LimitReader(r.Body, int64(worker.MaxMessageBytes())+1))
	if err == nil {
		_, err = worker.Send(r.Context(), peer, payload)
	}
	return err
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
