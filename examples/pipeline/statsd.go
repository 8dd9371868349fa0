package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// serveStatsd takes "key:value|type" lines over TCP. Once the context ends, it reads from each client
// until that closes or is quiet for a second, and then closes the channel. It counts the clients
// that it had to cut off with something unread.
func serveStatsd(running context.Context, address string, cutOff *atomic.Int64) <-chan row {
	listener, samples := listenFor("statsd", address), make(chan row, 4096)
	patient, stopWaiting := context.WithCancel(context.Background())
	go func() { <-running.Done(); time.AfterFunc(*giveUp, stopWaiting) }()
	go func() {
		var readers sync.WaitGroup
		for {
			if patient.Err() != nil {
				cutOff.Add(1)
				break
			}
			// Closing would reset the clients that the kernel holds, so it first finds none.
			isStopping := running.Err() != nil
			listener.(*net.TCPListener).SetDeadline(time.Now().Add(time.Second / 20))
			link, err := listener.Accept()
			if errors.Is(err, os.ErrDeadlineExceeded) {
				if isStopping {
					break
				}
				continue
			}
			check(err)
			readers.Add(1)
			go func() {
				defer readers.Done()
				defer link.Close()
				if err := readLines(client{link, running, patient}, samples); err != nil {
					log.Print("statsd: ", err)
					if running.Err() != nil {
						cutOff.Add(1)
					}
				}
			}()
		}
		listener.Close()
		readers.Wait()
		close(samples)
	}()
	return samples
}

type client struct {
	link             net.Conn
	running, patient context.Context
}

var errQuiet = errors.New("the client fell quiet")

// Read counts the quiet second in short waits, so that a pause of this process is not taken for it.
func (c client) Read(into []byte) (int, error) {
	for quiet := 0; quiet < 5; {
		if c.patient.Err() != nil {
			return 0, errors.New("the client was still being read when -give-up had passed")
		}
		isStopping := c.running.Err() != nil
		c.link.SetReadDeadline(time.Now().Add(time.Second / 5))
		if n, err := c.link.Read(into); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		if isStopping {
			quiet++
		}
	}
	return 0, errQuiet
}

func readLines(from client, samples chan<- row) error {
	lines := bufio.NewScanner(from)
	lines.Split(skippingLongLines())
	for lines.Scan() {
		if lines.Err() != nil {
			return fmt.Errorf("a line was cut short: %w", lines.Err())
		}
		if sample, isValid := parseLine(lines.Text()); isValid {
			samples <- sample
		} else {
			log.Printf("%.80q is not key:number|type[|@rate], with a key of up to %d bytes that does not begin with %q",
				lines.Text(), maxKeyBytes, ownSeries)
		}
	}
	if errors.Is(lines.Err(), errQuiet) {
		return nil
	}
	return lines.Err()
}

// A line that is too long for a scanner would otherwise end its connection.
func skippingLongLines() bufio.SplitFunc {
	isSkipping := false
	return func(data []byte, atEOF bool) (int, []byte, error) {
		used, line, err := bufio.ScanLines(data, atEOF)
		switch {
		case used == 0 && len(data) >= bufio.MaxScanTokenSize:
			isSkipping = true
			return len(data), nil, nil
		case used > 0 && isSkipping:
			isSkipping = false
			return used, []byte("(a very long line)"), nil
		}
		return used, line, err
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
	isKey := len(key) <= maxKeyBytes && !strings.HasPrefix(key, ownSeries)
	return row{key: key, own: one}, err == nil && len(fields) > 1 && isInRange && isKey
}
