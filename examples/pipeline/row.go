package main

import (
	"encoding/binary"
	"errors"
	"math"

	"hearsay"
)

// Each sample goes to this many aggregators.
const replicas = 2

const (
	maxKeyBytes = 1024
	tallyBytes  = 8 * (2 + 2*replicas)
	// A batch or a page ends with the row that passes this size.
	fullBytes = 32 << 10
)

// A tally adds up samples. Over all aggregators, each element of an array has every sample once.
type tally struct {
	Count [replicas]uint64  // Of samples.
	Sum   [replicas]float64 // Of counters' values.
	Time  uint64            // Of the last value, in nanoseconds since 1970.
	Last  float64
}

func (t *tally) add(other tally) {
	for i := range other.Count {
		t.Count[i] += other.Count[i]
		t.Sum[i] += other.Sum[i]
	}
	if other.Time >= t.Time {
		t.Time, t.Last = other.Time, other.Last
	}
}

// only gives one replica's part.
func (t tally) only(replica int) (part tally) {
	if t.Count[replica] > 0 {
		part = tally{Time: t.Time, Last: t.Last}
		part.Count[replica], part.Sum[replica] = t.Count[replica], t.Sum[replica]
	}
	return part
}

func (t tally) isEmpty() bool { return t == tally{} }

// A row is a whole series, or one sample of it.
type row struct {
	key   string
	own   tally
	gift  tally // From an aggregator that is leaving. It counts only once that has retired.
	giver hearsay.WorkerID
}

func (r *row) add(other row) {
	r.own.add(other.own)
	if !other.gift.isEmpty() {
		r.gift.add(other.gift)
		r.giver = other.giver
	}
}

// among gives what the row counts for while those are the aggregators.
func (r row) among(members roll) tally {
	if !members[r.giver] {
		r.own.add(r.gift)
	}
	return r.own
}

var le = binary.LittleEndian

func (t tally) appendTo(out []byte) []byte {
	out = le.AppendUint64(le.AppendUint64(out, t.Time), math.Float64bits(t.Last))
	for i, count := range t.Count {
		out = le.AppendUint64(le.AppendUint64(out, count), math.Float64bits(t.Sum[i]))
	}
	return out
}

func decodeTally(in []byte) tally {
	t := tally{Time: le.Uint64(in), Last: math.Float64frombits(le.Uint64(in[8:]))}
	for i := range t.Count {
		t.Count[i], t.Sum[i] = le.Uint64(in[16+16*i:]), math.Float64frombits(le.Uint64(in[24+16*i:]))
	}
	return t
}

// A row begins with its key's length, to which this is added if it ends with a gift.
const hasGift = 1 << 15

func (r row) appendTo(out []byte) []byte {
	head := uint16(len(r.key))
	if !r.gift.isEmpty() {
		head += hasGift
	}
	out = r.own.appendTo(append(le.AppendUint16(out, head), r.key...))
	if head >= hasGift {
		out = le.AppendUint32(r.gift.appendTo(out), uint32(r.giver))
	}
	return out
}

func decodeRows(in []byte) (rows []row, err error) {
	take := func(length int) (taken []byte) {
		if len(in) < length {
			err = errors.New("a row is cut short")
			return make([]byte, length)
		}
		taken, in = in[:length], in[length:]
		return taken
	}
	for len(in) > 0 {
		head := int(le.Uint16(take(2)))
		r := row{key: string(take(head % hasGift)), own: decodeTally(take(tallyBytes))}
		if head >= hasGift {
			r.gift, r.giver = decodeTally(take(tallyBytes)), hearsay.WorkerID(le.Uint32(take(4)))
		}
		if err != nil {
			return nil, err
		}
		rows = append(rows, r)
	}
	return rows, nil
}
