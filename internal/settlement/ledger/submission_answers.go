package ledger

import (
	"cmp"
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// keyAnswer, submission ID: the time of the first pb.RecordAnswersCommand with that ID, as 8 bytes.
	keyAnswer = 'w'
	// keySettlement, submission ID: the first pb.SettlementRecord with that ID, as one byte and 8 for each digest.
	keySettlement = 'z'
	// keyRefund, cycle ID: the finished_at_ms of the first pb.RefundRecord with that ID, as 8 bytes.
	keyRefund = 'Z'
	// idRefund replaces keyRefund from machine.VersionDurableRefunds on. It is a kind of used ID, with that time as its digest.
	idRefund = 'R'
)

func (l *Ledger) recordAnswers(command *pb.RecordAnswersCommand) *pb.LedgerResult {
	if l.version < machine.VersionAnswerTimes {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
	value := binary.BigEndian.AppendUint64(nil, uint64(l.timeMS))
	for _, id := range command.GetSubmissionIds() {
		l.storeFirstValue(keyAnswer, id, value)
	}
	for _, settlement := range command.GetSettlements() {
		encoded := []byte{1}
		for _, digest := range settlement.Digests {
			encoded = binary.BigEndian.AppendUint64(encoded, digest)
		}
		l.storeFirstValue(keySettlement, settlement.SubmissionId, encoded)
	}
	for _, conflict := range command.GetConflicts() {
		l.storeConflict(conflict)
	}
	if l.version >= machine.VersionRefundRecords {
		for _, refund := range command.GetRefunds() {
			l.storeRefund(refund)
		}
	}
	return accepted
}

func (l *Ledger) storeRefund(refund *pb.RefundRecord) {
	if l.version < machine.VersionDurableRefunds {
		l.storeFirstValue(keyRefund, refund.CycleId, binary.BigEndian.AppendUint64(nil, uint64(refund.FinishedAtMs)))
		return
	}
	key := machine.NewIDKey(idRefund, "", refund.CycleId)
	if _, isStored := l.history.GetID(key); !isStored {
		l.history.PutID(key, machine.IDRecord{Digest: uint64(refund.FinishedAtMs)})
	}
}

// storeFirstValue stores value if id is valid and has no key of kind.
func (l *Ledger) storeFirstValue(kind byte, id string, value []byte) {
	if key := l.buildKey(kind, id); swap.ValidateID("submission_id", id) == nil && l.history.Get(key) == nil {
		l.history.Put(key, value)
	}
}

// addSettlements sets IsSettled and SettledDigests in the record of each of ids that has a claimed leg.
func addSettlements(history machine.HistoryReader, ids []string, records []*pb.SubmissionRecord) error {
	for index, id := range ids {
		if !swap.HasLegInState(records[index], pb.LegClaimed) {
			continue
		}
		value, err := history.Get(appendKey(nil, keySettlement, id))
		if err != nil {
			return err
		}
		records[index].IsSettled = value != nil
		for offset := 1; offset+8 <= len(value); offset += 8 {
			records[index].SettledDigests = append(records[index].SettledDigests, binary.BigEndian.Uint64(value[offset:]))
		}
	}
	return nil
}

// addAnswerTimes sets AnsweredAtMs in the record of each of ids.
func addAnswerTimes(history machine.HistoryReader, ids []string, records []*pb.SubmissionRecord) error {
	for index, id := range ids {
		value, err := history.Get(appendKey(nil, keyAnswer, id))
		if err != nil {
			return err
		}
		if value != nil {
			records[index].AnsweredAtMs = int64(binary.BigEndian.Uint64(value))
		}
	}
	return nil
}

// addRefunds adds to result the record of each of cycleIDs that has one.
func addRefunds(history machine.HistoryReader, cycleIDs []string, result *pb.LedgerQueryResult) error {
	for _, cycleID := range cycleIDs {
		value, keyErr := history.Get(appendKey(nil, keyRefund, cycleID))
		used, isStored, idErr := history.GetID(machine.NewIDKey(idRefund, "", cycleID))
		if err := cmp.Or(keyErr, idErr); err != nil {
			return err
		}
		if value != nil {
			used.Digest, isStored = binary.BigEndian.Uint64(value), true
		}
		if isStored {
			result.Refunds = append(result.Refunds, &pb.RefundRecord{CycleId: cycleID, FinishedAtMs: int64(used.Digest)})
		}
	}
	return nil
}
