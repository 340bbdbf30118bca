//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	startTimeout = time.Minute
	// clockTick is the unit of CPU times in /proc, which Linux fixes at 100 Hz.
	clockTick = 10 * time.Millisecond
)

// tunedSettings keep fsync, synchronous_commit and full_page_writes on.
var tunedSettings = []string{
	// Only the socket in the private directory accepts connections.
	"listen_addresses=", "max_connections=200",
	// The data fits in memory, and no checkpoint falls into a short run.
	"shared_buffers=2GB", "wal_buffers=64MB", "max_wal_size=16GB", "checkpoint_timeout=30min",
	"wal_level=minimal", "max_wal_senders=0",
	// Each statement is planned once. journal/measurements/postgres-comparison.md has the alternatives.
	"plan_cache_mode=force_generic_plan", "enable_bitmapscan=off", "enable_mergejoin=off", "enable_memoize=off",
	"jit=off", "work_mem=64MB",
	// Every settled leg leaves a dead escrow row.
	"autovacuum_naptime=2s", "autovacuum_vacuum_cost_delay=0",
}

var errPostgresMissing = errors.New("PostgreSQL is not in /usr/lib/postgresql: " +
	"install the postgresql package or pass -binary-directory")

// server is a PostgreSQL instance in a temporary directory. It inherits the CPU
// affinity of this process.
type server struct {
	directory string
	command   *exec.Cmd
	output    bytes.Buffer
	exited    chan struct{}
}

func findBinaryDirectory(chosen string) (string, error) {
	if chosen != "" {
		return chosen, nil
	}
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(paths) == 0 {
		return "", errPostgresMissing
	}
	return filepath.Dir(slices.Max(paths)), nil
}

// prepareOwner returns the credential for the server's processes. PostgreSQL
// refuses to run as root, so root hands directory to the user "nobody".
func prepareOwner(directory string) (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	owner, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	userID, userError := strconv.Atoi(owner.Uid)
	groupID, groupError := strconv.Atoi(owner.Gid)
	if err := errors.Join(userError, groupError); err != nil {
		return nil, err
	}
	return &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}, os.Chown(directory, userID, groupID)
}

func startServer(ctx context.Context, parsed options) (*server, error) {
	binaryDirectory, err := findBinaryDirectory(parsed.binaryDirectory)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(parsed.parentDirectory, "cervane-postgres-")
	if err != nil {
		return nil, err
	}
	started := &server{directory: directory}
	if err := started.launch(ctx, binaryDirectory, parsed.settings); err != nil {
		return nil, fmt.Errorf("start PostgreSQL: %w\n%s", errors.Join(err, started.stop()), &started.output)
	}
	return started, nil
}

func (s *server) launch(ctx context.Context, binaryDirectory string, settings []string) (err error) {
	s.directory, err = filepath.Abs(s.directory)
	if err != nil {
		return err
	}
	credential, err := prepareOwner(s.directory)
	if err != nil {
		return err
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(binaryDirectory, name), append([]string{"-D", "data"}, arguments...)...)
		command.Dir, command.Stdout, command.Stderr = s.directory, &s.output, &s.output
		command.SysProcAttr = &syscall.SysProcAttr{Credential: credential, Pdeathsig: syscall.SIGQUIT}
		return command
	}
	initialization := newCommand("initdb", "--username=bench", "--auth=trust", "--locale=C", "--wal-segsize=64")
	if err := initialization.Run(); err != nil {
		return err
	}
	arguments := []string{"-k", s.directory}
	for _, setting := range slices.Concat(tunedSettings, settings) {
		arguments = append(arguments, "-c", setting)
	}
	s.command = newCommand("postgres", arguments...)
	if err := s.command.Start(); err != nil {
		return err
	}
	s.exited = make(chan struct{})
	go func() {
		// The server's output explains an early exit better than its status does.
		_ = s.command.Wait()
		close(s.exited)
	}()
	return s.waitUntilReady(ctx)
}

func (s *server) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		connection, err := s.connect(ctx, "postgres")
		if err == nil {
			return connection.Close(ctx)
		}
		select {
		case <-s.exited:
			return errors.New("the server exited")
		case <-ctx.Done():
			return err
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (s *server) connect(ctx context.Context, databaseName string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig("user=bench port=5432 sslmode=disable")
	if err != nil {
		return nil, err
	}
	config.Host, config.Database, config.Fallbacks = s.directory, databaseName, nil
	return pgx.ConnectConfig(ctx, config)
}

// stop ends the server without a checkpoint, and removes its data.
func (s *server) stop() error {
	if s.exited != nil {
		_ = s.command.Process.Signal(syscall.SIGQUIT) // It fails only if the server has exited.
		<-s.exited
	}
	return os.RemoveAll(s.directory)
}

// getCPUTime returns the CPU time of the server and of its past and present children.
func (s *server) getCPUTime() (total time.Duration) {
	serverID := strconv.Itoa(s.command.Process.Pid)
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		// A child that has just exited is counted by its parent.
		contents, _ := os.ReadFile(path)
		// After the command name: state, parent ID, ..., utime, stime, cutime, cstime (proc(5)).
		fields := strings.Fields(string(contents[bytes.LastIndexByte(contents, ')')+1:]))
		if len(fields) < 15 || (fields[1] != serverID && filepath.Base(filepath.Dir(path)) != serverID) {
			continue
		}
		for _, field := range fields[11:15] {
			tickCount, _ := strconv.ParseInt(field, 10, 64)
			total += time.Duration(tickCount) * clockTick
		}
	}
	return total
}
