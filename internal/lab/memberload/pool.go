package memberload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/auth"
)

const (
	// WorkerCommand is the argument with which the running program must call RunWorker.
	WorkerCommand = "member-worker"
	// maxWorkerMembers leaves room for a second connection of each member under a limit of 16,384 open files.
	maxWorkerMembers = 4000
	// A gateway's write to a member on loopback wakes that member's thread, which then preempts the gateway's. On a machine
	// with minReservingCoreCount cores, the workers therefore have workerNiceness. With fewer they would starve.
	minReservingCoreCount, workerNiceness = 24, 10
	tokenLifetime                         = 24 * time.Hour
)

// Pool holds the worker processes of one run. It is not safe for concurrent use.
type Pool struct {
	workers []*workerProcess
	starts  []*startCommand
}

type workerProcess struct {
	index   int
	process *exec.Cmd
	input   *json.Encoder
	output  *json.Decoder
}

// StartPool issues a token to each of names, and starts the workers. They end with ctx, and the caller calls Close.
func StartPool(ctx context.Context, access *cluster.Access, day workload.Parameters, names []string) (*Pool, error) {
	operator, err := access.NewClientConfig()
	if err != nil {
		return nil, err
	}
	pool := &Pool{}
	for range (len(names) + maxWorkerMembers - 1) / maxWorkerMembers {
		pool.starts = append(pool.starts, &startCommand{Operator: operator, Tokens: map[string]string{}, Day: day})
	}
	for index, name := range names {
		pool.starts[index%len(pool.starts)].Tokens[name], _, err = access.IssueToken(auth.ScopeParticipant, name, tokenLifetime)
		if err != nil {
			return nil, err
		}
	}
	for index := range pool.starts {
		started, err := startWorker(ctx, index, max(2*runtime.NumCPU()/3/len(pool.starts), 1))
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("start worker %d: %w", index, err)
		}
		pool.workers = append(pool.workers, started)
	}
	return pool, nil
}

// startWorker limits the process to threadCount threads. Each worker's collector would otherwise take all cores from the
// cluster, which members on their own machines cannot do.
func startWorker(ctx context.Context, index, threadCount int) (*workerProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := exec.CommandContext(ctx, executable, WorkerCommand)
	process.Stderr, process.Env = os.Stderr, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threadCount))
	input, inputError := process.StdinPipe()
	output, outputError := process.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	started := &workerProcess{index: index, process: process, input: json.NewEncoder(input), output: json.NewDecoder(output)}
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	err = process.Start()
	if err == nil && runtime.NumCPU() >= minReservingCoreCount {
		// A priority belongs to a thread, and only a process group names them all.
		err = syscall.Setpriority(syscall.PRIO_PGRP, process.Process.Pid, workerNiceness)
	}
	return started, err
}

// Close ends the workers.
func (p *Pool) Close() {
	for _, worker := range p.workers {
		// Wait reports only that the process was killed.
		_, _ = worker.process.Process.Kill(), worker.process.Wait()
	}
}

// ConnectMembers opens every member's stream, and returns when each has heard every ledger.
func (p *Pool) ConnectMembers() (Result, error) {
	return p.executeCommands(func(index int) command { return command{Start: p.starts[index]} })
}

// WaitForCursors returns when each member has reached cursors, which are indexed by ledger - 1.
func (p *Pool) WaitForCursors(cursors []uint64) (Result, error) {
	return p.executeCommands(func(int) command { return command{WaitForCursors: cursors} })
}

// StartPosts makes the members post their debts of the day in an open loop, with at_ms = 0 at startTime.
func (p *Pool) StartPosts(startTime time.Time, phaseDuration time.Duration) error {
	_, err := p.executeCommands(func(int) command {
		return command{Post: &postCommand{StartTime: startTime, PhaseDuration: phaseDuration}}
	})
	return err
}

// VerifyEvents waits for the posts' results, ends the streams and checks what they have delivered.
func (p *Pool) VerifyEvents() (Result, error) {
	return p.executeCommands(func(int) command { return command{Verify: true} })
}

func (p *Pool) executeCommands(getCommand func(workerIndex int) command) (Result, error) {
	results := make([]Result, len(p.workers))
	failures := concurrent.MapItems(p.workers, func(worker *workerProcess) error {
		err := worker.input.Encode(getCommand(worker.index))
		if err == nil {
			err = worker.output.Decode(&results[worker.index])
		}
		if err != nil {
			return fmt.Errorf("member worker %d has ended: %w", worker.index, err)
		}
		return nil
	})
	sum := Result{StreamErrors: map[string]int64{}}
	for _, result := range results {
		sum.addResult(result)
	}
	return sum, errors.Join(failures...)
}
