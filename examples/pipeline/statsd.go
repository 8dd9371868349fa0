package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

const maxKeyBytes = 1024

var isType = map[string]bool{"c": true, "g": true, "ms": true, "h": true, "d": true, "s": true}

func linesOf(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' })
}

// parseLines gives a sample for each line that is not empty, or names the first that is bad.
func parseLines(text string) (samples []row, err error) {
	now := time.Now().UnixNano()
	for _, line := range linesOf(text) {
		sample, isValid := parseLine(line)
		if !isValid {
			return nil, fmt.Errorf("%.80q is not key:number|type[|@rate][|#tags], with a key of 1 to %d bytes, and a type of c, g, ms, h, d or s", line, maxKeyBytes)
		}
		sample.Time = now
		samples = append(samples, sample)
	}
	return samples, nil
}

func parseLine(line string) (sample row, isValid bool) {
	key, rest, _ := strings.Cut(line, ":")
	fields := strings.Split(rest, "|")
	if len(fields) < 2 || !isType[fields[1]] {
		return sample, false
	}
	value, err := strconv.ParseFloat(fields[0], 64)
	rate := 1.0
	for _, field := range fields[2:] {
		if err == nil && strings.HasPrefix(field, "@") {
			rate, err = strconv.ParseFloat(field[1:], 64)
		} else if !strings.HasPrefix(field, "#") {
			return sample, false
		}
	}
	sample = row{key, tally{Count: 1, Last: value}}
	if fields[1] == "c" {
		sample.Sum = value / rate
	}
	// No comparison holds for NaN. The bound on a counter keeps every sum finite, as JSON needs.
	isInRange := math.Abs(value) <= math.MaxFloat64 && math.Abs(sample.Sum) <= math.MaxUint64 && rate > 0 && rate <= 1
	return sample, err == nil && isInRange && key != "" && len(key) <= maxKeyBytes
}
