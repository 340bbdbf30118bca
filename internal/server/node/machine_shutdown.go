package node

import (
	"context"
	"os/exec"
	"strings"
	"time"
)

// systemStateTimeout leaves most of the supervisor's stop timeout for the write of a sealed record.
const systemStateTimeout = time.Second

// isMachineShuttingDown reports whether systemd is rebooting or powering off the machine. It is false without systemd.
func (e *Environment) isMachineShuttingDown() bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(e.ctx), systemStateTimeout)
	defer cancel()
	// The exit status is nonzero in every state but "running".
	output, err := exec.CommandContext(ctx, "systemctl", "is-system-running").Output()
	state := strings.TrimSpace(string(output))
	if state == "" {
		e.Logger.Info("cannot read systemd's state, so the voting record stays in memory only", "error", err)
	}
	return state == "stopping"
}
