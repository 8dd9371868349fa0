package hearsay

// #include <hearsay/hearsay.h>
import "C"

import (
	"context"
	"runtime"
)

// A Code is a kind of failure. Test for one with errors.Is, or get it with errors.As.
type Code uint8

// After these, the same call may succeed later.
const (
	ErrEmpty          Code = C.HEARSAY_EMPTY           // No message waits, or no saved version exists.
	ErrNoRoom         Code = C.HEARSAY_NO_ROOM         // The channel has used its share of the buffer.
	ErrOutcomesUnread Code = C.HEARSAY_OUTCOMES_UNREAD // Too many failures are unread: call Outcomes.
	ErrTimedOut       Code = C.HEARSAY_TIMED_OUT       // It also matches context.DeadlineExceeded.
	ErrNoAgent        Code = C.HEARSAY_NO_AGENT        // This machine's agent is not serving.
	ErrNameInUse      Code = C.HEARSAY_NAME_IN_USE     // Another handle has this worker or agent open.
	ErrOutOfReach     Code = C.HEARSAY_OUT_OF_REACH    // Those who keep the state cannot be asked.
)

// After these, the same call fails again.
const (
	ErrTooLarge        Code = C.HEARSAY_TOO_LARGE        // Over the fleet's limit.
	ErrUnknownWorker   Code = C.HEARSAY_UNKNOWN_WORKER   // The fleet has no such name or id.
	ErrInvalidArgument Code = C.HEARSAY_INVALID_ARGUMENT // The text says which.
	ErrUndelivered     Code = C.HEARSAY_UNDELIVERED      // A request was never received, or Outcomes has a failure.
	ErrClosed          Code = C.HEARSAY_CLOSED           // The handle was closed or abandoned.
	ErrEvicted         Code = C.HEARSAY_EVICTED          // The worker was moved or retired.
	ErrBadConfig       Code = C.HEARSAY_BAD_CONFIG       // The fleet file or key file is wrong.
	ErrIncompatible    Code = C.HEARSAY_INCOMPATIBLE     // This version does not read that format.
	ErrSuperseded      Code = C.HEARSAY_SUPERSEDED       // Another copy of this machine is running, or a recovery ended a save.
	ErrIO              Code = C.HEARSAY_IO               // The system refused.
	ErrUnanswered      Code = C.HEARSAY_UNANSWERED       // The request may have been handled, but gets no reply.
	ErrUnsettled       Code = C.HEARSAY_UNSETTLED        // A message was not confirmed or rejected.
)

// Error gives the code's name, such as "hearsay: no_room".
func (c Code) Error() string { return "hearsay: " + C.GoString(C.hearsay_code_name(C.hearsay_code(c))) }

// Retryable reports whether the same call may succeed later.
func (c Code) Retryable() bool { return bool(C.hearsay_retryable(C.hearsay_code(c))) }

// Is makes ErrTimedOut match context.DeadlineExceeded.
func (c Code) Is(target error) bool { return c == ErrTimedOut && target == context.DeadlineExceeded }

// A failure is a code with the library's sentence about it.
type failure struct {
	code   Code
	detail string
}

func (f *failure) Error() string { return "hearsay: " + f.detail }
func (f *failure) Unwrap() error { return f.code }

// check makes a C call. The library keeps its sentence for the calling thread, so the goroutine
// stays there until it has a copy. The routine code comes back bare, which allocates nothing.
func check(routine Code, call func() C.hearsay_code) (err error) {
	runtime.LockOSThread()
	switch code := Code(call()); code {
	case C.HEARSAY_OK:
	case routine:
		err = code
	default:
		err = &failure{code, C.GoString(C.hearsay_last_error())}
	}
	runtime.UnlockOSThread()
	return err
}

// noCode is for a call that has no routine failure.
const noCode Code = C.HEARSAY_OK

// ended gives the error for a context that is done, or else nil. Unlike ctx.Err, it takes no lock.
func ended(ctx context.Context) error {
	select {
	case <-ctx.Done():
		if ctx.Err() == context.DeadlineExceeded {
			return ErrTimedOut
		}
		return ctx.Err()
	default:
		return nil
	}
}
