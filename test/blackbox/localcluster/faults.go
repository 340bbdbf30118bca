package localcluster

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// fault is a template: "ledger/N" in its target stands for a ledger that is drawn when the fault starts.
type fault struct {
	action, target string
	// duration is a multiple of the cluster's first_timeout, so that shorter timeouts give a shorter schedule.
	duration float64
	valueMS  int64
	percent  uint32
}

// Actions that this package performs with signals. The others go through InjectFault.
const (
	killAction    = "sigkill"
	stopAction    = "sigstop"
	wipeAction    = "remove_data_directory"
	restartAction = record.RestartAction
)

// The three sequences run concurrently, so their faults overlap. Only replicaFaults loses data, and only in a group
// whose members have all caught up: losing two disks of one group is outside the promises.
var (
	outageFaults = []fault{
		{action: restartAction, target: "all"},
		{action: "kill", target: "ledger/N", duration: 0.4},
		{action: "kill", target: "coordinator", duration: 0.3},
		{action: "partition", target: "coordinator", duration: 1.2},
		{action: "partition", target: "ledger/N", duration: 0.3},
		{action: killAction, target: "gateway"},
	}
	replicaFaults = []fault{
		{action: killAction, target: "ledger/N/leader"},
		{action: killAction, target: "coordinator/1/leader"},
		{action: stopAction, target: "ledger/N/leader", duration: 0.1},
		{action: stopAction, target: "coordinator/1/leader", duration: 0.1},
		{action: wipeAction, target: "ledger/N/leader"},
		{action: wipeAction, target: "coordinator/1/leader"},
		{action: "rollback", target: "ledger/N/leader", duration: 0.03, valueMS: 1500},
		{action: "rollback", target: "coordinator/1/leader", duration: 0.03, valueMS: 1500},
		{action: "torn_log", target: "ledger/N/leader", duration: 0.03},
		{action: "corrupt", target: "ledger/N/follower", duration: 0.03},
	}
	degradationFaults = []fault{
		{action: "partition", target: "ledger/N/leader", duration: 0.1},
		{action: "partition_inbound", target: "ledger/N", duration: 0.1},
		{action: "partition_outbound", target: "coordinator/leader", duration: 0.1},
		{action: "watcher_lag", target: "all", duration: 0.5, valueMS: 20_000},
		{action: "clock_skew", target: "ledger/N/leader", duration: 0.1, valueMS: 60_000},
		{action: "clock_skew", target: "ledger/N", duration: 0.1, valueMS: -2000},
		{action: "loss", target: "coordinator", duration: 0.1, percent: 20},
		{action: "duplicate", target: "all", duration: 0.15, percent: 20},
		{action: "disk_full", target: "ledger/N/leader", duration: 0.1},
		{action: "disk_slow", target: "ledger/N", duration: 0.1, valueMS: 200},
		{action: "kill", target: "finder", duration: 0.1},
	}
)

// Injector draws faults from a seed and records each.
type Injector struct {
	Cluster  *Cluster
	Operator *client.Client
	Network  *pb.Network
	Recorder *record.Recorder
	Seed     uint64
	// LongOutage, if not 0, replaces the sequence of outages with outages of this duration.
	LongOutage time.Duration
}

// InjectFaults starts faults until ctx ends, and returns when the last one has ended.
func (i *Injector) InjectFaults(ctx context.Context) {
	var group sync.WaitGroup
	for index, faults := range [][]fault{i.getOutageFaults(), replicaFaults, degradationFaults} {
		group.Go(func() {
			random := rand.New(rand.NewPCG(i.Seed, uint64(index)))
			for ctx.Err() == nil {
				for _, faultIndex := range random.Perm(len(faults)) {
					// A short sequence has long pauses, so that the cluster also runs between outages.
					pause := i.scaleDuration((0.5 + random.Float64()) * 8 / float64(len(faults)*len(faults)))
					select {
					case <-ctx.Done():
						return
					case <-time.After(pause):
						i.runFault(faults[faultIndex], 1+random.IntN(len(i.Network.Ledgers)))
					}
				}
			}
		})
	}
	group.Wait()
}

