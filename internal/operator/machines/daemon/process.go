package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/cervane/cervane/internal/operator/supervisor"
)

// RunWithChildren is Run with each node as a child process of this program. The nodes write to this process's standard
// error, and end with it. nodeArguments extend their command lines.
func RunWithChildren(ctx context.Context, directory string, nodeArguments []string) error {
	file, err := LoadMachineFile(directory)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	lock, err := lockDataDirectory(file.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("machine", file.Host)
	return Run(ctx, Options{Directory: directory, Logger: logger, StartNode: func(nodeFile string) func(bool) {
		arguments := append([]string{executable, "node", "--config", nodeFile, "--supervised"}, nodeArguments...)
		process := supervisor.NewProcess(arguments, "", func(cause error, _ string) {
			logger.Warn("node exited and will restart", "node_file", nodeFile, "cause", cause)
		})
		go process.SuperviseChild()
		return process.EndSupervision
	}})
}

func lockDataDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock data_directory=%s, which another \"cervane machine\" process may use: %w", directory, err), lock.Close())
	}
	return lock, nil
}
