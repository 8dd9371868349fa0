//go:build go1.23

package hearsay

import (
	"context"
	"errors"
	"iter"
)

// Messages yields each message, until the worker is closed, or drained after StopReceiving. Any
// other error is yielded, and ends it too. It reads nothing ahead.
func (w *Worker) Messages(ctx context.Context) iter.Seq2[Message, error] {
	return untilOver(ctx, w.Receive)
}

// MessagesFrom is [Worker.Messages] for one track.
func (w *Worker) MessagesFrom(ctx context.Context, from From) iter.Seq2[Message, error] {
	return untilOver(ctx, func(ctx context.Context) (Message, error) { return w.ReceiveFrom(ctx, from) })
}

// Changes yields each change, until the watch is closed. An error is yielded, and ends it too.
func (w *Watch) Changes(ctx context.Context) iter.Seq2[Change, error] { return untilOver(ctx, w.Next) }

// Records yields each record. Any error is yielded, and ends it, so a loop that meets none has had
// the whole commit.
func (l *LogStream) Records(ctx context.Context) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for {
			record, err := l.Next(ctx)
			if errors.Is(err, ErrEmpty) || !yield(record, err) || err != nil {
				return
			}
		}
	}
}

func untilOver[T any](ctx context.Context, next func(context.Context) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for {
			item, err := next(ctx)
			if errors.Is(err, ErrClosed) || errors.Is(err, ErrEmpty) || !yield(item, err) || err != nil {
				return
			}
		}
	}
}
