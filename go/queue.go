package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "time"

// StopReceiving takes no more messages into the queue, so that the rest can be drained. Given
// FromOrdinary, the worker still gets requests, and only a receive FromOrdinary is ever drained.
func (w *Worker) StopReceiving(only ...From) error {
	from, err := optionsOf(only)
	if err != nil {
		return err
	}
	defer w.poller.wake()
	return w.handle.call(func() C.hearsay_code { return C.hearsay_worker_stop_receiving_from(w.worker, C.hearsay_from(from)) })
}

// StopForSuccessor is [Worker.StopReceiving], but the queue goes on taking messages, for the next
// incarnation on this machine.
func (w *Worker) StopForSuccessor(only ...From) error {
	from, err := optionsOf(only)
	if err != nil {
		return err
	}
	defer w.poller.wake()
	return w.handle.call(func() C.hearsay_code { return C.hearsay_worker_stop_for_successor_from(w.worker, C.hearsay_from(from)) })
}

// SetQueueGrace says how long the queue waits for a successor before its messages fail back.
func (w *Worker) SetQueueGrace(grace time.Duration) error {
	return w.handle.call(func() C.hearsay_code { return C.hearsay_worker_set_queue_grace(w.worker, C.int64_t(grace)) })
}

// LeftUnsettled gives the ranges that the last incarnation to receive anything here left unsettled.
func (w *Worker) LeftUnsettled() ([]Outcome, error) {
	return answer(w.handle, outcomesOf, func(all **C.hearsay_outcomes) C.hearsay_code {
		return C.hearsay_worker_left_unsettled(w.worker, all)
	})
}
