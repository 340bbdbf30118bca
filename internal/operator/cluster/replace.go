package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ResolveNodes returns the nodes that have one of names, or run on a machine with one.
func (a *Access) ResolveNodes(names []string) (ids []config.NodeID, err error) {
	isListed := map[config.NodeID]bool{}
	for _, name := range names {
		// An invalid host matches no node.
		host, _ := config.NormalizeHost(name)
		isFound := false
		for _, node := range a.Config.Nodes {
			if node.ID.String() != name && node.GetHost() != host {
				continue
			}
			if isFound = true; !isListed[node.ID] {
				ids, isListed[node.ID] = append(ids, node.ID), true
			}
		}
		if !isFound {
			return nil, fmt.Errorf("%q is not in the cluster file; expected a node, such as ledger-1-2, or the host of one", name)
		}
	}
	return ids, nil
}

// ReplaceNodes gives successors to nodes that are lost for good. A successor keeps the name, starts with an empty disk
// and catches up before it votes. Its certificate has the next generation, so peers refuse its predecessor. An empty host
// keeps the addresses.
func (a *Access) ReplaceNodes(ctx context.Context, ids []config.NodeID, host string) error {
	if a.IsLocal() {
		return errors.New("a local cluster replaces a node by itself: delete the node's data directory")
	}
	a.RefreshConfig(ctx)
	checked := a.Config
	for id := range a.GetNodeStatuses(ctx, ids) {
		return fmt.Errorf(`node %s still answers; "cervane node move" and "cervane node drain" move running nodes`, id)
	}
	if err := a.checkNotAwaited(ctx, ids); err != nil {
		return err
	}
	view, err := a.machines.PollJoinedMachines(ctx)
	if err != nil {
		return err
	}
	return a.changeAdoptedState(ctx, fmt.Sprintf("replaced %v on %s", ids, cmp.Or(host, "their machines")), func(next *machines.State) error {
		for _, id := range ids {
			predecessor, err := checked.GetNode(id)
			if err != nil {
				return err
			}
			if present := next.FindNode(id); present == nil || present.Generation != predecessor.Generation {
				return fmt.Errorf(`%s has just been replaced; see "cervane cluster status"`, id)
			}
			target, err := admitTarget(next.Cluster, id, cmp.Or(host, predecessor.GetHost()))
			// On its own machine, a successor gets the space of its predecessor's data.
			if err == nil && target != predecessor.GetHost() {
				err = view.CheckDiskSpace(target)
			}
			if err == nil {
				err = next.ReplaceNode(id, target)
			}
			if err != nil {
				return err
			}
			// The operator has rejected the data of a machine that answers, so no controller may move the replica back to it.
			if view.Statuses[predecessor.GetHost()] != nil {
				delete(next.Replacements, id.String())
			}
		}
		return nil
	})
}

// admitTarget lists a new machine for node id, by default in that node's site.
func admitTarget(cluster *config.Cluster, id config.NodeID, name string) (host string, err error) {
	machine, err := config.ParseMachine(name)
	if err != nil {
		return "", err
	}
	if _, isKnown := cluster.GetMachine(machine.Host); !isKnown {
		machine.Site = cmp.Or(machine.Site, cluster.GetSite(id))
	}
	return machine.Host, cluster.AdmitMachine(machine)
}

