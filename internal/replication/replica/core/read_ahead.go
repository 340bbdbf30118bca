package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage"
)

// readAheadBytes covers a follower's window, and the append that exceeds it.
const readAheadBytes = maxInflightBytes + 3*maxAppendBytes

// ReadAhead caches the entries that the Core will send in reply to the messages of one follower. The driver calls it
// before Receive, and concurrently with the Core, which would otherwise serve nobody while it read them from disk.
func ReadAhead(store *storage.Store, messages []Message) error {
	for position := len(messages) - 1; position >= 0; position-- {
		response := messages[position].Raft
		if response.GetType() != raftpb.MsgAppResp {
			continue
		}
		index := response.GetIndex()
		if response.GetReject() {
			index = response.GetRejectHint()
		}
		if err := store.Log.ReadAhead(index, readAheadBytes); err != nil {
			return fmt.Errorf("read Raft log after index=%d: %w", index, err)
		}
		return nil
	}
	return nil
}
