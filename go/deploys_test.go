package hearsay_test

import (
	"errors"
	"testing"
	"time"

	"hearsay"
)

func TestAWorkerJoinsOwnsKeysLeavesAndRetires(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	joiner := f.openWith(hearsay.Options{Fleet: f.runFolder("m1"), Name: "joiner", Join: true, Group: "agg"})
	f.eventually(func() bool { return len(must(w0.Group("agg"))) == 1 })
	f.equal(must(w0.Owners("agg", []byte("key"), 3)).Workers, []hearsay.WorkerID{joiner.ID()})
	check(joiner.LeaveGroup(f.ctx))
	f.eventually(func() bool { return must(w0.Group("agg"))[0].Draining })
	f.fails(errorOf(w0.Owners("agg", nil, 1)), hearsay.ErrEmpty)
	check(joiner.RetireAtClose())
	check(joiner.Close(f.ctx))
	f.eventually(func() bool { return errors.Is(errorOf(w0.Find("joiner")), hearsay.ErrUnknownWorker) })
}

func TestASuccessorTakesOverTheQueueUnlessItWantsAFreshOne(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	check(w1.SetQueueGrace(time.Hour))
	inHand := f.send(w0, w1, "in hand")
	must(w1.Receive(f.ctx))
	check(w1.StopForSuccessor())
	f.send(w0, w1, "kept")
	f.send(w0, w1, "failed")
	w1.Abandon()

	w1 = f.open("w1")
	check(w1.SetQueueGrace(time.Hour))
	f.equal(must(w1.LeftUnsettled()), []hearsay.Outcome{{First: inHand, Last: inHand, Fate: hearsay.Unknown}})
	f.equal(string(f.take(w1).Payload), "kept")
	f.eventually(func() bool { return must(w1.Stats()).Unread == 1 })
	w1.Abandon()
	f.openWith(hearsay.Options{Name: "w1", FreshQueue: true})
	f.fails(w0.Flush(f.ctx), hearsay.ErrUndelivered)
	f.equal(fates(w0), []hearsay.Fate{hearsay.Unknown, hearsay.Delivered, hearsay.NotDelivered})
}
