package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"log"
	"os"

	"hearsay"
)

// A sentLog says how far each incarnation of an ingest got on each channel. A failure may span
// incarnations, each of which numbers from 1, so its ends alone do not give its size.
//
// The file is never synced: a reboot also ends the failures that a successor could inherit.
type sentLog struct {
	file    *os.File // Nil if there is none, or it has failed.
	self    hearsay.Incarnation
	entries []sentEntry              // As in the file, with the oldest incarnation first.
	places  map[hearsay.WorkerID]int // Of this incarnation's entries.
}

type sentEntry struct {
	Incarnation hearsay.Incarnation
	Last        uint64
	Receiver    hearsay.WorkerID
	_           [12]byte // So that none crosses a page, where a crash could cut its write.
}

// newSentLog gives one that is only in memory.
func newSentLog(w *hearsay.Worker) *sentLog {
	return &sentLog{self: w.Incarnation(), places: map[hearsay.WorkerID]int{}}
}

func openSentLog(w *hearsay.Worker, path string) *sentLog {
	l := newSentLog(w)
	l.file = must(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	stored := must(io.ReadAll(l.file))
	l.entries = make([]sentEntry, len(stored)/binary.Size(sentEntry{}))
	check(binary.Read(bytes.NewReader(stored), binary.LittleEndian, l.entries))
	l.set(w.ID(), 0) // A failure may begin at an incarnation that sent nothing.
	return l
}

// around notes a send before it makes it, so that no crash leaves one unnoted.
func (l *sentLog) around(to hearsay.WorkerID, send func() (hearsay.MessageID, error)) (hearsay.MessageID, error) {
	var last uint64
	if place, isKnown := l.places[to]; isKnown {
		last = l.entries[place].Last
	}
	l.set(to, last+1)
	id, err := send()
	if err != nil {
		l.set(to, last)
	} else if id.Number != last+1 { // It goes on from a retired worker's channel.
		l.set(to, id.Number)
	}
	return id, err
}

func (l *sentLog) set(to hearsay.WorkerID, last uint64) {
	place, isKnown := l.places[to]
	if !isKnown {
		place = len(l.entries)
		l.places[to], l.entries = place, append(l.entries, sentEntry{Incarnation: l.self, Receiver: to})
	}
	l.entries[place].Last = last
	if l.file == nil {
		return
	}
	var encoded bytes.Buffer
	check(binary.Write(&encoded, binary.LittleEndian, &l.entries[place]))
	if _, err := l.file.WriteAt(encoded.Bytes(), int64(place*encoded.Len())); err != nil {
		// Samples matter more than their count, but a successor must not trust a part of the log.
		log.Print("successors will not be able to count every failure: ", err)
		check(l.file.Truncate(0))
		l.file = nil
	}
}

// size gives the batches in an outcome. It may lack some if the log began after the first.
func (l *sentLog) size(o hearsay.Outcome) (batches uint64, isExact bool) {
	first, last := o.First, o.Last
	if first.Incarnation == last.Incarnation {
		return last.Number + 1 - first.Number, true
	}
	batches = last.Number
	for _, e := range l.entries {
		switch {
		case e.Receiver != last.Receiver || e.Incarnation >= last.Incarnation:
		case e.Incarnation > first.Incarnation:
			batches += e.Last
		case e.Incarnation == first.Incarnation && e.Last >= first.Number:
			batches += e.Last + 1 - first.Number
		}
	}
	return batches, l.entries[0].Incarnation <= first.Incarnation
}
