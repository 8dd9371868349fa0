package hearsay

// #include <hearsay/hearsay.h>
import "C"

import (
	"context"
	"time"
)

// Queries has the questions that a [Worker] and an [Observer] can ask. Answers never overstate, but
// may lag. An id that is not in the fleet gives an empty answer.
type Queries struct {
	handle  *handle
	queries *C.hearsay_queries
}

// ObserverOptions says whose agent an observer reads.
type ObserverOptions struct {
	Fleet   string // The fleet file, or the run folder.
	Machine string // By default, the first that is running on this host.
}

// An Observer only asks. It needs no worker name, and outlives restarts of the agent.
type Observer struct {
	Queries
	observer *C.hearsay_observer
}

// Observe opens an observer. It waits for the agent as [Open] does, and then for up to 2 s until
// the holders are known.
func Observe(ctx context.Context, options ObserverOptions) (*Observer, error) {
	var text texts
	defer text.free()
	fleet, machine := text.add(options.Fleet), text.add(options.Machine)
	if text.err != nil {
		return nil, text.err
	}
	var observer *C.hearsay_observer
	err := askPatiently(ctx, func() error {
		return check(noCode, func() C.hearsay_code {
			return unlessCancelled(ctx, func() C.hearsay_code { return C.hearsay_observer_open(fleet, machine, 0, &observer) })
		})
	})
	if err != nil {
		return nil, err
	}
	o := &Observer{Queries{new(handle), C.hearsay_observer_queries(observer)}, observer}
	o.awaitHolders(ctx)
	return o, nil
}

// awaitHolders is for a large fleet, whose machines learn of holders only once somebody asks.
func (o *Observer) awaitHolders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for rest := 10 * time.Millisecond; ; rest += rest / 2 {
		all, _ := o.FreshestAll(FreshestOptions{})
		awaited := false
		for i := range all {
			awaited = awaited || all[i].Coverage.Doubt == DoubtAwaited
		}
		if !awaited || pause(ctx, rest) != nil {
			return
		}
	}
}

// Close frees the observer, and every call then fails with ErrClosed.
func (o *Observer) Close() { o.handle.destroy(func() { C.hearsay_observer_destroy(o.observer) }) }

// Knows gives the newest event of the subject that the asker knows of.
func (q *Queries) Knows(subject WorkerID) (stamp Stamp, err error) {
	err = q.handle.do(func() { stamp = stampOf(C.hearsay_query_knows(q.queries, subject.c())) })
	return stamp, err
}

// KnowsThat gives the newest event of the subject that the asker knows the knower knows of.
func (q *Queries) KnowsThat(knower, subject WorkerID) (Claim, error) {
	var c C.hearsay_claim
	err := q.handle.do(func() { c = C.hearsay_query_knows_that(q.queries, knower.c(), subject.c()) })
	return Claim{Incarnation(c.incarnation), stampOf(c.stamp), time.Duration(c.age_ns)}, err
}

// KnownBy gives the least that any of the group knows of the subject, and who lags.
func (q *Queries) KnownBy(group []WorkerID, subject WorkerID) (KnownBy, error) {
	return answerBy(q.handle.survey, knownByOf, func(out **C.hearsay_known_by) C.hearsay_code {
		return C.hearsay_query_known_by(q.queries, lend[C.hearsay_worker_id](group), C.size_t(len(group)), subject.c(), out)
	})
}

// Silent lists the workers that have been silent for at least the threshold, in order of id.
func (q *Queries) Silent(threshold time.Duration, kind Silence) (Silent, error) {
	return answerBy(q.handle.survey, func(s *C.hearsay_silent) Silent {
		return Silent{list(s.workers, s.count, presenceOf), coverageOf(s.coverage)}
	}, func(out **C.hearsay_silent) C.hearsay_code {
		return C.hearsay_query_silent(q.queries, C.int64_t(threshold), C.hearsay_silence(kind), out)
	})
}

// Presence gives one worker's entry, silent or not.
func (q *Queries) Presence(subject WorkerID) (Presence, error) {
	var p C.hearsay_presence
	err := q.handle.do(func() { p = C.hearsay_query_presence(q.queries, subject.c()) })
	return presenceOf(&p), err
}

// Members lists the workers that are not retired, in order of id.
func (q *Queries) Members() ([]Member, error) {
	return answerBy(q.handle.survey, membersOf, func(out **C.hearsay_members) C.hearsay_code {
		return C.hearsay_query_members(q.queries, out)
	})
}

// Find gives the id of the worker with this name, or fails with ErrUnknownWorker.
func (q *Queries) Find(name string) (WorkerID, error) {
	wanted, err := lendText(name)
	if err != nil {
		return 0, err
	}
	var id C.hearsay_worker_id
	err = q.handle.call(func() C.hearsay_code { return C.hearsay_query_find(q.queries, wanted, &id) })
	return WorkerID(id), err
}

// Coverage says how much of the fleet this machine hears.
func (q *Queries) Coverage() (coverage Coverage, err error) {
	err = q.handle.do(func() { coverage = coverageOf(C.hearsay_query_coverage(q.queries)) })
	return coverage, err
}
