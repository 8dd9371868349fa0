package main

import (
	"strings"
	"sync"

	"hearsay"
)

// A table has an aggregator's series, or a keeper's copy of them. It can be of any size.
type table struct {
	lock  sync.Mutex
	rows  []row
	index map[string]int
	stamp hearsay.Stamp // It has every round up to this one, and perhaps part of the next.
	log   changeLog     // Empty in a copy.
}

// place finds a key's row, or makes it.
func (t *table) place(key string) int {
	at, found := t.index[key]
	if !found {
		if t.index == nil {
			t.index = map[string]int{}
		}
		at = len(t.rows)
		t.index[key], t.rows = at, append(t.rows, row{key: key})
	}
	return at
}

// add returns what the series was before.
func (t *table) add(r row) (before row) {
	t.lock.Lock()
	defer t.lock.Unlock()
	at := t.place(r.key)
	before = t.rows[at]
	t.rows[at].add(r)
	t.log.note(at)
	return before
}

func (t *table) endRound(stamp hearsay.Stamp) {
	t.lock.Lock()
	defer t.lock.Unlock()
	t.stamp = stamp
	t.log.endRound(stamp)
}

func (t *table) lastRound() hearsay.Stamp {
	t.lock.Lock()
	defer t.lock.Unlock()
	return t.stamp
}

func (t *table) isEmpty() bool {
	t.lock.Lock()
	defer t.lock.Unlock()
	return len(t.rows) == 0
}

func (t *table) cutLog(through hearsay.Stamp) {
	t.lock.Lock()
	defer t.lock.Unlock()
	t.log.cut(through)
}

// settleGifts takes in those whose givers have retired, and drops the rest.
func (t *table) settleGifts(members roll) {
	t.lock.Lock()
	defer t.lock.Unlock()
	for at, r := range t.rows {
		if !r.gift.isEmpty() {
			t.rows[at] = row{key: r.key, own: r.among(members)}
			t.log.note(at)
		}
	}
}

// A summary answers a query.
type summary struct {
	tally
	Rows   int
	Logged int // Entries in the logs.
}

func (s *summary) add(other summary) {
	s.tally.add(other.tally)
	s.Rows += other.Rows
	s.Logged += other.Logged
}

func (t *table) summarise(prefix string, members roll) summary {
	t.lock.Lock()
	defer t.lock.Unlock()
	sum := summary{Logged: len(t.log.entries)}
	for _, r := range t.rows {
		isAsked := strings.HasPrefix(r.key, prefix) && strings.HasPrefix(r.key, ownSeries) == strings.HasPrefix(prefix, ownSeries)
		if counted := r.among(members); isAsked && !counted.isEmpty() {
			sum.add(summary{tally: counted, Rows: 1})
		}
	}
	return sum
}
