package journal

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxReadCost bounds the work of one page to some tens of milliseconds. Reading
	// a batch costs decodingFactor times the bytes that are decoded for it, and at least
	// minBatchCost, the size of a block. Building an event's message costs eventCost.
	maxReadCost    = 16 << 20
	minBatchCost   = 64 << 10
	eventCost      = 2 << 10
	decodingFactor = 4
	// minExtractCost is the cost of finding an extract.
	minExtractCost = 2 << 10
	// maxCachedBytes bounds the batches that one Lookup holds.
	maxCachedBytes = 64 << 20
)

// Source is the part of history that both Apply and queries can read.
type Source interface {
	GetID(key machine.IDKey) (record machine.IDRecord, isFound bool, err error)
	Get(key []byte) ([]byte, error)
	GetRecord(stream machine.Stream, cursor uint64) ([]byte, error)
}

// applySource adapts the history of the current entry, which reports its failures itself.
type applySource struct{ history machine.History }

func (s applySource) Get(key []byte) ([]byte, error) { return s.history.Get(key), nil }

func (s applySource) GetID(key machine.IDKey) (record machine.IDRecord, isFound bool, err error) {
	record, isFound = s.history.GetID(key)
	return record, isFound, nil
}

func (s applySource) GetRecord(stream machine.Stream, cursor uint64) ([]byte, error) {
	return s.history.GetRecord(stream, cursor), nil
}

// Lookup finds single items by the cursors of their batches. An item that has
// expired is reported like an unknown one. It is not safe for concurrent use.
type Lookup struct {
	Source   Source
	renderer Renderer
	claims   claimIndex
	// extracts is nil in Apply, which reads only replicated data.
	extracts machine.ExtractReader
	// writer is nil outside Apply.
	writer *Writer
	// batches holds, by cursor, a reader after the last item that was found. Items
	// are mostly looked up in the order of their records, so searches are short.
	batches     map[uint64]*Reader
	cachedBytes int
	// claimBlocks is indexed by the first ID of each block.
	claimBlocks map[SubmissionID]*claimBlock
	// cost is the work so far, in the unit of maxReadCost.
	cost           int
	lastReadCursor uint64
}

// GetLookup returns a Lookup for the current entry, whose own records it includes.
// The result is valid until the next record. It answers equally on every replica.
func (w *Writer) GetLookup() *Lookup {
	if w.lookup == nil {
		w.lookup = &Lookup{Source: applySource{w.history}, writer: w, renderer: Renderer{Ledger: w.ledger}}
	}
	w.lookup.renderer.Names, w.lookup.claims = w.names, w.claims
	return w.lookup
}

// getReader returns a reader at some record of the batch at cursor, which has none if it has expired.
func (l *Lookup) getReader(cursor uint64) (*Reader, error) {
	reader := l.batches[cursor]
	if reader != nil {
		return reader, nil
	}
	reader = new(Reader)
	if l.writer != nil && cursor == l.writer.cursor {
		reader.Reset(l.writer.encoder.GetBatch())
		return reader, nil
	}
	batch, err := l.readBatch(cursor)
	l.cachedBytes += cap(batch)
	if l.batches == nil || l.cachedBytes > maxCachedBytes {
		l.batches, l.cachedBytes = map[uint64]*Reader{}, cap(batch)
	}
	reader.Reset(batch)
	if err == nil {
		l.batches[cursor] = reader
	}
	return reader, err
}

func (l *Lookup) readBatch(cursor uint64) ([]byte, error) {
	if cursor == 0 {
		return nil, nil
	}
	batch, err := l.Source.GetRecord(machine.StreamEvents, cursor)
	// The batches between this one and the last are taken to have its size. Those in one block are decoded once.
	distance := int(min(max(cursor, l.lastReadCursor)-min(cursor, l.lastReadCursor), minBatchCost))
	decodedBytes := max(len(batch), min(distance*len(batch), minBatchCost))
	// Each page of a large batch reads all of it, so the batch must leave the page a budget for its items.
	l.cost, l.lastReadCursor = l.cost+min(max(decodingFactor*decodedBytes, minBatchCost), maxReadCost/2), cursor
	return batch, err
}

