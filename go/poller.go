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
	file        *os.File // A duplicate, which is in Go's own poller.
	raw         syscall.RawConn
	setInterest func(uint)

	mutex    sync.Mutex
	round    chan struct{} // Closed when the descriptor is next readable. Nil if nobody watches it.
	interest uint          // Of all who have joined that round.
}

func newPoller(fd C.int, setInterest func(uint)) (*poller, error) {
	duplicate, err := C.duplicate(fd)
	if duplicate < 0 {
		return nil, &failure{ErrIO, "cannot duplicate a descriptor: " + err.Error()}
	}
	// Go polls only a descriptor that does not block.
	err = syscall.SetNonblock(int(duplicate), true)
	p := &poller{file: os.NewFile(uintptr(duplicate), "hearsay"), setInterest: setInterest}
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
		p.interest |= interest
		p.setInterest(p.interest)
	}
	if p.round == nil {
		p.round = make(chan struct{})
		_ = p.file.SetReadDeadline(time.Now().Add(longestRound))
		go p.watch()
	}
	return p.round
}

// leave spares the agent from ringing for a program that is not waiting.
func (p *poller) leave() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.round == nil {
		p.setInterest(0)
	}
}

// watch ends one round. Go's poller reports only edges, so it must look at the level first.
func (p *poller) watch() {
	// It fails at the round's deadline, or once the file is closed, as the waiters' next calls say.
	_ = p.raw.Read(func(fd uintptr) bool { return bool(C.is_readable(C.int(fd))) })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.round)
	p.round, p.interest = nil, 0
}
