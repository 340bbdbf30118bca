package archive

import (
	"crypto/sha256"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	// blockBytes is the decoded size at which a block ends. A member's statement decodes one block of each ledger.
	blockBytes = 128 << 10
	// recordBytes of blocks are stored together, because each record costs its ledger one commit.
	recordBytes = 1 << 20
	// indexPartBytes keeps each record of an index below the limit of a command.
	indexPartBytes = 4 << 20
)

// Writer encodes one ledger's day. Accounts are added in order of participant name.
type Writer struct {
	index *pb.ArchiveIndex
	// storeRecord returns the cursor of the stored record.
	storeRecord func(record []byte) (uint64, error)
	// account is the current part if hasAccount, without its entries and debts, which items holds encoded.
	account    pb.AccountStatement
	hasAccount bool
	items      []byte
	// block holds the encoded parts that entry describes, and record the blocks in unstored.
	block, record []byte
	entry         *pb.ArchiveBlockEntry
	unstored      []*pb.ArchiveLocation
	err           error
}

// NewWriter returns a writer that adds the blocks to index.
func NewWriter(index *pb.ArchiveIndex, storeRecord func(record []byte) (cursor uint64, err error)) *Writer {
	index.FormatVersion = FormatVersion
	return &Writer{index: index, storeRecord: storeRecord}
}

// StartAccount ends the previous account.
func (w *Writer) StartAccount(participant string, openingBalance, closingBalance int64) {
	w.finishPart()
	if len(w.block) >= blockBytes {
		w.finishBlock()
	}
	w.account = pb.AccountStatement{
		Participant: participant, OpeningBalance: openingBalance, ClosingBalance: closingBalance,
	}
	w.hasAccount = true
}

// AddEntry adds a copy of entry to the current account.
func (w *Writer) AddEntry(entry *pb.StatementEntry) {
	w.splitFullPart()
	w.items, _ = pb.AppendField(w.items, field.AccountStatementEntries, entry)
}

// AddUnpaid adds a copy of debt, and follows the current account's entries.
func (w *Writer) AddUnpaid(debt *pb.UnpaidDebt) {
	w.splitFullPart()
	w.items, _ = pb.AppendField(w.items, field.AccountStatementUnpaid, debt)
}

// splitFullPart continues the account in a new block if the current part fills one by itself.
func (w *Writer) splitFullPart() {
	if len(w.items) >= blockBytes {
		w.account.HasNextPart = true
		w.finishPart()
		w.finishBlock()
		w.account.PartIndex++
		w.account.HasNextPart, w.hasAccount = false, true
	}
}

func (w *Writer) finishPart() {
	if !w.hasAccount {
		return
	}
	if w.entry == nil {
		w.entry = &pb.ArchiveBlockEntry{FirstParticipant: w.account.Participant}
	}
	w.entry.LastParticipant, w.entry.HasNextPart = w.account.Participant, w.account.HasNextPart
	w.account.ProtoReflect().SetUnknown(w.items)
	w.block, _ = pb.AppendField(w.block, field.ArchiveBlockAccounts, &w.account)
	w.hasAccount, w.items = false, w.items[:0]
}

func (w *Writer) finishBlock() {
	if w.entry == nil {
		return
	}
	offset := len(w.record)
	w.record = getEncoder().EncodeAll(w.block, w.record)
	digest := sha256.Sum256(w.record[offset:])
	w.entry.Sha256, w.entry.Location = digest[:], w.addLocation(offset)
	w.index.Blocks, w.entry, w.block = append(w.index.Blocks, w.entry), nil, w.block[:0]
	if len(w.record) >= recordBytes {
		w.flushRecord()
	}
}

func (w *Writer) addLocation(offset int) *pb.ArchiveLocation {
	location := &pb.ArchiveLocation{Offset: uint32(offset), Size: uint32(len(w.record) - offset)}
	w.unstored = append(w.unstored, location)
	return location
}

func (w *Writer) flushRecord() {
	var cursor uint64
	if w.err == nil && len(w.record) > 0 {
		cursor, w.err = w.storeRecord(w.record)
	}
	for _, location := range w.unstored {
		location.Cursor = cursor
	}
	w.record, w.unstored = nil, nil
}

// FinishDay stores the remaining blocks and then the index, whose location and digest it sets in seal.
// It returns the first error of any store.
func (w *Writer) FinishDay(seal *pb.DaySeal) error {
	w.finishPart()
	w.finishBlock()
	w.flushRecord()
	content := pb.Encode(w.index)
	digest := sha256.Sum256(content)
	seal.IndexSha256 = digest[:]
	for part := range slices.Chunk(content, indexPartBytes) {
		w.record = part
		seal.IndexParts = append(seal.IndexParts, w.addLocation(0))
		w.flushRecord()
	}
	if len(seal.IndexParts) == 1 {
		seal.Index, seal.IndexParts = seal.IndexParts[0], nil
	}
	return w.err
}

// ListIndexParts returns the consecutive locations of the index that FinishDay has stored.
func ListIndexParts(seal *pb.DaySeal) []*pb.ArchiveLocation {
	if seal.Index != nil {
		return []*pb.ArchiveLocation{seal.Index}
	}
	return seal.IndexParts
}
