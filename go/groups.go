package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "context"

// Owners are the members of a group that a key belongs to.
type Owners struct {
	Workers []WorkerID // The first owner first. Asking for more only adds to the end.
	Version uint64     // Wherever it is the same, so are each key's owners.
}

// Group lists the members of one group, running or not, and draining ones too.
func (q *Queries) Group(group string) ([]Member, error) {
	name, err := lendText(group)
	if err != nil {
		return nil, err
	}
	return answerBy(q.handle.survey, membersOf, func(out **C.hearsay_members) C.hearsay_code {
		return C.hearsay_query_group(q.queries, name, out)
	})
}

// Owners gives that many members of a group for a key, in different zones as far as there are any.
// One that is silent keeps its keys, and one that is draining has none. If that leaves nobody, it
// fails with ErrEmpty.
func (q *Queries) Owners(group string, key []byte, count int) (Owners, error) {
	name, err := lendText(group)
	if count < 0 {
		err = &failure{ErrInvalidArgument, "the count of owners is negative"}
	}
	if err != nil {
		return Owners{}, err
	}
	return answer(q.handle, func(o *C.hearsay_owners) Owners {
		return Owners{list(o.workers, o.count, workerIDOf), uint64(o.version)}
	}, func(out **C.hearsay_owners) C.hearsay_code {
		return C.hearsay_query_owners(q.queries, name, lend[C.char](key), C.size_t(len(key)), C.size_t(count), out)
	})
}

// LeaveGroup gives this worker's keys to the rest of its group, until it starts again. It still
// receives, so go on reading while the news spreads, and then drain.
func (w *Worker) LeaveGroup(ctx context.Context) error {
	return askPatiently(ctx, func() error {
		if w.closing.Load() {
			return ErrClosed
		}
		return w.handle.callWaiting(func() C.hearsay_code {
			return unlessCancelled(ctx, func() C.hearsay_code { return C.hearsay_worker_leave_group(w.worker, 0) })
		})
	})
}
