package main

import (
	"bufio"
	"context"
	"log"
	"math"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"
)

// serveStatsd takes "key:value|type" lines over TCP. Once the context ends, it gives its clients a
// second to finish, and then closes the channel.
func serveStatsd(ctx context.Context, address string) <-chan row {
	listener, samples := listenFor("statsd", address), make(chan row, 4096)
	go func() { <-ctx.Done(); listener.Close() }()
	go func() {
		var readers sync.WaitGroup
		var clients sync.Map
		for {
			client, err := listener.Accept()
			if err != nil && ctx.Err() != nil {
				break
			}
			check(err)
			readers.Add(1)
			clients.Store(client, nil)
			go func() {
				defer readers.Done()
				defer clients.Delete(client)
				readLines(client, samples)
			}()
		}
		clients.Range(func(client, _ any) bool {
			client.(net.Conn).SetReadDeadline(time.Now().Add(time.Second))
			return true
		})
		readers.Wait()
		close(samples)
	}()
	return samples
}

func readLines(client net.Conn, samples chan<- row) {
	defer client.Close()
	lines := bufio.NewScanner(client)
	for lines.Scan() {
		key, rest, _ := strings.Cut(lines.Text(), ":")
		text, _, whole := strings.Cut(rest, "|")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil || !whole || math.IsNaN(value) || math.IsInf(value, 0) || len(key) > maxKeyBytes {
			log.Printf("%.80q is not key:number|type, with a key of up to %d bytes", lines.Text(), maxKeyBytes)
			continue
		}
		samples <- row{key, [replicas]uint64{1, 1}, uint64(time.Now().UnixNano()), value}
	}
	if err := lines.Err(); err != nil {
		log.Print("statsd: ", err)
	}
}
