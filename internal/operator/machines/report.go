package machines

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CheckDiskSpace fails if host has reported a full disk, on which a new node could not start.
func (v *View) CheckDiskSpace(host string) error {
	if v.Statuses[host].GetIsDiskFull() {
		return fmt.Errorf("machine %s can take no node, because its disk is full", host)
	}
	return nil
}

// BuildReport describes the machines as far as view shows them.
func (v *View) BuildReport() *pb.MachineReport {
	state := v.State
	report := &pb.MachineReport{TimeMs: time.Now().UnixMilli(), RepairDelayMs: state.Cluster.Settings.RepairDelay.Milliseconds()}
	for _, machine := range state.Cluster.ListMachines() {
		host := machine.Host
		info := &pb.MachineInfo{
			Host: host, Site: machine.Site, NodeCount: uint32(len(state.Cluster.ListNodesOn(host))), Failure: v.Statuses[host].GetFailure(),
			Voter: slices.Contains(state.ListVoters(), host), Controller: slices.Contains(state.ListControllers(), host),
		}
		if v.Statuses[host].GetIsDiskFull() {
			info.Failure = cmp.Or(info.Failure, "its disk is full")
		}
		switch {
		case !state.HasJoined(host):
			info.Condition = pb.MachineCondition_MACHINE_CONDITION_NOT_JOINED
		case v.Statuses[host] == nil:
			info.Condition = pb.MachineCondition_MACHINE_CONDITION_UNREACHABLE
			if errors.Is(v.Failures[host], errUnsigned) {
				info.Failure = v.Failures[host].Error()
			}
		case machine.IsDrained && info.NodeCount > 0:
			info.Condition = pb.MachineCondition_MACHINE_CONDITION_DRAINING
		case machine.IsDrained:
			info.Condition = pb.MachineCondition_MACHINE_CONDITION_DRAINED
		case info.NodeCount > 0:
			info.Condition = pb.MachineCondition_MACHINE_CONDITION_RUNNING
		default:
			info.Condition = pb.MachineCondition_MACHINE_CONDITION_SPARE
		}
		report.Machines = append(report.Machines, info)
	}
	for _, change := range state.Changes {
		if change.Action != nil {
			report.Changes = append(report.Changes, &pb.ActionBatch{BatchId: change.ChangeId, Actions: []*pb.OperatorAction{change.Action}})
		}
	}
	return report
}

// BuildOperatorReport adds what only a controller knows, from the newest report that a machine has.
func (v *View) BuildOperatorReport() *pb.MachineReport {
	var newest *pb.MachineReport
	for _, status := range v.Statuses {
		if status.Report.GetTimeMs() > newest.GetTimeMs() {
			newest = status.Report
		}
	}
	report := v.BuildReport()
	report.ControllerHost = newest.GetControllerHost()
	for _, machine := range report.Machines {
		for _, reported := range newest.GetMachines() {
			if reported.Host == machine.Host {
				machine.SilentMs, machine.BlockedReason = reported.SilentMs, reported.BlockedReason
			}
		}
	}
	return report
}

// EncodeScrapeTargets lists the nodes and the machines for Prometheus's service discovery, with the labels that the alert
// rules use.
func (s *State) EncodeScrapeTargets() ([]byte, error) {
	type targetGroup struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	var groups []targetGroup
	addTarget := func(address, site string, labels map[string]string) {
		if site != "" {
			labels["site"] = site
		}
		groups = append(groups, targetGroup{Targets: []string{address}, Labels: labels})
	}
	for _, node := range s.Cluster.Nodes {
		addTarget(node.MetricsAddress, s.Cluster.GetSite(node.ID),
			map[string]string{"node": node.ID.String(), "role": string(node.ID.Role), "group": node.ID.GetGroupName()})
	}
	for _, machine := range s.Cluster.ListMachines() {
		addTarget(net.JoinHostPort(machine.Host, strconv.Itoa(int(s.MachinePort)+1)), machine.Site,
			map[string]string{"node": machine.Host, "role": "machine"})
	}
	content, err := json.MarshalIndent(groups, "", "  ")
	return append(content, '\n'), err
}
