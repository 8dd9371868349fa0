package main

import (
	"sort"

	"hearsay"
)

// A changeLog lists the rows that each round changed, so that keepers need pull only those.
type changeLog struct {
	entries []change
	start   int // How many have been cut.
	open    map[int]bool
}

type change struct {
	round hearsay.Stamp
	row   int
}

func (l *changeLog) end() int { return l.start + len(l.entries) }

func (l *changeLog) note(row int) {
	if l.open == nil {
		l.open = map[int]bool{}
	}
	l.open[row] = true
}

func (l *changeLog) endRound(stamp hearsay.Stamp) {
	for row := range l.open {
		l.entries = append(l.entries, change{stamp, row})
	}
	l.open = nil
}

func (l *changeLog) cut(through hearsay.Stamp) {
	n := sort.Search(len(l.entries), func(i int) bool { return through.Before(l.entries[i].round) })
	l.entries, l.start = l.entries[n:], l.start+n
}