// readAccountBatch returns the extract of account at cursor, or else the result of readBatch. account may be NoAccount.
func (l *Lookup) readAccountBatch(account uint32, cursor uint64) (batch []byte, isExtract bool, err error) {
	if extract := l.getExtract(account, cursor); extract != nil {
		return extract, true, nil
	}
	batch, err = l.readBatch(cursor)
	return batch, false, err
}

func (l *Lookup) getExtract(account uint32, cursor uint64) []byte {
	if l.extracts == nil || account == NoAccount || cursor == 0 {
		return nil
	}
	extract := l.extracts.GetExtract(account, cursor)
	if extract != nil {
		l.chargeExtract(extract)
	}
	return extract
}

func (l *Lookup) chargeExtract(extract []byte) {
	l.cost += min(minExtractCost+len(extract), maxReadCost/2)
}

// searchBatch visits each record of the batch at cursor once, in a rotated order, until visit returns false.
func (l *Lookup) searchBatch(cursor uint64, visit func(*Reader) bool) error {
	reader, err := l.getReader(cursor)
	if err != nil {
		return err
	}
	startOffset := reader.records.Offset
	for reader.ReadRecord() {
		if !visit(reader) {
			return reader.GetError()
		}
	}
	if err := reader.GetError(); err != nil {
		return err
	}
	reader.Reset(reader.records.Data)
	for reader.records.Offset < startOffset && reader.ReadRecord() && visit(reader) {
	}
	return reader.GetError()
}

// visitObligations decodes the current record of reader, and visits each obligation in it with the amount that
// the record pays. The arguments of visit are valid only during the call.
func (r *Renderer) visitObligations(reader *Reader, visit func(o *Obligation, paid int64)) {
	switch reader.Kind {
	case KindObligation:
		reader.DecodeObligation(&r.change)
		visit(&r.change.Obligation, r.change.Paid)
	case KindLeg:
		reader.DecodeLeg(&r.leg)
		reader.DecodeAllocations(&r.leg)
		for index := range r.leg.Allocations {
			if allocation := &r.leg.Allocations[index]; r.leg.State == pb.LegClaimed {
				visit(&allocation.Obligation, allocation.Amount)
			} else {
				visit(&allocation.Obligation, 0)
			}
		}
	default:
	}
}

// buildObligation returns the message of an obligation in the current record of reader.
func (r *Renderer) buildObligation(reader *Reader, o *Obligation) *pb.Obligation {
	message := &pb.Obligation{}
	// The renderer's own output is well formed.
	_ = message.UnmarshalVT(r.appendObligation(make([]byte, 0, 128), reader.Payer, reader.Payee, o, reader.TimeMS))
	return message
}

// ObligationKey names an obligation by its debtor's account number and its ID.
type ObligationKey struct {
	Debtor uint32
	ID     string
}

// FindClosedObligation returns the obligation of debtor that the batch at cursor closed, or nil.
func (l *Lookup) FindClosedObligation(cursor uint64, debtor uint32, id string) (found *pb.Obligation, err error) {
	key := ObligationKey{debtor, id}
	closed, err := l.FindClosedObligations(cursor, debtor, []ObligationKey{key})
	return closed[key], err
}

