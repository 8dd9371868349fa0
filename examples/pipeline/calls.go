package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"

	"hearsay"
)

// call makes a request in JSON.
func call[Answer any](w *hearsay.Worker, peer hearsay.WorkerID, question any) (answer Answer, err error) {
	ctx, cancel := patiently()
	defer cancel()
	reply, err := w.Request(ctx, peer, must(json.Marshal(question)))
	if err == nil {
		err = json.Unmarshal(reply.Payload, &answer)
	}
	return answer, err
}

// serve handles urgent messages and requests until the worker closes. They pass any backlog.
func serve[Question any](w *hearsay.Worker, handle func(hearsay.WorkerID, Question) (any, error)) {
	respond := func(m hearsay.Message) error {
		var question Question
		if err := json.Unmarshal(m.Payload, &question); err != nil {
			return err
		}
		answer, err := handle(m.Sender, question)
		if err != nil || !m.IsRequest {
			return err
		}
		ctx, cancel := patiently()
		defer cancel()
		return w.Reply(ctx, m.ID, must(json.Marshal(answer)))
	}
	for {
		m, err := w.ReceiveFrom(context.Background(), hearsay.FromUrgent)
		if err == nil {
			settle := w.Confirm
			if failure := respond(m); failure != nil {
				log.Print("request: ", failure)
				settle = w.Reject // The request then fails at once.
			}
			err = settle(m.ID)
		}
		if errors.Is(err, hearsay.ErrClosed) {
			return
		}
		check(err)
	}
}
