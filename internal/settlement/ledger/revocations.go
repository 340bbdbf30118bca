package ledger

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// revokeToken stores token for the gateways.
func (l *Ledger) revokeToken(token *pb.RevokedToken) *pb.LedgerResult {
	if isAdded, err := l.revocations.AddEntry(token, l.version, l.timeMS); !isAdded {
		return &pb.LedgerResult{Error: err, Duplicate: err == nil}
	}
	if l.version >= machine.VersionDigestedRevocations {
		entryCount := uint64(len(l.revocations.ListEntries()))
		l.history.Put(l.buildKey(keyRevocation), binary.AppendUvarint(pb.Encode(token), entryCount))
	}
	return accepted
}

// selectRevocations returns the revocations that answer a status query. query is nil for another query.
func (l *Ledger) selectRevocations(query *pb.LedgerStatusQuery) []*pb.RevokedToken {
	if query == nil || query.AfterRevocationSequence == nil {
		return nil
	}
	return l.revocations.ListPage(*query.AfterRevocationSequence)
}

// checkUnreadRemovals refuses a write that gives a debt, funds or an account to a member whose removal follows
// readSequence. The write's gateway could not know of that removal, however long it was paused.
func (l *Ledger) checkUnreadRemovals(write *wire.Write, readSequence uint64) *pb.LedgerResult {
	var command pb.LedgerCommand
	// The execution reports a malformed command.
	_ = command.UnmarshalVT(write.Command)
	names := []string{
		write.Post.Debtor, write.Post.Creditor,
		command.GetPostTrade().GetParty(), command.GetPostTrade().GetCounterparty(),
		command.GetTransfer().GetPayee(), command.GetConfigureAccount().GetParticipant(),
	}
	for _, event := range command.GetAttest().GetEvents() {
		names = append(names, event.Participant)
	}
	for _, name := range names {
		if command.Rejection == nil && l.revocations.IsRemovedAfter(name, readSequence) {
			return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"participant=%q has just been removed on ledger=%d; repeat the write", name, l.config.ID)
		}
	}
	return nil
}
