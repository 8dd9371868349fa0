package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "time"

// Status is what this machine's agent says about itself, four times a second.
type Status struct {
	Machine         MachineID
	State           AgentState
	PID             int
	Version         string
	Coverage        Coverage
	EventResolution time.Duration
	WaitingFor      []MachineID // Witnesses that have not recorded this start.
	Links           []LinkStatus
	Machines        []MachineStatus
	Queues          []QueueStatus
	Stuck           []StuckChannel
	Metrics         []Metric
	// What holds up the repair of a set that has this machine, or one of its workers' state.
	StateObstacle StateObstacle
	StateAwaited  []MachineID // Up to three of the machines that could end that.
}

// Status gives the state of this machine's agent.
func (q *Queries) Status() (Status, error) {
	return answerBy(q.handle.survey, func(s *C.hearsay_status) Status {
		return Status{
			Machine:         MachineID(s.machine),
			State:           AgentState(s.state),
			PID:             int(s.pid),
			Version:         C.GoString(s.version),
			Coverage:        coverageOf(s.coverage),
			EventResolution: time.Duration(s.event_resolution_ns),
			WaitingFor:      list(s.waiting_for, s.waiting_for_count, machineIDOf),
			Links:           list(s.links, s.link_count, linkStatusOf),
			Machines:        list(s.machines, s.machine_count, machineStatusOf),
			Queues:          list(s.queues, s.queue_count, queueStatusOf),
			Stuck:           list(s.stuck, s.stuck_count, stuckChannelOf),
			Metrics:         list(s.metrics, s.metric_count, metricOf),
			StateObstacle:   StateObstacle(s.state_obstacle),
			StateAwaited:    list(s.state_awaited, s.state_awaited_count, machineIDOf),
		}
	}, func(out **C.hearsay_status) C.hearsay_code { return C.hearsay_query_status(q.queries, out) })
}

// An AgentState says whether an agent serves its workers.
type AgentState uint8

// The states of an agent.
const (
	AgentStopped AgentState = C.HEARSAY_AGENT_STOPPED
	AgentWaiting AgentState = C.HEARSAY_AGENT_WAITING // For witnesses.
	AgentRunning AgentState = C.HEARSAY_AGENT_RUNNING
)

func (s AgentState) String() string {
	return C.GoString(C.hearsay_agent_state_name(C.hearsay_agent_state(s)))
}

// A LinkState says whether a link to a neighbour works.
type LinkState uint8

// The states of a link.
const (
	LinkDown       LinkState = C.HEARSAY_LINK_DOWN
	LinkConnecting LinkState = C.HEARSAY_LINK_CONNECTING
	LinkUp         LinkState = C.HEARSAY_LINK_UP
	LinkSuspect    LinkState = C.HEARSAY_LINK_SUSPECT // It has missed its turns, and routes avoid it.
)

func (s LinkState) String() string {
	return C.GoString(C.hearsay_link_state_name(C.hearsay_link_state(s)))
}

// LinkStatus describes the link to one neighbour.
type LinkStatus struct {
	Machine     MachineID
	State       LinkState
	RoundTrip   time.Duration
	QueuedBytes uint64
}

func linkStatusOf(l *C.hearsay_link_status) LinkStatus {
	return LinkStatus{MachineID(l.machine), LinkState(l.state), time.Duration(l.round_trip_ns), uint64(l.queued_bytes)}
}

// MachineStatus describes one machine, as this one hears it.
type MachineStatus struct {
	Machine    MachineID
	Witness    bool
	Heard      bool // Within the last second.
	UnheardFor time.Duration
	Hops       int // 0 for this machine, and where there is no route.
	NextHop    MachineID
}

func machineStatusOf(m *C.hearsay_machine_status) MachineStatus {
	return MachineStatus{
		Machine:    MachineID(m.machine),
		Witness:    bool(m.witness),
		Heard:      bool(m.heard),
		UnheardFor: time.Duration(m.unheard_for_ns),
		Hops:       int(m.hops),
		NextHop:    MachineID(m.next_hop),
	}
}

// QueueStatus describes the queues of one worker of this machine.
type QueueStatus struct {
	Worker          WorkerID
	Unread          uint64
	OldestUnread    time.Duration
	SpilledBytes    uint64
	SendBufferBytes uint64
	Refusals        uint64
}

func queueStatusOf(q *C.hearsay_queue_status) QueueStatus {
	return QueueStatus{
		Worker:          WorkerID(q.worker),
		Unread:          uint64(q.unread),
		OldestUnread:    time.Duration(q.oldest_unread_ns),
		SpilledBytes:    uint64(q.spilled_bytes),
		SendBufferBytes: uint64(q.send_buffer_bytes),
		Refusals:        uint64(q.refusals),
	}
}

// An Obstacle says why a channel's messages cannot move.
type Obstacle uint8

// The obstacles.
const (
	ObstacleReceiverNotRunning  Obstacle = C.HEARSAY_OBSTACLE_RECEIVER_NOT_RUNNING
	ObstacleReceiverUnreachable Obstacle = C.HEARSAY_OBSTACLE_RECEIVER_UNREACHABLE
	ObstacleReceiverFull        Obstacle = C.HEARSAY_OBSTACLE_RECEIVER_FULL
	ObstacleReceiverStopping    Obstacle = C.HEARSAY_OBSTACLE_RECEIVER_STOPPING
	ObstacleOutcomesUnread      Obstacle = C.HEARSAY_OBSTACLE_OUTCOMES_UNREAD
)

func (o Obstacle) String() string { return C.GoString(C.hearsay_obstacle_name(C.hearsay_obstacle(o))) }

// A StuckChannel is one from a worker of this machine whose messages cannot move.
type StuckChannel struct {
	Sender, Receiver WorkerID
	Obstacle         Obstacle
	StuckFor         time.Duration
	Waiting          uint64 // Messages.
}

func stuckChannelOf(s *C.hearsay_stuck_channel) StuckChannel {
	return StuckChannel{
		Sender:   WorkerID(s.sender),
		Receiver: WorkerID(s.receiver),
		Obstacle: Obstacle(s.obstacle),
		StuckFor: time.Duration(s.stuck_for_ns),
		Waiting:  uint64(s.waiting),
	}
}

// A Metric is a figure that the agent keeps.
type Metric struct {
	Name, Help string
	IsCounter  bool // Otherwise a gauge.
	Value      uint64
}

func metricOf(m *C.hearsay_metric) Metric {
	return Metric{C.GoString(m.name), C.GoString(m.help), bool(m.is_counter), uint64(m.value)}
}
