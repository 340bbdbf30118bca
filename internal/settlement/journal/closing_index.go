package journal

import (
	"cmp"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A closing's bucket is given by the block of its sequence. Its tag has the offset within that block, a few bits of
// each party, which let a list skip most others' batches, and the remaining bits of the block.
const (
	sequenceBlockBits = 14
	partyBits         = 7
	partyMask         = 1<<partyBits - 1
	// closingCost is the cost of loading and sorting one entry.
	closingCost = 64
)

func getClosingTerm(sequence uint64, debtor, creditor uint32) uint64 {
	block := sequence >> sequenceBlockBits
	tag := (block>>bucketBits<<partyBits|uint64(debtor&partyMask))<<partyBits | uint64(creditor&partyMask)
	tag = tag<<sequenceBlockBits | sequence%(1<<sequenceBlockBits)
	return tag<<bucketBits | block%bucketCount
}

type closing struct{ sequence, cursor uint64 }

// loadClosings returns, by sequence, the closings after sinceCursor in the bucket of block that may match the filter.
func (v *ClosedView) loadClosings(block, sinceCursor uint64) ([]closing, error) {
	bucketNumber := block % bucketCount
	loaded, isLoaded := v.recentClosings[bucketNumber]
	if isLoaded {
		return loaded, nil
	}
	party, view := uint64(v.filter.Party&partyMask), v.closings.captureBucket(bucketNumber)
	if sinceCursor < view.storedCursor {
		v.cost += minBatchCost
	}
	err := view.visitEntries(v.history, sinceCursor, func(cursor, tag uint64) bool {
		rest := tag >> sequenceBlockBits
		if v.filter.Party == NoAccount || rest&partyMask == party || rest>>partyBits&partyMask == party {
			ownBlock := rest>>(2*partyBits)<<bucketBits | bucketNumber
			loaded = append(loaded, closing{ownBlock<<sequenceBlockBits | tag%(1<<sequenceBlockBits), cursor})
		}
		return true
	})
	slices.SortFunc(loaded, func(left, right closing) int { return cmp.Compare(left.sequence, right.sequence) })
	v.recentClosings[bucketNumber], v.cost = loaded, v.cost+closingCost*len(loaded)
	return loaded, err
}

// VisitClosedSince visits, by sequence, the obligations from firstSequence to
// lastSequence, which must have been assigned, that closed after sinceCursor. It calls
// advanceTo with ascending sequences, before each step, and stops if that returns false.
func (v *ClosedView) VisitClosedSince(
	sinceCursor, firstSequence, lastSequence uint64, advanceTo func(sequence uint64) bool, visit func(*pb.Obligation),
) error {
	if v.closings.buckets == nil {
		return nil
	}
	v.recentClosings = map[uint64][]closing{}
	matchesByCursor := map[uint64]map[uint64]*pb.Obligation{}
	for start := firstSequence; start <= lastSequence && advanceTo(start); {
		block := start >> sequenceBlockBits
		end := min((block+1)<<sequenceBlockBits, lastSequence+1)
		closings, err := v.loadClosings(block, sinceCursor)
		if err != nil {
			return err
		}
		first, _ := slices.BinarySearchFunc(closings, start, func(candidate closing, sequence uint64) int {
			return cmp.Compare(candidate.sequence, sequence)
		})
		for _, next := range closings[first:] {
			if next.sequence >= end {
				break
			}
			if !advanceTo(next.sequence) {
				return nil
			}
			if matchesByCursor[next.cursor] == nil {
				matchesByCursor[next.cursor], err = v.readMatches(next.cursor, start, end)
				if err != nil {
					return err
				}
			}
			if closed := matchesByCursor[next.cursor][next.sequence]; closed != nil {
				visit(closed)
			}
		}
		clear(matchesByCursor)
		start = end
	}
	return nil
}

// readMatches returns, by sequence from start to before end, the matches that closed at cursor.
func (v *ClosedView) readMatches(cursor, start, end uint64) (map[uint64]*pb.Obligation, error) {
	batch, _, err := v.readAccountBatch(v.filter.Party, cursor)
	if err != nil {
		return nil, err
	}
	matches := map[uint64]*pb.Obligation{}
	return matches, v.visitMatches(batch, func(reader *Reader, o *Obligation) bool {
		if start <= o.Sequence && o.Sequence < end {
			matches[o.Sequence], v.cost = v.renderer.buildObligation(reader, o), v.cost+eventCost/4
		}
		return true
	})
}
