package main

import (
	"encoding/binary"
	"errors"
	"math"
)

// Each sample goes to this many aggregators.
const replicas = 2

const (
	maxKeyBytes   = 1024
	fixedRowBytes = 2 + 8*(replicas+2)
	// A batch or a page ends with the row that passes this size.
	fullBytes = 32 << 10
)

// A row is a whole series, or one sample of it.
type row struct {
	key   string
	count [replicas]uint64 // Over all aggregators, each element counts every sample once.
	time  uint64           // Of the last value, in nanoseconds since 1970.
	last  float64
}

func (r *row) add(other row) {
	for i, n := range other.count {
		r.count[i] += n
	}
	if other.time >= r.time {
		r.time, r.last = other.time, other.last
	}
}

var le = binary.LittleEndian

func (r row) appendTo(out []byte) []byte {
	out = le.AppendUint16(out, uint16(len(r.key)))
	out = le.AppendUint64(le.AppendUint64(out, r.time), math.Float64bits(r.last))
	for _, n := range r.count {
		out = le.AppendUint64(out, n)
	}
	return append(out, r.key...)
}

func decodeRows(in []byte) (rows []row, err error) {
	for len(in) > 0 {
		if len(in) < fixedRowBytes || len(in) < fixedRowBytes+int(le.Uint16(in)) {
			return nil, errors.New("a row is cut short")
		}
		end := fixedRowBytes + int(le.Uint16(in))
		r := row{
			key:  string(in[fixedRowBytes:end]),
			time: le.Uint64(in[2:]),
			last: math.Float64frombits(le.Uint64(in[10:])),
		}
		for i := range r.count {
			r.count[i] = le.Uint64(in[18+8*i:])
		}
		rows, in = append(rows, r), in[end:]
	}
	return rows, nil
}
