package cli

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// sameArguments is the condition for repeating a write whose arguments identify it.
const sameArguments = " with the same arguments"

// reportAppliedWrite runs report, which reads or prints the result of an applied write. A failure says so, and gives
// the condition for a safe repetition: a user who took it for the write's own would apply the write again.
func reportAppliedWrite(condition string, report func() error) error {
	// By default, a closed pipe on standard output ends the process without a message.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGPIPE)
	defer signal.Stop(signals)
	if err := report(); err != nil {
		return fmt.Errorf("%w; the write has applied, so repeat the command only%s", err, condition)
	}
	return nil
}
