package hearsay

// #include <hearsay/hearsay.h>
// #include <stdlib.h>
import "C"

import (
	"context"
	"errors"
	"runtime"
	"time"
	"unsafe"
)

// How long Close lets other goroutines settle their messages. One may itself be waiting for Close.
const handlerGrace = time.Second

// Close ends other goroutines' sends and receives, flushes until the context ends, and then ends
// the incarnation whatever the result. It confirms nothing, and fails with ErrUnsettled if a
// message is still unsettled after a second. [Worker.Outcomes] then has all that is unreported.
func (w *Worker) Close(ctx context.Context) error {
	if w.closing.Swap(true) {
		return ErrClosed
	}
	w.poller.wake()
	// A receive that began before may still take a message.
	w.copying.Lock()
	w.copying.Unlock()
	w.awaitHandlers(ctx)
	_ = w.handle.do(func() { C.hearsay_worker_begin_close(w.worker) })
	flushed := w.Flush(ctx)
	w.retire(ctx)
	closed := w.handle.call(func() C.hearsay_code { return C.hearsay_worker_close(w.worker, 0) })
	w.poller.close()
	// Outcomes can be read for as long as the program holds the worker.
	runtime.SetFinalizer(w, (*Worker).Abandon)

	// The library judges a flush that was cut short, with whatever has come since.
	if closed == nil && errors.Is(flushed, ErrUndelivered) ||
		errors.Is(closed, ErrTimedOut) && errors.Is(flushed, context.Canceled) {
		return flushed
	}
	return closed
}

// retire finishes an attempt that has begun, even after the context has ended. The library's close
// gives the result.
func (w *Worker) retire(ctx context.Context) {
	for {
		err := w.handle.call(func() C.hearsay_code { return C.hearsay_worker_try_retire(w.worker) })
		if errors.Is(err, ErrTimedOut) {
			time.Sleep(2 * time.Millisecond)
		} else if !errors.Is(err, ErrNoAgent) || pause(ctx, 25*time.Millisecond) != nil {
			return
		}
	}
}

func (w *Worker) awaitHandlers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handlerGrace)
	defer cancel()
	for {
		var unsettled C.bool
		_ = w.handle.do(func() { unsettled = C.hearsay_worker_has_unsettled(w.worker) })
		if !unsettled || pause(ctx, time.Millisecond) != nil {
			return
		}
	}
}

// RetireAtClose has [Worker.Close] also remove the worker from the fleet, with its saved state.
func (w *Worker) RetireAtClose() error {
	return w.handle.do(func() { C.hearsay_worker_retire_at_close(w.worker) })
}

// Abandon frees the worker at once, and every call then fails with ErrClosed. Without a Close, it
// ends the incarnation as a crash would. So a program can defer it, and Close on its way out.
func (w *Worker) Abandon() {
	w.closing.Store(true)
	w.copying.Lock()
	defer w.copying.Unlock()
	w.handle.destroy(func() {
		C.hearsay_worker_destroy(w.worker)
		C.free(unsafe.Pointer(w.arrival))
	})
	w.poller.close()
}

// whileOpen is for the calls that stop working as soon as Close begins.
func (w *Worker) whileOpen(routine Code, call func() C.hearsay_code) error {
	if w.closing.Load() {
		return ErrClosed
	}
	return w.handle.try(routine, call)
}
