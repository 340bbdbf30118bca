// Package heap configures the memory of a process whose state is large and
// read at random, as that of ledgers and finders is.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
)

// ballastBytes sets a floor under the heap size at which the collector runs. A
// node with little open state would otherwise collect every 4 MiB, many times a
// second under load. The ballast itself is never touched, so it is not resident.
const ballastBytes = 32 << 20

// limitedGrowthPercent replaces Go's default of 100, which would double the memory.
const limitedGrowthPercent = 20

var ballast []byte

// Configure must run early, before the heap grows. It leaves precedence to the GOGC variable.
func Configure() {
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, ballastBytes)
		runtime.KeepAlive(ballast)
	}
	RequestHugePages()
}

// LimitGrowth suits a heap with almost no pointers, such as a finder's, whose
// collection costs little. It leaves precedence to the GOGC variable.
func LimitGrowth() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(limitedGrowthPercent)
	}
}