// FindClosedObligations returns those obligations of keys that the batch at cursor closed, in one pass over it.
// party is the debtor or the creditor of each, or NoAccount.
func (l *Lookup) FindClosedObligations(
	cursor uint64, party uint32, keys []ObligationKey,
) (map[ObligationKey]*pb.Obligation, error) {
	found, missing, debtors := map[ObligationKey]*pb.Obligation{}, map[ObligationKey]bool{}, map[uint32]bool{}
	for _, key := range keys {
		missing[key], debtors[key.Debtor] = true, true
	}
	visit := func(reader *Reader) bool {
		if debtors[reader.Payer] {
			l.renderer.visitObligations(reader, func(o *Obligation, _ int64) {
				if key := (ObligationKey{reader.Payer, o.ID}); o.IsClosed && missing[key] {
					closed := l.renderer.buildObligation(reader, o)
					found[ObligationKey{reader.Payer, closed.Id}] = closed
					delete(missing, key)
				}
			})
		}
		return len(missing) > 0
	}
	extract := l.getExtract(party, cursor)
	if extract == nil {
		return found, l.searchBatch(cursor, visit)
	}
	var reader Reader
	for reader.Reset(extract); reader.ReadRecord() && visit(&reader); {
	}
	return found, reader.GetError()
}

// FindClaimCursor returns the cursor of the last batch that claimed a leg of a finder's submission, or 0.
func (l *Lookup) FindClaimCursor(submissionID string) (uint64, error) {
	return l.findClaimCursor(SplitSubmissionID(submissionID))
}

// FindClaimedSubmission returns the record of a submission whose legs on this
// ledger were all claimed by one entry, or nil. The journal indexes a finder's
// submissions. For a client's, clientCursor is the cursor of that entry.
func (l *Lookup) FindClaimedSubmission(submissionID string, clientCursor uint64) (*pb.SubmissionRecord, error) {
	cursor := clientCursor
	if strings.HasPrefix(submissionID, swap.FinderPrefix) {
		var err error
		if cursor, err = l.FindClaimCursor(submissionID); err != nil {
			return nil, err
		}
	}
	records, err := l.FindClaimedSubmissions(cursor, []string{submissionID})
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// FindClaimedSubmissions returns, for each of submissionIDs, the record of its legs on this ledger
// that the batch at cursor claimed, or nil. It makes one pass over the batch.
func (l *Lookup) FindClaimedSubmissions(cursor uint64, submissionIDs []string) ([]*pb.SubmissionRecord, error) {
	swaps := make(map[SubmissionID]*pb.SwapRecord, len(submissionIDs))
	for _, id := range submissionIDs {
		swaps[SplitSubmissionID(id)] = &pb.SwapRecord{}
	}
	incompleteCount := len(swaps)
	var buildErr error
	err := l.searchBatch(cursor, func(reader *Reader) bool {
		if reader.Kind != KindLeg {
			return true
		}
		id, state := reader.PeekLeg()
		if state != pb.LegClaimed || swaps[id] == nil {
			return true
		}
		var event *pb.LedgerEvent
		event, buildErr = l.renderer.BuildEvent(reader)
		claimed, leg := swaps[id], event.GetLeg()
		claimed.Terms = leg.GetTerms()
		claimed.Legs = append(claimed.Legs, &pb.LegRecord{Leg: leg.GetLeg(), Status: leg.GetStatus()})
		if len(claimed.Legs) == bytes.Count(l.renderer.leg.Terms.GetLedgers(), []byte{byte(l.renderer.Ledger)}) {
			incompleteCount--
		}
		return buildErr == nil && incompleteCount > 0
	})
	if err := cmp.Or(err, buildErr); err != nil {
		return nil, err
	}
	records := make([]*pb.SubmissionRecord, len(submissionIDs))
	for index, id := range submissionIDs {
		if claimed := swaps[SplitSubmissionID(id)]; len(claimed.Legs) > 0 {
			slices.SortFunc(claimed.Legs, func(left, right *pb.LegRecord) int {
				return cmp.Compare(left.Status.LegIndex, right.Status.LegIndex)
			})
			records[index] = &pb.SubmissionRecord{SubmissionId: strings.Clone(id), Swaps: []*pb.SwapRecord{claimed}}
		}
	}
	return records, nil
}
