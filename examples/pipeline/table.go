package main

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"strings"

	"hearsay"
)

// A tally adds up samples.
type tally struct {
	Count uint64
	Sum   float64 // Of counters' values.
	Last  float64
	Time  int64 // When the last value was counted, in nanoseconds since 1970.
}

func (t *tally) add(other tally) {
	t.Count += other.Count
	t.Sum += other.Sum
	if other.Time >= t.Time {
		t.Last, t.Time = other.Last, other.Time
	}
}

// A row is a whole series, or one sample of it.
type row struct {
	key string
	tally
}

// No sample's key has a colon.
func sourceKey(source string) string { return ":" + source }

func (r row) encode() (record []byte) {
	for _, word := range [...]uint64{r.Count, math.Float64bits(r.Sum), math.Float64bits(r.Last), uint64(r.Time)} {
		record = binary.LittleEndian.AppendUint64(record, word)
	}
	return append(record, r.key...)
}

func decodeRow(record []byte) row {
	word := func(index int) uint64 { return binary.LittleEndian.Uint64(record[8*index:]) }
	return row{string(record[32:]), tally{word(0), math.Float64frombits(word(1)), math.Float64frombits(word(2)), int64(word(3))}}
}

// A table has one shard's series.
type table struct {
	rows   []row
	places map[string]int
}

func loadTable(ctx context.Context, log *hearsay.LogStream) (*table, error) {
	t := &table{places: map[string]int{}}
	for {
		record, err := log.Next(ctx)
		if errors.Is(err, hearsay.ErrEmpty) {
			return t, nil
		}
		if err != nil {
			return nil, err
		}
		r := decodeRow(record)
		place := t.add(r)
		t.rows[place].tally = r.tally
	}
}

// add gives the place of the sample's row, which it makes if need be.
func (t *table) add(sample row) int {
	place, found := t.places[sample.key]
	if !found {
		key := strings.Clone(sample.key) // Or it would keep its whole batch in memory.
		place = len(t.rows)
		t.places[key], t.rows = place, append(t.rows, row{key: key})
	}
	t.rows[place].add(sample.tally)
	return place
}

// A summary answers a query.
type summary struct {
	tally
	Rows int
}

func (t *table) summarise(prefix string) (sum summary) {
	for _, r := range t.rows {
		if strings.HasPrefix(r.key, prefix) && !strings.HasPrefix(r.key, sourceKey("")) {
			sum.add(r.tally)
			sum.Rows++
		}
	}
	return sum
}
