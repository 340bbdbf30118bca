package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// idMember is a kind of used ID: the cluster's ID and a member's name. Its digest is the highest removal_sequence of
// the name's notes. It takes no memory, so a ledger can know the members that have no account on it.
const idMember = 'm'

// From machine.VersionNoteRenewal on, a repeated note restarts its id_retention.

func (l *Ledger) noteMembers(notes *pb.MemberNotes) *pb.LedgerResult {
	if l.version < machine.VersionMemberNotes {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
	for _, name := range notes.Names {
		key := machine.NewIDKey(idMember, notes.ClusterId, name)
		record, isNoted := l.history.GetID(key)
		if !isNoted || record.Digest < notes.RemovalSequence || l.version >= machine.VersionNoteRenewal {
			l.history.PutID(key, machine.IDRecord{Digest: max(record.Digest, notes.RemovalSequence)})
		}
	}
	return accepted
}

func findMemberNotes(query *pb.MemberNotes, result *pb.LedgerQueryResult) historyStep {
	return func(history machine.HistoryReader) error {
		for _, name := range query.Names {
			record, isNoted, err := history.GetID(machine.NewIDKey(idMember, query.ClusterId, name))
			if err != nil {
				return err
			}
			if isNoted {
				notes := &pb.MemberNotes{RemovalSequence: record.Digest, Names: []string{name}}
				result.MemberNotes = append(result.MemberNotes, notes)
			}
		}
		return nil
	}
}
