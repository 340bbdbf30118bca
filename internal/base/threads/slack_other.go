//go:build !linux

package threads

import "os/exec"

// StartWithTimerSlack starts command. Only Linux has an inherited timer slack.
func StartWithTimerSlack(command *exec.Cmd) error { return command.Start() }
