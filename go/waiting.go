package hearsay

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A line lets one goroutine at a time wait for the library, so that a long line costs nothing.
type line chan struct{}

func newLine() line { return make(line, 1) }

func (l line) lead(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ended(ctx)
	}
}

func (l line) tryLead() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

func (l line) leave() { <-l }

// pass returns once all who are in line now have had a turn.
func (l line) pass(ctx context.Context) error {
	err := l.lead(ctx)
	if err == nil {
		l.leave()
	}
	return err
}

type channel struct {
	peer  WorkerID
	track Track
}

// channelLines has a line for each channel that somebody waits for, and for no other.
type channelLines struct {
	mutex sync.Mutex
	lines map[channel]*countedLine
}

type countedLine struct {
	line
	length int
}

// inTurn runs act at the head of that channel's line.
func (p *channelLines) inTurn(ctx context.Context, to channel, act func() error) error {
	l := p.count(to, 1)
	defer p.count(to, -1)
	if err := l.lead(ctx); err != nil {
		return err
	}
	defer l.leave()
	return act()
}

func (p *channelLines) count(to channel, change int) line {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l := p.lines[to]
	if l == nil {
		l = &countedLine{line: newLine()}
		p.lines[to] = l
	}
	if l.length += change; l.length == 0 {
		delete(p.lines, to)
	}
	return l.line
}

func pause(ctx context.Context, span time.Duration) error {
	timer := time.NewTimer(span)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ended(ctx)
	}
}

// inSlices is for the waits that ring no descriptor. It holds a thread, but heeds the context.
func inSlices(ctx context.Context, attempt func(time.Duration) error) error {
	const longest = 10 * time.Millisecond
	for {
		if err := ended(ctx); err != nil {
			return err
		}
		err := attempt(longest)
		// The library's own sentence says what was awaited.
		if !errors.Is(err, ErrTimedOut) || ended(ctx) == ErrTimedOut {
			return err
		}
	}
}

// askPatiently repeats an attempt that does not wait for the agent. At the context's deadline it
// gives the last attempt's error, which says what was missing.
func askPatiently(ctx context.Context, attempt func() error) error {
	if err := ended(ctx); err != nil && err != ErrTimedOut {
		return err
	}
	// A killed process keeps its worker's name until the kernel has taken its memory apart.
	var dying time.Time
	for rest := time.Millisecond; ; {
		err := attempt()
		if errors.Is(err, ErrNameInUse) && dying.IsZero() {
			dying = time.Now().Add(time.Second)
		}
		if !errors.Is(err, ErrNoAgent) && !(errors.Is(err, ErrNameInUse) && time.Now().Before(dying)) {
			return err
		}
		if over := pause(ctx, rest); over == ErrTimedOut {
			return err
		} else if over != nil {
			return over
		}
		if rest < 50*time.Millisecond {
			rest *= 2
		}
	}
}
