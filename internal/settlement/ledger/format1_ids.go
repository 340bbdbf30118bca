package ledger

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// keyRejectedPost, debtor, ID: in format 1, the pb.RequestRecord of a rejected post.
const keyRejectedPost = 'p'

// getUsedID is History.GetID, but also finds the IDs that format 1 holds only in history keys.
func (l *Ledger) getUsedID(key machine.IDKey, kind byte, owner, id string) (machine.IDRecord, bool) {
	if record, isUsed := l.history.GetID(key); isUsed {
		return record, true
	}
	historyKind := byte(keyRequest)
	if kind == idObligation {
		if closed := loadMessage[pb.Obligation](l, l.buildKey(keyObligation, id, owner)); closed != nil {
			recordClosedObligation(l.history, closed, 0)
			return l.history.GetID(key)
		}
		historyKind = keyRejectedPost
	}
	stored := loadMessage[pb.RequestRecord](l, l.buildKey(historyKind, owner, id))
	if len(stored.GetCommandDigest()) == 0 {
		return machine.IDRecord{}, false
	}
	return machine.IDRecord{
		Digest: binary.LittleEndian.Uint64(stored.CommandDigest), Verdict: uint16(stored.Result.GetError().GetCode()),
	}, true
}
