package hearsay

/*
#include <fcntl.h>
#include <poll.h>
#include <stdbool.h>

static int duplicate(int fd) { return fcntl(fd, F_DUPFD_CLOEXEC, 0); }

static bool is_readable(int fd) {
  struct pollfd one = {.fd = fd, .events = POLLIN};
  return poll(&one, 1, 0) != 0;
}
*/
import "C"

import (
	"context"
	"os"
	"sync"
	"syscall"
	"time"
)

// Another goroutine's call may clear the sign that one waits for, or put off the library's alarm.
const longestRound = 100 * time.Millisecond

// A poller lets goroutines wait on one of the library's descriptors, each for its own reason. It
// calls the library only for a caller that waits: a call shows life, and a stuck program has none.
type poller struct {
	file    *os.File // A duplicate, which is in Go's own poller.
	raw     syscall.RawConn
	library interests

	mutex    sync.Mutex
	rounds   map[uint]chan struct{} // By interest, closed when that may hold. Empty if nobody watches.
	interest uint                   // Of all those rounds.
}

// The interests of a descriptor are bits. A watch has just one, and needs neither function.
type interests struct {
	set   func(uint)
	ready func(uint) uint // Which of them hold.
}

func newPoller(fd C.int, library interests) (*poller, error) {
	duplicate, err := C.duplicate(fd)
	if duplicate < 0 {
		return nil, &failure{ErrIO, "cannot duplicate a descriptor: " + err.Error()}
	}
	// Go polls only a descriptor that does not block.
	err = syscall.SetNonblock(int(duplicate), true)
	p := &poller{file: os.NewFile(uintptr(duplicate), "hearsay"), library: library, rounds: map[uint]chan struct{}{}}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, &failure{ErrIO, "cannot poll a descriptor: " + err.Error()}
	}
	return p, nil
}

// close ends every wait, now and later.
func (p *poller) close() { _ = p.file.Close() }

// wake has all who wait now try again, after a change that the descriptor does not show.
func (p *poller) wake() { _ = p.file.SetReadDeadline(time.Now()) }

// wait returns when a call is worth another try, or when retry fires, which may be nil.
func (p *poller) wait(ctx context.Context, interest uint, retry <-chan time.Time) error {
	round := p.join(interest)
	defer p.leave()
	select {
	case <-round:
	case <-retry:
	case <-ctx.Done():
		return ended(ctx)
	}
	return nil
}

func (p *poller) join(interest uint) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if interest&^p.interest != 0 {
		p.setInterest(p.interest | interest)
	}
	if len(p.rounds) == 0 {
		_ = p.file.SetReadDeadline(time.Now().Add(longestRound))
		go p.watch()
	}
	if p.rounds[interest] == nil {
		p.rounds[interest] = make(chan struct{})
	}
	return p.rounds[interest]
}

func (p *poller) setInterest(interest uint) {
	if p.interest = interest; p.library.set != nil {
		p.library.set(interest)
	}
}

// leave spares the agent from ringing for a program that is not waiting.
func (p *poller) leave() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.rounds) == 0 {
		p.setInterest(0)
	}
}

// watch lasts until no round is left. Go's poller reports only edges, so it must look at the level
// first.
func (p *poller) watch() {
	isReadable := func(fd uintptr) bool { return bool(C.is_readable(C.int(fd))) }
	// It fails at the deadline, or once the file is closed, as the waiters' next calls say.
	for p.endRounds(p.raw.Read(isReadable) == nil) {
	}
}

// endRounds ends those whose interests hold, or all if there is no telling. It reports whether any
// is left.
func (p *poller) endRounds(isReadable bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var ready uint
	if isReadable && len(p.rounds) > 1 {
		ready = p.library.ready(p.interest)
	}
	for interest, round := range p.rounds {
		if ready == 0 || interest&ready != 0 {
			close(round)
			delete(p.rounds, interest)
		}
	}
	if len(p.rounds) == 0 {
		p.interest = 0
		return false
	}
	p.setInterest(p.interest &^ ready)
	return true
}
