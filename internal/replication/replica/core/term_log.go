package core

import "go.etcd.io/raft/v3/raftpb"

// termLog holds one position for each term of the member's log, from the term at the commit index on. Each but the
// first is the start of its term. Unlike the store, it covers the entries that are not durable yet.
type termLog []logPosition

// appendEntries takes entries that replace the log from their first index on.
func (l *termLog) appendEntries(entries []*raftpb.Entry) {
	for (*l)[len(*l)-1].index >= entries[0].GetIndex() {
		*l = (*l)[:len(*l)-1]
	}
	for _, entry := range entries {
		if entry.GetTerm() != (*l)[len(*l)-1].term {
			*l = append(*l, logPosition{term: entry.GetTerm(), index: entry.GetIndex()})
		}
	}
}

// getCommittedPosition returns the position of the last committed entry, and discards the terms before it.
func (c *Core) getCommittedPosition() logPosition {
	commitIndex := c.hardState.GetCommit()
	for len(c.terms) > 1 && c.terms[1].index <= commitIndex {
		c.terms = c.terms[1:]
	}
	return logPosition{term: c.terms[0].term, index: commitIndex}
}
