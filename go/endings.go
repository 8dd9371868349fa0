package hearsay

// #include <hearsay/hearsay.h>
import "C"

import (
	"context"
	"sync"
)

// endings lets one of the goroutines that await replies, or outcomes, watch for all, so that each
// wakes two at most.
type endings struct {
	interest uint
	next     func(*Worker, *C.hearsay_message_id) error // Names one whose wait may be over.
	forget   func(*Worker, MessageID)                   // Unless nil, called when nobody awaits that one any more.
	watch    line
	mutex    sync.Mutex
	awaited  map[MessageID]*ending
}

// Several goroutines may await one message.
type ending struct {
	isNamed chan struct{}
	waiters int
}

func newEndings(interest uint, next func(*Worker, *C.hearsay_message_id) error, forget func(*Worker, MessageID)) endings {
	return endings{interest: interest, next: next, forget: forget, watch: newLine(), awaited: map[MessageID]*ending{}}
}

func (e *endings) join(id MessageID) *ending {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	one := e.awaited[id]
	if one == nil {
		one = &ending{isNamed: make(chan struct{})}
		e.awaited[id] = one
	}
	one.waiters++
	return one
}

func (e *endings) leave(w *Worker, id MessageID, one *ending) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if one.waiters--; one.waiters == 0 && e.awaited[id] == one {
		delete(e.awaited, id)
		if e.forget != nil {
			e.forget(w, id)
		}
	}
}

func (e *endings) name(id MessageID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if one := e.awaited[id]; one != nil {
		close(one.isNamed)
		delete(e.awaited, id)
	}
}

// await repeats an attempt for as long as that gives a bare ErrEmpty.
func (w *Worker) await(ctx context.Context, e *endings, id MessageID, attempt func() error) (err error) {
	for err = ErrEmpty; err == ErrEmpty; {
		// It joins first, or the watcher might name it unheard.
		one := e.join(id)
		if err = attempt(); err == ErrEmpty {
			select {
			case <-one.isNamed:
			case e.watch <- struct{}{}:
				err = w.watchForAll(ctx, e, attempt)
				e.watch.leave()
			case <-ctx.Done():
				err = ended(ctx)
			}
		}
		e.leave(w, id, one)
	}
	return err
}

// watchForAll wakes the others whose waits are over, until its own is.
func (w *Worker) watchForAll(ctx context.Context, e *endings, attempt func() error) error {
	var other C.hearsay_message_id
	for {
		for e.next(w, &other) == nil {
			e.name(messageIDOf(other))
		}
		if err := attempt(); err != ErrEmpty {
			return err
		}
		if err := w.poller.wait(ctx, e.interest, nil); err != nil {
			return err
		}
	}
}
