package journal

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// claimBlockBits makes a block's value at most about 3 KB.
	claimBlockBits = 10
	// maxPendingClaims bounds the linear search of a look-up to a few microseconds.
	maxPendingClaims = 4096
	// usualRunBytes suits a busy ledger, whose pending claims are spread over about 100 blocks.
	usualRunBytes = 256
	// maxCachedClaimBlocks take 2 MiB, and cover the cycles that a shard can have in flight.
	maxCachedClaimBlocks = 256
)

// claimIndex maps a finder's submission ID to the batch that claimed its legs.
// A finder numbers its submissions densely, so one key covers a block of them.
// Its slices are never overwritten, so a copy may share them.
type claimIndex struct {
	prefixes []string
	// pending holds the claims that are in no block yet.
	pending []claim
}

type claim struct {
	number      int64
	cursor      uint64
	prefixIndex int
}

func (x *claimIndex) addClaim(id SubmissionID, cursor uint64) {
	prefixIndex := slices.Index(x.prefixes, id.Prefix)
	if prefixIndex < 0 {
		prefixIndex, x.prefixes = len(x.prefixes), append(x.prefixes, strings.Clone(id.Prefix))
	}
	x.pending = append(x.pending, claim{number: id.Number, cursor: cursor, prefixIndex: prefixIndex})
}

func buildClaimKey(id SubmissionID) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{keyClaims}, uint64(id.Number>>claimBlockBits)), id.Prefix...)
}

// storeIfFull appends the pending claims to their blocks. A block is a series
// of runs: a count, and for each claim a cursor difference and its number's low bits.
func (x *claimIndex) storeIfFull(history machine.History) {
	if len(x.pending) < maxPendingClaims {
		return
	}
	type run struct {
		first      claim
		count      int
		lastCursor uint64
		entries    []byte
	}
	var runs []*run
	var current *run
	runByBlock := map[claim]*run{}
	for _, next := range x.pending {
		block := claim{number: next.number >> claimBlockBits << claimBlockBits, prefixIndex: next.prefixIndex}
		if current == nil || current.first != block {
			current = runByBlock[block]
			if current == nil {
				current = &run{first: block, entries: make([]byte, 0, usualRunBytes)}
				runByBlock[block], runs = current, append(runs, current)
			}
		}
		current.entries = appendUint(appendUint(current.entries, next.cursor-current.lastCursor),
			next.number-block.number)
		current.count, current.lastCursor = current.count+1, next.cursor
	}
	for _, stored := range runs {
		key := buildClaimKey(SubmissionID{Prefix: x.prefixes[stored.first.prefixIndex], Number: stored.first.number})
		history.Put(key, append(appendUint(history.Get(key), stored.count), stored.entries...))
	}
	*x = claimIndex{pending: make([]claim, 0, maxPendingClaims+maxPendingClaims/4)}
}

// claimBlock holds, for each number of a block, the cursor of its last claim or 0.
type claimBlock [1 << claimBlockBits]uint64

// readStoredClaims returns the block of id without the pending claims.
func readStoredClaims(source Source, id SubmissionID) (*claimBlock, error) {
	value, err := source.Get(buildClaimKey(id))
	d, block := flat.Decoder{Data: value}, new(claimBlock)
	for d.HasMore() {
		for count, cursor := d.ReadUint(), uint64(0); count > 0 && d.HasMore(); count-- {
			cursor += d.ReadUint()
			block[d.ReadUint()%uint64(len(block))] = cursor
		}
	}
	return block, cmp.Or(err, getDecodingError(&d))
}

// findClaimCursor returns the cursor of the last claim of id, or 0.
func (l *Lookup) findClaimCursor(id SubmissionID) (uint64, error) {
	pending := l.claims.pending
	for index := len(pending) - 1; index >= 0; index-- {
		if candidate := &pending[index]; candidate.number == id.Number &&
			l.claims.prefixes[candidate.prefixIndex] == id.Prefix {
			return candidate.cursor, nil
		}
	}
	first := SubmissionID{Prefix: id.Prefix, Number: id.Number >> claimBlockBits << claimBlockBits}
	block := l.claimBlocks[first]
	if block == nil {
		var err error
		block, err = readStoredClaims(l.Source, id)
		if err != nil {
			return 0, err
		}
		if l.claimBlocks == nil || len(l.claimBlocks) == maxCachedClaimBlocks {
			l.claimBlocks = map[SubmissionID]*claimBlock{}
		}
		l.claimBlocks[SubmissionID{Prefix: strings.Clone(id.Prefix), Number: first.Number}] = block
	}
	return block[id.Number-first.Number], nil
}
