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
		if sample, isValid := parseLine(lines.Text()); isValid {
			samples <- sample
		} else {
			log.Printf("%.80q is not key:number|type[|@rate], with a key of up to %d bytes", lines.Text(), maxKeyBytes)
		}
	}
	if err := lines.Err(); err != nil {
		log.Print("statsd: ", err)
	}
}

func parseLine(line string) (sample row, isValid bool) {
	key, rest, _ := strings.Cut(line, ":")
	fields := strings.Split(rest, "|")
	value, err := strconv.ParseFloat(fields[0], 64)
	rate := 1.0
	for _, field := range fields {
		if err == nil && strings.HasPrefix(field, "@") {
			rate, err = strconv.ParseFloat(field[1:], 64)
		}
	}
	one := tally{Count: [replicas]uint64{1, 1}, Time: uint64(time.Now().UnixNano()), Last: value}
	if len(fields) > 1 && fields[1] == "c" {
		one.Sum = [replicas]float64{value / rate, value / rate}
	}
	// No comparison holds for NaN. The bound on a counter keeps every sum finite, as JSON needs.
	isInRange := math.Abs(value) <= math.MaxFloat64 && math.Abs(one.Sum[0]) <= math.MaxUint64 && rate > 0 && rate <= 1
	return row{key: key, own: one}, err == nil && len(fields) > 1 && isInRange && len(key) <= maxKeyBytes
}