func (i *Injector) getOutageFaults() []fault {
	if i.LongOutage == 0 {
		return outageFaults
	}
	duration := float64(i.LongOutage.Milliseconds()) / float64(i.Network.FirstTimeoutMs)
	return []fault{
		{action: "kill", target: "ledger/N", duration: duration},
		{action: "partition", target: "ledger/N", duration: duration},
		{action: "kill", target: "coordinator", duration: duration},
	}
}

func (i *Injector) scaleDuration(factor float64) time.Duration {
	return time.Duration(factor*float64(i.Network.FirstTimeoutMs)) * time.Millisecond
}

func (i *Injector) runFault(template fault, ledger int) {
	request := &pb.InjectFaultRequest{
		Action: template.action, Target: strings.Replace(template.target, "/N", fmt.Sprintf("/%d", ledger), 1),
		DurationMs: i.scaleDuration(template.duration).Milliseconds(), ValueMs: template.valueMS,
		Percent: template.percent,
	}
	start := i.Recorder.GetTime()
	log.Printf("%5.1fs fault %v", start.Seconds(), request)
	err := i.executeFault(request)
	if err != nil {
		log.Printf("%5.1fs fault {%v} was not injected: %v", i.Recorder.GetTime().Seconds(), request, err)
	}
	i.Recorder.Append(record.Entry{Label: record.Fault, Start: start, Request: request, Error: client.GetError(err)})
}

func (i *Injector) executeFault(request *pb.InjectFaultRequest) error {
	duration := time.Duration(request.DurationMs) * time.Millisecond
	switch request.Action {
	case restartAction:
		return i.Cluster.RestartEverything()
	case killAction, stopAction, wipeAction:
		return i.signalTarget(request, duration)
	case "rollback", "torn_log", "corrupt":
		if _, err := i.findTarget(request.Target, true); err != nil {
			return err
		}
		duration += time.Duration(request.ValueMs) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	_, err := i.Operator.InjectFault(ctx, request)
	time.Sleep(duration) // Also after an error: the fault may have started.
	return err
}

func (i *Injector) signalTarget(request *pb.InjectFaultRequest, duration time.Duration) error {
	i.Cluster.mutex.Lock()
	defer i.Cluster.mutex.Unlock()
	node, err := i.findTarget(request.Target, request.Action == wipeAction)
	if err != nil {
		return err
	}
	switch request.Action {
	case wipeAction:
		return i.Cluster.wipeNode(node)
	case stopAction:
		node.sendSignal(syscall.SIGSTOP)
		time.Sleep(duration)
		node.sendSignal(syscall.SIGCONT)
	default:
		node.sendSignal(syscall.SIGKILL)
	}
	return nil
}

// findTarget returns the leader of the target's group, or its first node if the target names no member.
func (i *Injector) findTarget(target string, requiresReadyGroup bool) (nodeStatus, error) {
	group := strings.TrimSuffix(strings.TrimSuffix(target, "/leader"), "/follower")
	nodes, err := i.Cluster.listNodes(strings.ReplaceAll(group, "/", "-") + "-")
	if err != nil {
		return nodeStatus{}, err
	}
	if requiresReadyGroup && slices.ContainsFunc(nodes, func(node nodeStatus) bool { return !node.IsReady }) {
		return nodeStatus{}, fmt.Errorf("group=%s has a member that is not ready", group)
	}
	index := slices.IndexFunc(nodes, func(node nodeStatus) bool {
		return node.ProcessID > 0 && (node.IsLeader || group == target)
	})
	if index < 0 {
		return nodeStatus{}, fmt.Errorf("target=%s has no running node", target)
	}
	return nodes[index], nil
}