// MoveNode moves a running node with its data to a machine that has joined, and returns when it is ready there.
// observe receives each new reason for a delay. The controllers continue the move if ctx ends first.
func (a *Access) MoveNode(ctx context.Context, id config.NodeID, host string, observe func(reason error)) error {
	if a.IsLocal() {
		return errLocalCluster
	}
	hosts, err := a.resolveHosts([]string{host})
	if err != nil {
		return err
	}
	view, err := a.machines.PollJoinedMachines(ctx)
	if err == nil {
		err = view.CheckDiskSpace(hosts[0])
	}
	if err != nil {
		return err
	}
	move := &pb.NodeMove{MoveId: rand.Uint64(), Phase: pb.MovePhase_MOVE_PHASE_COPYING, TargetHost: hosts[0], IsRequested: true}
	err = a.changeAdoptedState(ctx, fmt.Sprintf("requested the move of %s to %s", id, move.TargetHost), func(next *machines.State) error {
		moved := next.Clone()
		if err := moved.AssignSuccessor(id, move.TargetHost); err != nil {
			return err
		}
		if target, _ := next.Cluster.GetMachine(move.TargetHost); target.IsDrained || !next.HasJoined(target.Host) {
			return fmt.Errorf("machine %s is drained, or has not joined", target.Host)
		}
		for _, peer := range next.Cluster.ListNodes(id.Role, id.Group) {
			if next.Moves[peer.ID.String()] != nil {
				return fmt.Errorf("%s is moving; repeat the command afterwards", peer.ID)
			}
		}
		move.Generation, next.Moves[id.String()] = moved.FindNode(id).Generation, move
		return nil
	})
	if err != nil {
		return err
	}
	source := a.store.GetState().FindNode(id).GetHost()
	if err := a.waitForMoves(ctx, source, observe, func(state *machines.State) bool { return state.Moves[id.String()] == nil }); err != nil {
		return err
	}
	if node, err := a.Config.GetNode(id); err != nil || node.Generation != move.Generation || node.GetHost() != move.TargetHost {
		return fmt.Errorf("the move of %s was abandoned because a machine or a node failed; repeat the command", id)
	}
	return nil
}

// SetDrained makes the controllers move every node off a machine, or ends that. A drained machine gets no node.
func (a *Access) SetDrained(ctx context.Context, name string, isDrained bool) (host string, err error) {
	if a.IsLocal() {
		return "", errLocalCluster
	}
	hosts, err := a.resolveHosts([]string{name})
	if err != nil {
		return "", err
	}
	description := map[bool]string{true: "began the drain of machine ", false: "ended the drain of machine "}[isDrained] + hosts[0]
	return hosts[0], a.changeAdoptedState(ctx, description, func(next *machines.State) error {
		machine, isListed := next.Cluster.GetMachine(hosts[0])
		if !isListed || machine.IsDrained == isDrained {
			return machines.ErrNoChange
		}
		machine.IsDrained = isDrained
		next.Cluster.SetMachine(machine)
		if !isDrained {
			if record := next.Machines[machine.Host]; record != nil {
				record.SuccessorHost = ""
			}
			return nil
		}
		return next.BeginDrain(machine.Host)
	})
}

// WaitUntilDrained returns when host has no node, and each that has moved is ready.
func (a *Access) WaitUntilDrained(ctx context.Context, host string, observe func(reason error)) error {
	err := a.waitForMoves(ctx, host, observe, func(state *machines.State) bool {
		machine, _ := state.Cluster.GetMachine(host)
		return !machine.IsDrained || len(state.Cluster.ListNodesOn(host))+len(state.Moves) == 0
	})
	if nodeCount := len(a.Config.ListNodesOn(host)); err == nil && nodeCount > 0 {
		return fmt.Errorf("the drain of %s was cancelled, and it keeps %d nodes", host, nodeCount)
	}
	return err
}

func (a *Access) waitForMoves(ctx context.Context, source string, observe func(error), isComplete func(*machines.State) bool) error {
	var previous string
	return a.waitForMachines(ctx, func(view *machines.View) error {
		if isComplete(view.State) {
			return nil
		}
		reason := fmt.Errorf("%d nodes are moving, and %s has %d", len(view.State.Moves), source, len(view.State.Cluster.ListNodesOn(source)))
		for _, machine := range view.BuildOperatorReport().Machines {
			if machine.Host == source && machine.BlockedReason != "" {
				reason = errors.New(machine.BlockedReason)
			}
		}
		if reason = cmp.Or(view.CheckVoterMajority(), reason); reason.Error() != previous && ctx.Err() == nil {
			observe(reason)
			previous = reason.Error()
		}
		return reason
	})
}
