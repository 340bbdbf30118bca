package core

import "go.etcd.io/raft/v3/raftpb"

// ReplayEntry applies the next entry of a log that no Core runs, such as that of a backup.
func (a *Applier) ReplayEntry(entry *raftpb.Entry) error {
	_, err := a.Run(newApplyTask(entry, nil))
	return err
}
