package replica

// CheckProgress reports a member that is not known to be up to date. A member that is behind, or whose disk or state
// machine hangs, still answers heartbeats and knows its leader, but its group has no spare member.
func (n *Node) CheckProgress() error {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.CheckProgress(n.readClocks())
}
