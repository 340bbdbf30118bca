package migration

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The first bytes of the history keys that hold used IDs in format 1.
const (
	keyObligation   = 'o'
	keyRejectedPost = 'p'
	keyRequest      = 'r'
	keySubmission   = 's'
)

// scanMessages visits the keys that start with kind, without that byte, and their decoded values.
func scanMessages[T any, Message interface {
	*T
	UnmarshalVT([]byte) error
}](past machine.HistoryReader, kind byte, visit func(key string, message Message)) error {
	var decodeErr error
	err := past.Scan([]byte{kind}, []byte{kind + 1}, func(key, value []byte) bool {
		message := Message(new(T))
		if err := message.UnmarshalVT(value); err != nil {
			decodeErr = fmt.Errorf("decode history key=%q: %w", key, err)
			return false
		}
		visit(string(key[1:]), message)
		return true
	})
	return cmp.Or(err, decodeErr)
}

// convertLedgerIDs copies a ledger's used IDs from its history keys. Their retention starts at the conversion.
func convertLedgerIDs(past machine.HistoryReader, history machine.History) error {
	importer := ledger.IDImporter{History: history}
	scanResults := func(kind byte, importResult func(owner, id string, digest uint64, code pb.ErrorCode)) error {
		return scanMessages(past, kind, func(key string, record *oldpb.RequestRecord) {
			owner, id, _ := strings.Cut(strings.TrimSuffix(key, "\x00"), "\x00")
			code := pb.ErrorCode(record.Result.GetError().GetCode())
			importResult(owner, id, binary.LittleEndian.Uint64(record.CommandDigest), code)
		})
	}
	// The present Obligation and SubmissionRecord only add fields to those of format 1.
	return cmp.Or(
		scanResults(keyRequest, importer.ImportRequest),
		scanResults(keyRejectedPost, importer.ImportRejectedPost),
		scanMessages(past, keyObligation, func(_ string, closed *pb.Obligation) { importer.ImportClosedObligation(closed) }),
		scanMessages(past, keySubmission, func(_ string, record *pb.SubmissionRecord) { importer.ImportSubmission(record) }),
	)
}

// convertShardIDs copies the IDs of clients' finished cycles. A history key has
// no_wait and the cycle's location, and the event stream has its legs.
func convertShardIDs(past machine.HistoryReader, history machine.History) error {
	firstCursor, noWaitIDs := uint64(math.MaxUint64), map[string]bool{}
	err := scanMessages(past, keySubmission, func(submissionID string, finished *oldpb.FinishedCycle) {
		if !strings.HasPrefix(submissionID, swap.FinderPrefix) {
			if firstCursor = min(firstCursor, finished.Cursor); finished.NoWait {
				noWaitIDs[submissionID] = true
			}
		}
	})
	if err != nil || firstCursor == math.MaxUint64 {
		return err
	}
	var decodeErr error
	err = past.ReadRecords(machine.StreamEvents, firstCursor-1, func(cursor uint64, record []byte) bool {
		// The present CycleBatch only adds fields to that of format 1.
		batch := &pb.CycleBatch{}
		if decodeErr = batch.UnmarshalVT(record); decodeErr != nil {
			return false
		}
		offset := 0
		for _, cycle := range batch.Cycles {
			coordinator.RecordSubmissionID(history, cycle, noWaitIDs[cycle.SubmissionId], cursor, uint32(offset))
			offset += protowire.SizeTag(1) + protowire.SizeBytes(cycle.SizeVT())
		}
		return true
	})
	return cmp.Or(err, decodeErr)
}
