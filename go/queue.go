package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "time"

// StopForSuccessor is [Worker.StopReceiving], but the queue goes on taking messages, for the next
// incarnation on this machine.
func (w *Worker) StopForSuccessor() error {
	return w.handle.do(func() { C.hearsay_worker_stop_for_successor(w.worker) })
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
