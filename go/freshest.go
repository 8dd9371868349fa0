package hearsay

// #include <hearsay/hearsay.h>
// #include <stdlib.h>
import "C"

import (
	"context"
	"errors"
	"time"
	"unsafe"
)

// A Holder is a worker that knows of a subject, has read its message, or keeps its state.
type Holder struct {
	Worker      WorkerID
	Incarnation Incarnation
	Stamp       Stamp         // The subject's event that it knows.
	Age         time.Duration // Since that event was first reported, or UnknownAge.
	SendCount   uint64        // Of the subject's message that it read, or 0.
	FeedAge     time.Duration // The answer has the best as of this long ago.
	Behind      bool          // That is a second or more, so a keeper may have let go.
}

// Freshest ranks those who know of a subject. Each list has the winner first.
type Freshest struct {
	Subject  WorkerID
	Holders  []Holder // By stamp.
	Readers  []Holder // By the send count of the message read.
	Keepers  []Holder // Those that [Worker.Hold] its state, by the stamp held.
	Coverage Coverage
	// It read a later message than any of Readers, but has since gone silent or restarted.
	LostReader     *Holder
	Earlier        Incarnation // The next incarnation before this answer's that can be asked about.
	MachinesBehind int         // Their word of keepers is late, and they may have better ones.
}

// FreshestOptions narrows a question. The zero value asks about the newest incarnation.
type FreshestOptions struct {
	Exclude             []WorkerID
	PreviousIncarnation bool
	Incarnation         Incarnation // Unless 0, ask about exactly this one.
}

// Freshest says who holds the newest knowledge of the subject, and who read its last message.
func (q *Queries) Freshest(subject WorkerID, options FreshestOptions) (Freshest, error) {
	asked, free := options.c()
	defer free()
	var found C.hearsay_freshest
	err := q.handle.call(func() C.hearsay_code {
		return C.hearsay_query_freshest(q.queries, subject.c(), asked, &found)
	})
	return freshestOf(&found), err
}

// FreshestAll is [Queries.Freshest] for every worker, in order of id.
func (q *Queries) FreshestAll(options FreshestOptions) ([]Freshest, error) {
	asked, free := options.c()
	defer free()
	return answerBy(q.handle.survey, func(all *C.hearsay_freshest_all) []Freshest {
		return list(all.items, all.count, freshestOf)
	}, func(out **C.hearsay_freshest_all) C.hearsay_code {
		return C.hearsay_query_freshest_all(q.queries, asked, out)
	})
}

// ExactFreshest is the answer after every machine has been asked.
type ExactFreshest struct {
	Freshest
	Unanswered []MachineID // Their workers may know more.
}

// FreshestExact asks every machine, and waits for those in reach. The answer has all that the
// workers of those which answered knew when the call began. At the context's deadline it answers
// with what has come, or fails with ErrTimedOut if no machine could be asked by then.
func (q *Queries) FreshestExact(ctx context.Context, subject WorkerID, options FreshestOptions) (ExactFreshest, error) {
	if err := ctx.Err(); err != nil {
		return ExactFreshest{}, err
	}
	timeout := 10 * time.Second // The agent gives up on a machine well before that.
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < timeout {
		timeout = time.Until(deadline)
	}
	if timeout <= 0 {
		return ExactFreshest{}, context.DeadlineExceeded
	}
	asked, free := options.c()
	defer free()
	// Asking in slices would start again with each.
	exact, err := answerBy(q.handle.callWaiting, exactOf, func(out **C.hearsay_exact_freshest) C.hearsay_code {
		return unlessCancelled(ctx, func() C.hearsay_code {
			return C.hearsay_query_freshest_exact(q.queries, subject.c(), asked, C.int64_t(timeout), out)
		})
	})
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return exact, ctx.Err()
	}
	return exact, err
}

func exactOf(e *C.hearsay_exact_freshest) ExactFreshest {
	machineOf := func(id *C.hearsay_machine_id) MachineID { return MachineID(*id) }
	return ExactFreshest{freshestOf(&e.answer), list(e.unanswered, e.unanswered_count, machineOf)}
}

// c copies the list, since memory that C is given must not point into Go's.
func (o *FreshestOptions) c() (options *C.hearsay_freshest_options, free func()) {
	exclude := C.CBytes(unsafe.Slice(lend[byte](o.Exclude), len(o.Exclude)*C.sizeof_hearsay_worker_id))
	return &C.hearsay_freshest_options{
		exclude:              (*C.hearsay_worker_id)(exclude),
		exclude_count:        C.size_t(len(o.Exclude)),
		previous_incarnation: C.bool(o.PreviousIncarnation),
		incarnation:          C.uint64_t(o.Incarnation),
	}, func() { C.free(exclude) }
}

func freshestOf(f *C.hearsay_freshest) Freshest {
	found := Freshest{
		Subject:        WorkerID(f.subject),
		Holders:        list(&f.holders.items[0], f.holders.count, holderOf),
		Readers:        list(&f.readers.items[0], f.readers.count, holderOf),
		Keepers:        list(&f.keepers.items[0], f.keepers.count, holderOf),
		Coverage:       coverageOf(f.coverage),
		Earlier:        Incarnation(f.earlier),
		MachinesBehind: int(f.machines_behind),
	}
	if f.lost_reader.incarnation != 0 {
		lost := holderOf(&f.lost_reader)
		found.LostReader = &lost
	}
	return found
}

func holderOf(h *C.hearsay_holder) Holder {
	return Holder{
		Worker:      WorkerID(h.worker),
		Incarnation: Incarnation(h.incarnation),
		Stamp:       stampOf(h.stamp),
		Age:         time.Duration(h.age_ns),
		SendCount:   uint64(h.send_count),
		FeedAge:     time.Duration(h.feed_age_ns),
		Behind:      bool(h.behind),
	}
}
