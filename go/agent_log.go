//go:build !hearsay_client

package hearsay

// #include <hearsay/hearsay.h>
import "C"

import "runtime/cgo"

// A LogLevel says how much a line of the agent's log matters.
type LogLevel uint8

// The levels.
const (
	LogInfo    LogLevel = C.HEARSAY_LOG_INFO
	LogWarning LogLevel = C.HEARSAY_LOG_WARNING
	LogError   LogLevel = C.HEARSAY_LOG_ERROR
)

// cgo allows no C definitions in a file that exports, so this has one to itself.
//
//export hearsayGoLog
func hearsayGoLog(logger C.uintptr_t, level C.hearsay_log_level, line *C.char) {
	cgo.Handle(logger).Value().(func(LogLevel, string))(LogLevel(level), C.GoString(line))
}
