package hearsay_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"hearsay"
)

func TestAMessageCarriesItsPayloadAndNews(t *testing.T) {
	f := newFleet(t)
	w0, w2 := f.open("w0"), f.open("w2")
	w1 := f.openWith(hearsay.Options{Name: "w1", NewsAbout: []string{"w2"}})
	f.send(w2, w0, "")
	learnt := f.take(w0)
	f.equal(len(learnt.Payload), 0)

	id := f.send(w0, w1, "first")
	f.send(w0, w1, "later")
	first, later := f.take(w1), f.take(w1)
	f.equal([]string{string(first.Payload), string(later.Payload)}, []string{"first", "later"})
	f.equal(first.ID, id)
	f.equal(id, hearsay.MessageID{Sender: w0.ID(), Receiver: w1.ID(), Incarnation: w0.Incarnation(), Number: 1})
	f.equal(first.News.Entries, []hearsay.NewsEntry{{Worker: w2.ID(), After: learnt.Stamp}})
	f.equal(later.SendCount, uint64(2))
	f.fails(errorOf(w1.TryReceive()), hearsay.ErrEmpty)
}

func TestOnlyConfirmDelivers(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	for _, text := range []string{"confirmed", "rejected", "in hand at a panic"} {
		f.send(w0, w1, text)
	}
	f.take(w1)
	rejected := must(w1.Receive(f.ctx))
	f.fails(errorOf(w1.Receive(f.ctx)), hearsay.ErrUnsettled)
	check(w1.Reject(rejected.ID))
	must(w1.Receive(f.ctx))
	f.fails(w1.Close(f.ctx), hearsay.ErrUnsettled)

	f.fails(w0.Flush(f.ctx), hearsay.ErrUndelivered)
	check(w0.Flush(f.ctx))
	check(w0.Close(f.ctx))
	f.equal(fates(w0), []hearsay.Fate{hearsay.Delivered, hearsay.Unknown, hearsay.Unknown})
}

func TestAFailureIsInheritedUntilDismissed(t *testing.T) {
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.open("w1")
	must(w0.TrySend(w1.ID(), nil, hearsay.SendOptions{Expires: time.Now().Add(-time.Hour)}))
	f.fails(w0.Close(f.ctx), hearsay.ErrUndelivered)

	w0 = f.open("w0")
	inherited := must(w0.Outcomes())
	f.equal(len(inherited), 1)
	f.equal(inherited[0].Fate.String(), "not_delivered")
	check(w0.Dismiss(inherited[0]))
	f.equal(must(w0.EarlierOutcomesLost()), true)
	check(w0.DismissLostOutcomes())
	check(w0.Close(f.ctx))

	w0 = f.open("w0")
	f.equal(len(must(w0.Outcomes())), 0)
	f.equal(must(w0.EarlierOutcomesLost()), false)
}

// fill sends to a worker that is not running, until the channel stays full.
func (f *fleet) fill(w *hearsay.Worker, peer hearsay.WorkerID, payload []byte) (sent int) {
	for {
		if _, err := w.TrySend(peer, payload); err != nil {
			f.fails(err, hearsay.ErrNoRoom)
			return sent
		}
		sent++
	}
}

func TestASendWaitsForRoomAndACancelledOneSendsNothing(t *testing.T) {
	f := newFleet(t, "--delivery-timeout=120s")
	w0, w2 := f.open("w0"), f.open("w2")
	peer, payload := must(w0.Find("w1")), make([]byte, 100_000)
	sent := f.fill(w0, peer, payload)
	f.fails(errorOf(w0.Send(f.cancelledSoon(), peer, payload)), context.Canceled)
	f.fails(errorOf(w0.Send(f.soon(), peer, payload)), context.DeadlineExceeded)
	f.equal(must(w0.Stats()).Sent, uint64(sent))
	f.equal(must(w0.Stats()).Refused <= 3, true)

	peers := []hearsay.WorkerID{peer, 999, w2.ID()}
	results := w0.TrySendToAll(peers, payload)
	f.fails(results[0].Err, hearsay.ErrNoRoom)
	f.fails(results[1].Err, hearsay.ErrUnknownWorker)
	f.equal(results[2], hearsay.Sent{ID: f.take(w2).ID})

	one := inBackground(func() error { return errorOf(w0.Send(f.ctx, peer, payload)) })
	all := inBackground(func() error { return w0.SendToAll(f.ctx, peers, payload)[0].Err })
	f.take(w2)
	w1 := f.open("w1")
	for number := 1; number <= sent+2; number++ {
		f.equal(f.take(w1).ID.Number, uint64(number))
	}
	check(<-one)
	check(<-all)
}

func TestManyGoroutinesShareAWorker(t *testing.T) {
	const goroutines, each = 32, 300
	f := newFleet(t)
	w0, w1 := f.open("w0"), f.openWith(hearsay.Options{Name: "w1", Confirm: hearsay.Individual})
	seen := make(chan string, 2*goroutines*each)
	var senders, receivers []<-chan error
	for g := 0; g < goroutines; g++ {
		g := g
		senders = append(senders, inBackground(func() error {
			for i := 0; i < each; i++ {
				f.send(w0, w1, fmt.Sprintf("%5000d", g*each+i))
			}
			return w0.Flush(f.ctx)
		}))
		receivers = append(receivers, inBackground(func() error {
			for message := new(hearsay.Message); ; check(w1.Confirm(message.ID)) {
				if err := w1.ReceiveInto(f.ctx, message); err != nil {
					return err
				}
				runtime.Gosched()
				seen <- strings.TrimSpace(string(message.Payload))
			}
		}))
	}
	for _, sender := range senders {
		check(<-sender)
	}
	check(w1.StopReceiving())
	for _, receiver := range receivers {
		f.fails(<-receiver, hearsay.ErrEmpty)
	}
	f.equal(len(seen), goroutines*each)
	distinct := map[string]bool{}
	for len(seen) > 0 {
		distinct[<-seen] = true
	}
	f.equal(len(distinct), goroutines*each)
}

func TestEachErrorHasItsOwnWords(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	var askers []<-chan error
	for g := 0; g < 64; g++ {
		name := fmt.Sprintf("nobody-%d-x", g)
		askers = append(askers, inBackground(func() error {
			for i := 0; i < 200; i++ {
				if _, err := w0.Find(name); !errors.Is(err, hearsay.ErrUnknownWorker) || !strings.Contains(err.Error(), name) {
					return fmt.Errorf("%s was told: %v", name, err)
				}
			}
			return nil
		}))
	}
	for _, asker := range askers {
		check(<-asker)
	}
	f.fails(errorOf(w0.Find("w1\x00x")), hearsay.ErrInvalidArgument)
	var code hearsay.Code
	f.equal(errors.As(errorOf(w0.TrySend(0, make([]byte, w0.MaxMessageBytes()+1))), &code), true)
	f.equal([]any{code, code.Retryable(), hearsay.ErrNoRoom.Retryable()}, []any{hearsay.ErrTooLarge, false, true})
}

func TestBytesMayLieBesidePointers(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	holder := &struct {
		pointer *fleet
		bytes   [4]byte
	}{f, [4]byte{'t', 'e', 'x', 't'}}
	must(w0.TrySend(w0.ID(), holder.bytes[:]))
	check(w0.TrySendToAll([]hearsay.WorkerID{w0.ID()}, holder.bytes[:])[0].Err)
	must(w0.Publish(holder.bytes[:]))
	f.equal(string(f.take(w0).Payload)+string(f.take(w0).Payload), "texttext")
}
