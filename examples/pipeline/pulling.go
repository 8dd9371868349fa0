package main

import "hearsay"

// A cursor is how far a puller has read: first through all rows, and then along the log.
type cursor struct {
	Server      hearsay.WorkerID
	Incarnation hearsay.Incarnation // Places mean nothing to another.
	Row, Logged int
	fresh       *table // The puller's rows since it started over, until they are whole.
}

type page struct {
	Rows        []byte
	Next        cursor
	First, Done bool
	Stamp       hearsay.Stamp // Once Done, the puller has every round up to this one.
}

// pageAt starts over for a cursor that is another's, or whose part of the log has been cut.
func (t *table) pageAt(at cursor, server *hearsay.Worker) (p page) {
	t.lock.Lock()
	defer t.lock.Unlock()
	if at.Server != server.ID() || at.Incarnation != server.Incarnation() || at.Logged < t.log.start {
		at, p.First = cursor{Server: server.ID(), Incarnation: server.Incarnation(), Logged: t.log.end()}, true
	}
	for len(p.Rows) < fullBytes && !p.Done {
		switch {
		case at.Row < len(t.rows):
			p.Rows = t.rows[at.Row].appendTo(p.Rows)
			at.Row++
		case at.Logged < t.log.end():
			p.Rows = t.rows[t.log.entries[at.Logged-t.log.start].row].appendTo(p.Rows)
			at.Logged++
		default:
			p.Done, p.Stamp = true, t.stamp
		}
	}
	p.Next = at
	return p
}

// pull brings the table up to the one that a server has of the subject. Keepers pull from the
// subject, and its successor from a keeper. Rows come whole, so it is harmless to get one twice.
func (t *table) pull(w *hearsay.Worker, server, subject hearsay.WorkerID, at *cursor) error {
	for {
		p, err := call[page](w, server, question{Kind: askPage, Subject: subject, At: *at})
		if err != nil {
			return err
		}
		rows, err := decodeRows(p.Rows)
		if err != nil {
			return err
		}
		t.take(p, rows, at)
		if p.Done {
			t.endRound(p.Stamp)
			return nil
		}
	}
}

// take keeps the old copy until a new one is whole, and then none of its rows.
func (t *table) take(p page, rows []row, at *cursor) {
	t.lock.Lock()
	defer t.lock.Unlock()
	if p.Next.fresh = at.fresh; p.First {
		p.Next.fresh = &table{}
	}
	*at = p.Next
	into := t
	if at.fresh != nil {
		into = at.fresh
	}
	for _, r := range rows {
		place := into.place(r.key)
		into.rows[place] = r
	}
	if p.Done {
		t.rows, t.index, at.fresh = into.rows, into.index, nil
	}
}
