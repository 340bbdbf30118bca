package journal

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
)

const (
	// MaxSplitBytes bounds a batch of a Splitter, whose offsets have 32 bits.
	MaxSplitBytes = 256 << 20
	// maxSplitAccountCount bounds what a malformed account number can allocate.
	maxSplitAccountCount = 1 << 28
)

// Splitter turns consecutive batches into extracts, in the order of accounts. An extract is a batch that has only the
// records of one account. Its Header has only TimeMS and BaseSequence, and it has no requests. The zero value is empty.
type Splitter struct {
	batches []splitBatch
	scopes  []splitScope
	// records has an element for each party of each record.
	records []splitRecord
	// recordCounts is indexed by account.
	recordCounts []uint32
}

type splitBatch struct {
	cursor uint64
	data   []byte
	// header is the start of the batch's extracts.
	header []byte
}

// byteRange is a part of a batch.
type byteRange struct{ start, end uint32 }

// sharedKindCount is the number of kinds from kindPrefix on.
const sharedKindCount = kindTime - kindPrefix + 1

// splitScope is a run of records with equal shared values.
type splitScope struct {
	batchIndex uint32
	// bodies locates, by kind less kindPrefix, the last body of that kind. It is zero if there has been none.
	bodies [sharedKindCount]byteRange
}

type splitRecord struct {
	byteRange
	account, scopeIndex uint32
}

// AddBatch takes a batch of at most MaxSplitBytes, which must not change until VisitExtracts has returned.
func (s *Splitter) AddBatch(cursor uint64, batch []byte) error {
	var reader Reader
	reader.Reset(batch)
	encoder := Encoder{}
	encoder.BeginBatch(Header{TimeMS: reader.Header.TimeMS, BaseSequence: reader.Header.BaseSequence})
	scope, hasNewScope := splitScope{batchIndex: uint32(len(s.batches))}, true
	s.batches = append(s.batches, splitBatch{cursor: cursor, data: batch, header: encoder.GetBatch()})
	for d := &reader.records; d.HasMore(); {
		start := uint32(d.Offset)
		kind := Kind(d.ReadUint8())
		body := flat.Decoder{Data: d.ReadBytes()}
		record := splitRecord{byteRange: byteRange{start, uint32(d.Offset)}}
		if kind >= kindPrefix && kind <= kindTime {
			scope.bodies[kind-kindPrefix], hasNewScope = locateSharedBody(kind, body, record.end), true
			continue
		}
		if kind == KindPaused {
			continue
		}
		if hasNewScope {
			s.scopes, hasNewScope = append(s.scopes, scope), false
		}
		payer := body.ReadUint()
		payee := payer
		if kind != KindAccount && kind != KindAccountOpened {
			payee = body.ReadUint()
		}
		if kind == KindEvent && payer == NoAccount {
			continue
		}
		if body.IsMalformed() || max(payer, payee) >= maxSplitAccountCount {
			return ErrMalformed
		}
		record.scopeIndex = uint32(len(s.scopes) - 1)
		s.addRecord(record, uint32(payer))
		if payee != payer {
			s.addRecord(record, uint32(payee))
		}
	}
	return reader.GetError()
}

// locateSharedBody takes the body that precedes end. The result omits the request that may follow an actor.
func locateSharedBody(kind Kind, body flat.Decoder, end uint32) byteRange {
	start := end - uint32(len(body.Data))
	if kind == kindActor && body.HasMore() {
		_, _ = body.ReadBytes(), body.ReadBytes()
		end = min(end, start+uint32(body.Offset))
	}
	return byteRange{start, end}
}

func (s *Splitter) addRecord(record splitRecord, account uint32) {
	record.account = account
	s.records = append(s.records, record)
	if missingCount := int(account) + 1 - len(s.recordCounts); missingCount > 0 {
		s.recordCounts = append(s.recordCounts, make([]uint32, missingCount)...)
	}
	s.recordCounts[account]++
}

// sortRecords is a stable counting sort by account. It overwrites recordCounts.
func (s *Splitter) sortRecords() []splitRecord {
	sorted, nextIndexes, total := make([]splitRecord, len(s.records)), s.recordCounts, uint32(0)
	for account, count := range nextIndexes {
		nextIndexes[account], total = total, total+count
	}
	for _, record := range s.records {
		sorted[nextIndexes[record.account]] = record
		nextIndexes[record.account]++
	}
	return sorted
}

// VisitExtracts visits the extracts by account and then by cursor, until visit fails, and empties the Splitter.
// extract is valid only during the call.
func (s *Splitter) VisitExtracts(visit func(account uint32, cursor uint64, extract []byte) error) error {
	// Each record is a cache miss, so a group of them is prefetched.
	const groupSize = 32
	defer func() { *s = Splitter{scopes: s.scopes[:0], records: s.records[:0]} }()
	var (
		prefetcher compact.Prefetcher
		extract    []byte
		// account and current describe extract, unless that is empty.
		account uint32
		current splitScope
	)
	for group := range slices.Chunk(s.sortRecords(), groupSize) {
		for _, record := range group {
			compact.PrefetchEnds(&prefetcher, s.batches[s.scopes[record.scopeIndex].batchIndex].data[record.start:record.end])
		}
		prefetcher.Flush()
		for _, record := range group {
			scope := &s.scopes[record.scopeIndex]
			batch := &s.batches[scope.batchIndex]
			if len(extract) > 0 && (record.account != account || scope.batchIndex != current.batchIndex) {
				if err := visit(account, s.batches[current.batchIndex].cursor, extract); err != nil {
					return err
				}
				extract = extract[:0]
			}
			if len(extract) == 0 {
				extract, account, current = append(extract, batch.header...), record.account, splitScope{batchIndex: scope.batchIndex}
			}
			extract = appendScopedRecord(extract, batch.data, record.byteRange, scope, &current)
		}
	}
	if len(extract) == 0 {
		return nil
	}
	return visit(account, s.batches[current.batchIndex].cursor, extract)
}

// appendScopedRecord appends a record of batch, after those values of scope that it needs and that current lacks.
func appendScopedRecord(extract, batch []byte, record byteRange, scope, current *splitScope) []byte {
	isLeg := Kind(batch[record.start]) == KindLeg
	for index, body := range &scope.bodies {
		kind := kindPrefix + Kind(index)
		if body != current.bodies[index] && (isLeg || kind != kindPrefix && kind != kindSchedule) {
			extract = appendString(append(extract, byte(kind)), aliasString(batch[body.start:body.end]))
			current.bodies[index] = body
		}
	}
	return append(extract, batch[record.start:record.end]...)
}
