package hearsay

// #include <hearsay/hearsay.h>
import "C"

// A StateObstacle says what holds up a save, or keeps a fetch from being sure.
type StateObstacle uint8

// The obstacles.
const (
	StateObstacleNone              StateObstacle = C.HEARSAY_STATE_OBSTACLE_NONE
	StateObstacleNoRecord          StateObstacle = C.HEARSAY_STATE_OBSTACLE_NO_RECORD
	StateObstacleTooFewWitnesses   StateObstacle = C.HEARSAY_STATE_OBSTACLE_TOO_FEW_WITNESSES
	StateObstacleSetOutOfReach     StateObstacle = C.HEARSAY_STATE_OBSTACLE_SET_OUT_OF_REACH
	StateObstacleTooFewMachines    StateObstacle = C.HEARSAY_STATE_OBSTACLE_TOO_FEW_MACHINES
	StateObstacleWorkerNotRecorded StateObstacle = C.HEARSAY_STATE_OBSTACLE_WORKER_NOT_RECORDED
	StateObstacleSlowMachine       StateObstacle = C.HEARSAY_STATE_OBSTACLE_SLOW_MACHINE
	StateObstacleLogDamaged        StateObstacle = C.HEARSAY_STATE_OBSTACLE_LOG_DAMAGED
	StateObstacleKeptAsLog         StateObstacle = C.HEARSAY_STATE_OBSTACLE_KEPT_AS_LOG
)

func (o StateObstacle) String() string {
	return C.GoString(C.hearsay_state_obstacle_name(C.hearsay_state_obstacle(o)))
}

// SavingTrouble is a worker whose saves have been held up for seconds.
type SavingTrouble struct {
	Worker   WorkerID
	Obstacle StateObstacle
	Awaited  []MachineID
}

func savingTroubleOf(t *C.hearsay_saving_trouble) SavingTrouble {
	return SavingTrouble{WorkerID(t.worker), StateObstacle(t.obstacle), list(t.awaited, t.awaited_count, machineIDOf)}
}
