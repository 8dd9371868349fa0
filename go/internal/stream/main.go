// Command stream is one side of a stream of messages, like python/bench/stream.c. The receiver
// prints its rate, and the sender 0.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"hearsay"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func sendAll(ctx context.Context, w *hearsay.Worker, count, size int) {
	peer, payload := must(w.Find("w1")), make([]byte, size)
	for sent := 0; sent < count; sent++ {
		must(w.Send(ctx, peer, payload))
	}
	fmt.Println(0)
}

func receiveAll(ctx context.Context, w *hearsay.Worker, count, _ int) {
	var message hearsay.Message
	var started time.Time
	for received := 0; received < count; received++ {
		check(w.ReceiveInto(ctx, &message))
		check(w.Confirm(message.ID))
		if received == 0 {
			started = time.Now()
		}
	}
	fmt.Printf("%f\n", float64(count-1)/time.Since(started).Seconds())
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: stream send|receive FLEET MESSAGES BYTES")
	}
	name, run := "w1", receiveAll
	if os.Args[1] == "send" {
		name, run = "w0", sendAll
	}
	ctx := context.Background()
	w := must(hearsay.Open(ctx, hearsay.Options{Fleet: os.Args[2], Name: name}))
	run(ctx, w, must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4])))
	check(w.Close(ctx))
}
