package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ChangeCluster applies change to a copy of the cluster file, stores the result and makes it a.Config. On separate
// machines, those that answer have it on return. change may run more than once, and must derive its result from its
// argument. description names the change in the operators' log.
func (a *Access) ChangeCluster(ctx context.Context, description string, change func(*config.Cluster) error) error {
	if !a.IsLocal() {
		return a.changeAdoptedState(ctx, description, func(next *machines.State) error { return change(next.Cluster) })
	}
	changed := a.Config.Clone()
	if err := change(changed); err != nil {
		return err
	}
	return a.changeLocalFile(changed, func() error { return nil })
}

// changeLocalFile calls prepare and saves changed, unless another command has changed the cluster file since it was read.
// That change would be lost.
func (a *Access) changeLocalFile(changed *config.Cluster, prepare func() error) error {
	unlock, err := a.layout.lockClusterFile()
	if err != nil {
		return err
	}
	defer unlock()
	content, err := os.ReadFile(a.ClusterFile)
	if err != nil {
		return err
	}
	if !bytes.Equal(content, a.clusterFileContent) {
		return fmt.Errorf("another command has changed %s, and this one has changed nothing; repeat it afterwards",
			a.ClusterFile)
	}
	if err := prepare(); err != nil {
		return err
	}
	if err := changed.Save(a.ClusterFile); err != nil {
		return err
	}
	a.Config = changed
	a.network.SetCluster(changed)
	a.clusterFileContent, err = os.ReadFile(a.ClusterFile)
	return err
}

func (l layout) lockClusterFile() (unlock func(), err error) {
	directory, err := os.Open(l.getDirectory())
	if err != nil {
		return nil, err
	}
	unlock = func() {
		// A child that another goroutine has just forked shares the lock until its exec, so closing would not release it.
		_ = syscall.Flock(int(directory.Fd()), syscall.LOCK_UN)
		_ = directory.Close()
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		unlock()
		return nil, fmt.Errorf("lock directory %s: %w", directory.Name(), err)
	}
	return unlock, nil
}

// changeAdoptedState is changeState for a change that must reach every node.
func (a *Access) changeAdoptedState(ctx context.Context, description string, change func(*machines.State) error) error {
	if err := a.store.GetState().CheckAdopted(); err != nil {
		return err
	}
	if err := a.storeEdit(ctx); err != nil {
		return err
	}
	return a.changeState(ctx, description, change)
}

// changeState makes the voters decide a change, and delivers it to the machines that answer.
func (a *Access) changeState(ctx context.Context, description string, change func(*machines.State) error) error {
	if err := a.machines.ChangeState(ctx, a.buildMutation(description, change)); err != nil {
		return err
	}
	_, err := a.deliverState(ctx)
	return err
}

// deliverState updates a.Config, and each machine that has joined and answers.
func (a *Access) deliverState(ctx context.Context) (*machines.View, error) {
	defer a.adoptStoredState()
	view, err := a.machines.PollJoinedMachines(ctx)
	if err == nil {
		a.machines.DeliverState(ctx, view, nil)
	}
	return view, err
}

func (a *Access) buildMutation(description string, change func(*machines.State) error) machines.Mutation {
	return func(next *machines.State) (*pb.OperatorAction, error) {
		return a.machines.NewAction("%s", description), change(next)
	}
}

// storeEdit decides the operator's cluster file, if it was edited by hand.
func (a *Access) storeEdit(ctx context.Context) error {
	if rejected := a.ClusterFile + rejectedEditSuffix; isRegularFile(rejected) {
		return fmt.Errorf("the cluster changed its file while you edited it; repeat the edit in %s, and delete %s", a.ClusterFile, rejected)
	}
	base, edited, err := a.store.readClusterFile()
	if err != nil || edited == nil {
		return err
	}
	if err := base.CheckAdopted(); err != nil {
		return err
	}
	if err := validateEdit(base, edited); err != nil {
		return fmt.Errorf("%s: %w", a.ClusterFile, err)
	}
	return a.changeState(ctx, "edited the cluster file", func(next *machines.State) error {
		if !bytes.Equal(next.ClusterFile, base.ClusterFile) {
			return fmt.Errorf("the cluster changed its file while you edited it; %s%s has the edit", a.ClusterFile, rejectedEditSuffix)
		}
		next.Cluster = edited
		return nil
	})
}

// validateEdit refuses what needs the checks of another command.
func validateEdit(base *machines.State, edited *config.Cluster) error {
	if edited.ID != base.Cluster.ID {
		return fmt.Errorf("cluster_id=%s: expected %s", edited.ID, base.Cluster.ID)
	}
	if err := base.Cluster.Settings.ValidateChange(edited.Settings); err != nil {
		return err
	}
	for _, node := range edited.Nodes {
		previous := base.FindNode(node.ID)
		if node.Generation != previous.Generation || node.GetHost() != previous.GetHost() {
			return fmt.Errorf(`node %s: expected generation=%d on host %s; use "cervane node move" or "cervane node replace"`,
				node.ID, previous.Generation, previous.GetHost())
		}
	}
	for _, host := range base.ListHosts() {
		if _, isListed := edited.GetMachine(host); !isListed && base.HasJoined(host) {
			return fmt.Errorf(`machine %s is missing; use "cervane machine remove"`, host)
		}
	}
	return edited.Settings.Validate()
}
