package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"strings"
	"time"

	"hearsay"
)

const roundTime = 50 * time.Millisecond // The longest that a shard reads before it saves.

// A shard adds batches to its table, and confirms them once the rows that they changed are saved.
type shard struct {
	w     *hearsay.Worker
	log   *hearsay.StateLog
	table *table
}

// runShard returns only with an error, which may be the context's.
func runShard(ctx context.Context, name string) (err error) {
	var s shard
	if s.w, err = open(ctx, name, "shard", true); err != nil {
		return err
	}
	defer s.w.Abandon()
	defer s.w.Close(ctx) // What it leaves unconfirmed is sent again.
	if s.log, err = s.w.OpenLog(ctx); err != nil {
		return err
	}
	defer s.log.Close()
	if s.table, err = loadTable(ctx, &s.log.LogStream); err != nil {
		return err
	}
	log.Printf("%s is here, with %d rows", name, len(s.table.rows))
	for err == nil {
		err = s.runRound(ctx)
	}
	return err
}

// Requests wait for the save too. Only that shows that the shard has not been taken over unawares.
func (s *shard) runRound(ctx context.Context) error {
	changed := map[int]bool{}
	taken, err := s.takeMessages(ctx, changed)
	if err != nil || len(taken) == 0 {
		return err
	}
	if err := s.appendRows(ctx, changed); err != nil {
		return err
	}
	version, err := s.log.Commit()
	if err == nil {
		err = s.w.WaitForCopies(ctx, version)
	}
	for ; err == nil && len(taken) > 0; taken = taken[1:] {
		if m := taken[0]; m.IsRequest { // A reply that fails costs its gateway only a reading of the log.
			s.w.TryReply(m.ID, must(json.Marshal(s.table.summarise(string(m.Payload)))))
		}
		err = s.w.Confirm(taken[0].ID)
	}
	return err
}

// takeMessages waits a little for one, and then takes those that have come, requests first.
func (s *shard) takeMessages(ctx context.Context, changed map[int]bool) (taken []hearsay.Message, err error) {
	round, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	m, err := s.w.Receive(round)
	for ; err == nil; m, err = s.w.TryReceive() {
		if m.IsRequest || s.apply(m, changed) {
			taken = append(taken, m)
		} else {
			err = s.w.Reject(m.ID)
		}
		if err != nil || round.Err() != nil {
			break
		}
	}
	if errors.Is(err, hearsay.ErrEmpty) || errors.Is(err, hearsay.ErrTimedOut) {
		err = nil
	}
	return taken, err
}

// apply counts a batch only if it is its source's next, and reports whether it is now in the table.
// A message has the source's name and then samples, a line each. Its tag is the batch's number.
//
// The count of a source's batches is a row like any other, so one commit has both or neither.
func (s *shard) apply(m hearsay.Message, changed map[int]bool) bool {
	source, lines, _ := strings.Cut(string(m.Payload), "\n")
	samples, err := parseLines(lines)
	counted := s.table.rows[s.table.add(row{key: sourceKey(source)})].Count
	if err != nil || m.Tag != counted+1 {
		return err == nil && m.Tag <= counted
	}
	for _, sample := range append(samples, row{sourceKey(source), tally{Count: 1}}) {
		changed[s.table.add(sample)] = true
	}
	return true
}

// Each record is a whole row, and the last one wins.
func (s *shard) appendRows(ctx context.Context, changed map[int]bool) (err error) {
	if !s.log.WantsRewrite() {
		for place := range changed {
			if err = s.log.Append(ctx, s.table.rows[place].encode()); err != nil {
				return err
			}
		}
		return nil
	}
	err = s.log.BeginRewrite()
	for rows := s.table.rows; err == nil && len(rows) > 0; rows = rows[1:] {
		err = s.log.Append(ctx, rows[0].encode())
	}
	if err == nil {
		err = s.log.EndRewrite()
	}
	return err
}
