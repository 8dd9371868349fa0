package hearsay_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"hearsay"
)

func TestAResumeWaitsUntilItsFetchIsSure(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	f.equal(must(w0.Resume(f.ctx)).Stamp.Known(), false)
	check(w0.WaitForCopies(f.ctx, must(w0.Publish([]byte("saved")))))
	f.agents[1].Close()
	f.eventually(func() bool {
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		err := errorOf(w0.Resume(ctx))
		f.fails(err, hearsay.ErrTimedOut)
		return strings.Contains(err.Error(), "too_few_witnesses")
	})
	f.start("m1")
	f.equal(string(must(w0.Resume(f.ctx)).Bytes), "saved")
}
