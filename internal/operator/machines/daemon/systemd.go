package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
)

// DefaultUnitDirectory is where systemd reads the administrator's units.
const DefaultUnitDirectory = "/etc/systemd/system"

const (
	serviceName = "cervane.service"
	serviceUser = "cervane"
)

// serviceTemplate takes the command, the machine's directory, the result of buildHomeProtection and the data directory.
// With KillMode=mixed only the daemon gets SIGTERM, and stops its nodes gracefully.
// They ask systemd over D-Bus whether the machine is shutting down, so dbus.service must stop later.
const serviceTemplate = `[Unit]
Description=Cervane machine
Wants=network-online.target time-sync.target
After=network-online.target time-sync.target dbus.service
StartLimitIntervalSec=0

[Service]
ExecStart=%[1]s --directory %[2]s
User=cervane
Restart=always
RestartSec=500ms
KillMode=mixed
OOMPolicy=continue
TimeoutStopSec=30
LimitNOFILE=65536
UMask=0077
NoNewPrivileges=yes
PrivateDevices=yes
%[3]s
ProtectSystem=strict
ReadWritePaths=%[2]s %[4]s

[Install]
WantedBy=multi-user.target
`

// buildHomeProtection hides the home directories. ProtectHome=yes would hide one of paths inside them too, in spite of
// ReadWritePaths.
func buildHomeProtection(paths ...string) string {
	var boundPaths []string
	for _, path := range paths {
		for _, home := range []string{"/home/", "/root/", "/run/user/"} {
			if strings.HasPrefix(filepath.Clean(path)+"/", home) {
				boundPaths = append(boundPaths, strings.ReplaceAll(path, ":", `\:`))
			}
		}
	}
	if len(boundPaths) == 0 {
		return "ProtectHome=yes"
	}
	return "ProtectHome=tmpfs\nBindPaths=" + strings.Join(boundPaths, " ")
}

// InstallService makes systemd run the daemon of directory now and at each boot, as its own user. It takes the nodes
// over from the units of release 0.4.0.
func InstallService(ctx context.Context, directory, unitDirectory string, file config.MachineFile, runArguments []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := errors.Join(machines.ValidateDirectory("directory", directory), machines.ValidateDirectory("executable", executable)); err != nil {
		return err
	}
	if _, err := exec.LookPath("systemctl"); err != nil {
		return fmt.Errorf("%w; without systemd, have the service manager run this command with --foreground", err)
	}
	command := strings.Join(append([]string{executable, "machine", "run"}, runArguments...), " ")
	unit := fmt.Appendf(nil, serviceTemplate, command, directory, buildHomeProtection(executable, directory, file.DataDirectory), file.DataDirectory)
	if err := errors.Join(os.MkdirAll(file.DataDirectory, 0o700), os.WriteFile(filepath.Join(unitDirectory, serviceName), unit, 0o644)); err != nil {
		return err
	}
	var commands [][]string
	if _, err := user.Lookup(serviceUser); err != nil {
		commands = append(commands, []string{"useradd", "--system", "--no-create-home", serviceUser})
	}
	commands = append(commands, []string{"chown", "-R", "-H", serviceUser, directory, file.DataDirectory})
	if oldTarget := filepath.Join(unitDirectory, "cervane.target"); isPresent(oldTarget) {
		commands = append(commands, []string{"systemctl", "disable", "--now", "cervane.target"}, []string{"systemctl", "stop", "cervane@*.service"},
			[]string{"rm", "-f", oldTarget, filepath.Join(unitDirectory, "cervane@.service")})
	}
	commands = append(commands, []string{"systemctl", "daemon-reload"},
		[]string{"systemctl", "enable", serviceName}, []string{"systemctl", "restart", serviceName})
	for _, arguments := range commands {
		if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, strings.TrimSpace(string(output)))
		}
	}
	return nil
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
