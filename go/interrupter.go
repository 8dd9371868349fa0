package hearsay

// #include <hearsay/hearsay.h>
// #include <stdlib.h>
//
// static bool is_raised(void* flag) { return __atomic_load_n((int32_t*)flag, __ATOMIC_SEQ_CST); }
//
// static hearsay_interrupter give_up_at(void* flag) {
//   return hearsay_set_interrupter((hearsay_interrupter){is_raised, flag});
// }
import "C"

import (
	"context"
	"sync/atomic"
)

// unlessCancelled makes a call that awaits the agent's answer, on a locked thread. A deadline does
// not end it, since an agent that runs gets the time to answer however near that is.
func unlessCancelled(ctx context.Context, call func() C.hearsay_code) C.hearsay_code {
	flag := C.calloc(1, C.sizeof_int32_t)
	defer C.free(flag)
	returned := make(chan struct{})
	go func() {
		select {
		case <-ctx.Done():
			if ended(ctx) != ErrTimedOut {
				atomic.StoreInt32((*int32)(flag), 1)
			}
			<-returned
		case <-returned:
		}
	}()
	earlier := C.give_up_at(flag)
	code := call()
	C.hearsay_set_interrupter(earlier)
	returned <- struct{}{}
	return code
}
