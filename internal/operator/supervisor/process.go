// Package supervisor keeps the processes of nodes running, and reserves the ports of a local cluster.
package supervisor

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// restartDelay keeps a node that fails at every start from using a whole core.
	restartDelay = 500 * time.Millisecond
	// stopTimeout is the time from SIGTERM to SIGKILL.
	stopTimeout = 15 * time.Second
)

// Process keeps one node running, except while a fault holds it down.
type Process struct {
	arguments []string
	logPath   string
	// onCrash reports a failure that nobody asked for.
	onCrash func(err error, logOutput string)

	mutex sync.Mutex
	// changed is signalled when running, holdCount or isClosed changes.
	changed    sync.Cond
	running    *os.Process
	holdCount  int
	pauseCount int
	isClosed   bool
	faultState *pb.FaultState
}

// NewProcess starts nothing until SuperviseChild. The child's output is appended to logPath, or goes to this
// process's standard error if that is empty.
func NewProcess(arguments []string, logPath string, onCrash func(error, string)) *Process {
	p := &Process{arguments: arguments, logPath: logPath, onCrash: onCrash}
	p.changed.L = &p.mutex
	return p
}

// SuperviseChild returns after EndSupervision.
func (p *Process) SuperviseChild() {
	// Linux sends Pdeathsig when the thread that started the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.isClosed {
		if p.holdCount > 0 {
			p.changed.Wait()
			continue
		}
		logOffset := getFileSize(p.logPath)
		err := p.runOnceLocked()
		if err != nil && p.holdCount == 0 && !p.isClosed {
			p.mutex.Unlock()
			p.onCrash(err, readLogExcerpt(p.logPath, logOffset))
			time.Sleep(restartDelay)
			p.mutex.Lock()
		}
	}
}

// runOnceLocked releases the mutex while the child runs.
func (p *Process) runOnceLocked() (err error) {
	logFile := os.Stderr
	if p.logPath != "" {
		if logFile, err = os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return err
		}
		defer logFile.Close()
	}
	command := exec.Command(p.arguments[0], p.arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	if p.faultState != nil {
		command.Env = append(os.Environ(), config.FaultStateVariable+"="+protojson.Format(p.faultState))
	}
	// The child exits when this pipe closes. Wait closes it too.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := threads.StartWithTimerSlack(command); err != nil {
		return err
	}
	p.running = command.Process
	if p.pauseCount > 0 {
		p.signalLocked(syscall.SIGSTOP)
	}
	p.mutex.Unlock()
	err = command.Wait()
	p.mutex.Lock()
	p.running = nil
	p.changed.Broadcast()
	return err
}

func (p *Process) signalLocked(signal syscall.Signal) {
	if p.running != nil {
		// The only possible error is that the child has just exited.
		_ = p.running.Signal(signal)
	}
}

// StopChild ends the child and keeps it down until release is called.
func (p *Process) StopChild(graceful bool) (release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.holdCount++
	if child := p.running; graceful && child != nil && p.pauseCount == 0 {
		p.signalLocked(syscall.SIGTERM)
		defer time.AfterFunc(stopTimeout, func() { _ = child.Kill() }).Stop()
	} else {
		p.signalLocked(syscall.SIGKILL)
	}
	for p.running != nil {
		p.changed.Wait()
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.holdCount--
		p.changed.Broadcast()
	}
}

// PauseChild suspends the child, and any successor, until release is called.
func (p *Process) PauseChild() (release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauseCount++
	p.signalLocked(syscall.SIGSTOP)
	if p.running != nil {
		waitUntilStopped(p.running.Pid)
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.pauseCount--
		if p.pauseCount == 0 {
			p.signalLocked(syscall.SIGCONT)
		}
	}
}

// EndSupervision ends the child for good.
func (p *Process) EndSupervision(graceful bool) {
	p.StopChild(graceful)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.changed.Broadcast()
}

// SetFaultState stores the state with which later children start.
func (p *Process) SetFaultState(state *pb.FaultState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faultState = state
}

// HasFaultState reports whether a fault has ever been injected into the node.
func (p *Process) HasFaultState() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.faultState != nil
}

// NeedsFaultState reports whether state is current and a child may lack it.
func (p *Process) NeedsFaultState(state *pb.FaultState) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.faultState == state && p.running != nil
}
