//go:build !hearsay_client

package hearsay

/*
#cgo pkg-config: hearsay
#include <hearsay/hearsay.h>

void hearsayGoLog(uintptr_t logger, hearsay_log_level level, char* line);

static void log_line(void* logger, hearsay_log_level level, const char* line) {
  hearsayGoLog((uintptr_t)logger, level, (char*)line);
}

static hearsay_code start_agent(const char* fleet, const char* machine, uintptr_t logger,
                                hearsay_agent** agent) {
  return hearsay_agent_start(fleet, machine, logger ? log_line : NULL, (void*)logger, agent);
}

static hearsay_code join_agent(hearsay_join_options options, const char* machine, uintptr_t logger,
                               hearsay_agent** agent) {
  return hearsay_agent_join(&options, machine, logger ? log_line : NULL, (void*)logger, agent);
}
*/
import "C"

import (
	"context"
	"runtime/cgo"
	"time"
)

// AgentOptions says which machine's agent to run.
type AgentOptions struct {
	Fleet   string
	Machine string
	// Log is called on the agent's thread, so it must not block. By default lines go to standard
	// error.
	Log  func(level LogLevel, line string)
	Join *JoinOptions // In place of Fleet.
}

// JoinOptions is for a machine that has no fleet file. Only the first two are needed: the rest have
// the defaults of `hearsay agent --join`.
type JoinOptions struct {
	Through    string // host:port of any member, or several with commas between.
	KeyFile    string
	StateDir   string
	RunDir     string
	Address    string // Where the others dial it.
	Listen     string
	Metrics    string
	Zone       string
	ShortLived bool
	Timeout    time.Duration // How long StartAgent keeps asking, by default 10 s.

	AgentMemory uint64 // This machine's bound in bytes.
}

func (o *JoinOptions) c(text *texts) C.hearsay_join_options {
	options := C.hearsay_join_options{
		size:       C.sizeof_hearsay_join_options,
		through:    text.add(o.Through),
		key_file:   text.add(o.KeyFile),
		state_dir:  text.add(o.StateDir),
		run_dir:    text.add(o.RunDir),
		address:    text.add(o.Address),
		listen:     text.add(o.Listen),
		metrics:    text.add(o.Metrics),
		zone:       text.add(o.Zone),
		timeout_ns: C.int64_t(o.Timeout),

		agent_memory: C.uint64_t(o.AgentMemory),
	}
	if o.ShortLived {
		options.flags = C.HEARSAY_SHORT_LIVED
	}
	return options
}

// An Agent moves one machine's messages, on threads of this process.
type Agent struct {
	handle handle
	agent  *C.hearsay_agent
	logger cgo.Handle
}

// StartAgent returns once the agent is listening. It may still be waiting for witnesses.
func StartAgent(options AgentOptions) (*Agent, error) {
	var text texts
	defer text.free()
	fleet, machine := text.add(options.Fleet), text.add(options.Machine)
	var join C.hearsay_join_options
	if options.Join != nil {
		if options.Fleet != "" {
			return nil, &failure{ErrInvalidArgument, "give an agent either Fleet or Join"}
		}
		join = options.Join.c(&text)
	}
	if text.err != nil {
		return nil, text.err
	}
	a := new(Agent)
	if options.Log != nil {
		a.logger = cgo.NewHandle(options.Log)
	}
	err := a.handle.call(func() C.hearsay_code {
		if options.Join != nil {
			return C.join_agent(join, machine, C.uintptr_t(a.logger), &a.agent)
		}
		return C.start_agent(fleet, machine, C.uintptr_t(a.logger), &a.agent)
	})
	if err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// Stop asks the agent to stop, and returns at once.
func (a *Agent) Stop() { _ = a.handle.do(func() { C.hearsay_agent_stop(a.agent) }) }

// Wait waits until the agent has stopped, and says why if it stopped by itself.
func (a *Agent) Wait(ctx context.Context) error {
	return inSlices(ctx, func(slice time.Duration) error {
		return a.handle.tryWaiting(ErrTimedOut, func() C.hearsay_code { return C.hearsay_agent_wait(a.agent, C.int64_t(slice)) })
	})
}

// Close stops the agent, waits for its threads and frees it.
func (a *Agent) Close() {
	a.handle.destroy(func() {
		C.hearsay_agent_destroy(a.agent)
		if a.logger != 0 {
			a.logger.Delete()
		}
	})
}
