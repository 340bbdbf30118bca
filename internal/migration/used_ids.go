package migration

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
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
	proto.Message
}](past machine.HistoryReader, kind byte, visit func(key string, message Message)) error {
	var decodeErr error
	err := past.Scan([]byte{kind}, []byte{kind + 1}, func(key, value []byte) bool {
		message := Message(new(T))
		if err := proto.Unmarshal(value, message); err != nil {
			decodeErr = fmt.Errorf("decode history key=%q: %w", key, err)
			return false
		}
		visit(string(key[1:]), message)
		return true
	})
	return cmp.Or(err, decodeErr)
}

// convertLedgerIDs copies a ledger's used IDs from its history keys, except those of closed obligations,
// which convertEvents records. Their retention starts at the conversion.
func convertLedgerIDs(past machine.HistoryReader, history machine.History, loader *ledger.Loader) error {
	importer := ledger.IDImporter{History: history}
	scanResults := func(kind byte, importResult func(owner, id string, digest uint64, code pb.ErrorCode)) error {
		return scanMessages(past, kind, func(key string, record *oldpb.RequestRecord) {
			owner, id, _ := strings.Cut(strings.TrimSuffix(key, "\x00"), "\x00")
			code := pb.ErrorCode(record.Result.GetError().GetCode())
			importResult(owner, id, binary.LittleEndian.Uint64(record.CommandDigest), code)
		})
	}
	// The present SubmissionRecord only adds fields to that of format 1.
	return cmp.Or(
		scanResults(keyRequest, importer.ImportRequest),
		scanResults(keyRejectedPost, importer.ImportRejectedPost),
		scanMessages(past, keySubmission, func(_ string, record *pb.SubmissionRecord) {
			importer.ImportSubmission(record)
			loader.LoadEndedSubmission(record)
		}),
	)
}
