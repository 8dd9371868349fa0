package main

import (
	"context"
	"log"
	"time"

	"hearsay"
)

// leave gives up the aggregator's keys, and reads on until the ingests have heard of that.
func (a *aggregator) leave() {
	check(a.w.LeaveGroup(context.Background()))
	for heard := time.Now(); time.Since(heard) < time.Second; {
		if count, _ := a.readRound(); count > 0 {
			heard = time.Now()
		}
	}
}

// handOver sends each series to its new owners, and has the aggregator retire.
func (a *aggregator) handOver() {
	must(a.w.Owners(aggregators, nil, 1)) // The last one has nobody to hand over to.
	a.save(hearsay.Stamp{})               // After a crash, a successor must not count them again.
	out := newSharder(a.w, fullBytes)
	for _, r := range a.table.rows {
		out.add(r)
	}
	out.sendAll()
	if err := a.w.Flush(context.Background()); err != nil {
		log.Print("handing over: ", err)
	}
	check(a.w.RetireAtClose())
}
