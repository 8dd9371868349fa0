package hearsay

// #include <hearsay/hearsay.h>
// #include <stdlib.h>
import "C"

import (
	"fmt"
	"strings"
	"sync"
	"unsafe"
)

// Version is the C library's, such as "0.5.0".
func Version() string { return C.GoString(C.hearsay_version()) }

// A handle keeps a C object from being destroyed under a call. Its calls must not nest.
type handle struct {
	// The library runs one call at a time. A goroutine that waited for its turn in C would hold a
	// thread, and the runtime ends a program that has too many.
	turn      sync.Mutex
	surveys   sync.Mutex // The same for questions about many workers, which run beside those calls.
	calls     sync.RWMutex
	destroyed bool
}

// try is check, unless the object is gone. The call must not wait.
func (h *handle) try(routine Code, call func() C.hearsay_code) error {
	h.turn.Lock()
	defer h.turn.Unlock()
	return h.tryWaiting(routine, call)
}

// tryWaiting is for a call that may wait, and so must not keep others from their turns.
func (h *handle) tryWaiting(routine Code, call func() C.hearsay_code) error {
	h.calls.RLock()
	defer h.calls.RUnlock()
	if h.destroyed {
		return ErrClosed
	}
	return check(routine, call)
}

func (h *handle) call(call func() C.hearsay_code) error { return h.try(noCode, call) }

func (h *handle) callWaiting(call func() C.hearsay_code) error { return h.tryWaiting(noCode, call) }

func (h *handle) survey(call func() C.hearsay_code) error {
	h.surveys.Lock()
	defer h.surveys.Unlock()
	return h.callWaiting(call)
}

// do makes a call that cannot fail.
func (h *handle) do(call func()) error {
	return h.call(func() C.hearsay_code {
		call()
		return C.HEARSAY_OK
	})
}

// destroy waits for the calls under way, and acts only the first time.
func (h *handle) destroy(destroy func()) {
	h.calls.Lock()
	defer h.calls.Unlock()
	if !h.destroyed {
		h.destroyed = true
		destroy()
	}
}

// answer makes a call whose result the library allocates, and copies that out.
func answer[From, To any](h *handle, convert func(*From) To, call func(**From) C.hearsay_code) (To, error) {
	return answerBy(h.call, convert, call)
}

func answerBy[From, To any](run func(func() C.hearsay_code) error, convert func(*From) To, call func(**From) C.hearsay_code) (to To, err error) {
	var from *From
	if err := run(func() C.hearsay_code { return call(&from) }); err != nil {
		return to, err
	}
	defer C.hearsay_free(unsafe.Pointer(from))
	return convert(from), nil
}

// list copies a C array.
func list[From, To any](items *From, count C.size_t, convert func(*From) To) []To {
	if count == 0 {
		return nil
	}
	from, to := unsafe.Slice(items, count), make([]To, count)
	for i := range from {
		to[i] = convert(&from[i])
	}
	return to
}

// lend gives C a slice's memory for one call. The two types must have the same layout.
func lend[To, From any](items []From) *To {
	if len(items) == 0 {
		return nil
	}
	return (*To)(unsafe.Pointer(&items[0]))
}

// checkText refuses a NUL, at which C would cut the text short, and so name something else.
func checkText(text string) error {
	if strings.ContainsRune(text, 0) {
		return &failure{ErrInvalidArgument, fmt.Sprintf("%q contains a NUL", text)}
	}
	return nil
}

// lendText is for a string that is itself an argument of a call.
func lendText(text string) (*C.char, error) {
	return lend[C.char]([]byte(text + "\x00")), checkText(text)
}

// texts holds the C strings of one call.
type texts struct {
	made []*C.char
	err  error
}

func (t *texts) add(text string) *C.char {
	if t.err == nil {
		t.err = checkText(text)
	}
	t.made = append(t.made, C.CString(text))
	return t.made[len(t.made)-1]
}

func (t *texts) free() {
	for _, text := range t.made {
		C.free(unsafe.Pointer(text))
	}
}
