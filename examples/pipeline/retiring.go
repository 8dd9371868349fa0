package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"time"

	"hearsay"
)

// A roll has the ids of the aggregators, draining ones too.
type roll map[hearsay.WorkerID]bool

func rollOf(members []hearsay.Member) roll {
	ids := roll{}
	for _, member := range members {
		ids[member.ID] = true
	}
	return ids
}

func (a *aggregator) isDraining() bool {
	for _, member := range must(a.w.Group(aggregators)) {
		if member.ID == a.w.ID() {
			return member.Draining
		}
	}
	return true
}

// leave gives up the aggregator's keys, and reads on until the ingests have nothing more for it.
func (a *aggregator) leave() {
	left, done := context.WithCancel(context.Background())
	go func() {
		defer done()
		check(a.w.LeaveGroup(context.Background()))
		for _, ingest := range must(a.w.Group(ingests)) {
			a.awaitIngest(ingest.ID)
		}
	}()
	for left.Err() == nil {
		a.readRound()
	}
}

// awaitIngest gives up only on one that stays silent, which is then told of each batch that fails.
func (a *aggregator) awaitIngest(id hearsay.WorkerID) {
	for heard := time.Now(); time.Since(heard) < *giveUp; time.Sleep(50 * time.Millisecond) {
		presence, err := a.w.Presence(id)
		if err != nil || presence.Cause == hearsay.CauseClosed {
			return // It has retired, or has emptied its send buffer.
		}
		if presence.IsSilent {
			continue
		}
		heard = time.Now()
		if isDone, _ := call[bool](a.w, id, nil); isDone {
			return
		}
	}
}

// handOver gives each series to its new owners, and gives up only if the context ends. Gifts count
// for nothing until their giver retires, and the table stays whole until then. So that one step
// makes the change, and a crash at any other loses nothing and counts nothing twice.
func (a *aggregator) handOver(ctx context.Context) error {
	for ; ctx.Err() == nil; rest(ctx, time.Second) {
		err := a.tryToHandOver(ctx)
		if err == nil {
			return nil
		}
		log.Print("handing over: ", err)
		a.tend(a.table.lastRound())
	}
	return ctx.Err()
}

func (a *aggregator) tryToHandOver(ctx context.Context) error {
	if _, err := a.w.Owners(aggregators, nil, 1); err != nil {
		return err
	}
	members := must(a.w.Group(aggregators))
	a.w.Flush(ctx) // So that the next tells only of this try.

	// The roll has no tag. It voids what any earlier try has left, whoever owned the keys then.
	present := rollOf(members)
	for _, other := range members {
		if other.ID == a.w.ID() {
			continue
		}
		if _, err := a.w.Send(ctx, other.ID, must(json.Marshal(present))); err != nil {
			return err
		}
	}

	out := newSharder(a.w, fullBytes, newSentLog(a.w))
	for _, r := range a.table.rows {
		out.add(row{key: r.key, gift: r.among(present), giver: a.w.ID()})
	}
	out.sendAll()
	if out.fates["refused"] > 0 {
		return errors.New("an owner is out of reach")
	}
	return a.w.Flush(ctx)
}

// awaitTurn reads on until no other leaver can be handing over, since a row has room for one gift.
// The lower id is first, unless the other has begun. It gives up only if the context ends.
func (a *aggregator) awaitTurn(ctx context.Context, k *keeper) {
	for ; ctx.Err() == nil; a.readRound() {
		k.giving.Store(true) // Before it looks at the members.
		isFirst := true
		for _, other := range must(a.w.Group(aggregators)) {
			if isFirst && other.Draining && other.ID != a.w.ID() {
				isFirst, _ = call[bool](a.w, other.ID, question{Kind: askToYield})
			}
		}
		if k.giving.Store(isFirst); isFirst {
			return
		}
	}
}

// yieldsTo holds from then on, since each later look will see that the asker is leaving.
func (k *keeper) yieldsTo(asker hearsay.WorkerID) bool {
	members, _ := k.w.Group(aggregators)
	for _, member := range members {
		if member.ID == asker {
			return member.Draining && asker < k.w.ID() && !k.giving.Load()
		}
	}
	return false
}
