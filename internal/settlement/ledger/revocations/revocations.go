// Package revocations is a ledger's table of revoked tokens, token epochs and removed members. The ledger stores them
// for the gateways, which keep no state and read the table in order of sequence.
//
// Invariant: query results and snapshots share the list of entries, so no element of it is ever overwritten.
package revocations

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxUnnumberedEntries bounds the list before version 4, which a gateway can only read whole.
	maxUnnumberedEntries = 100_000
	// expirySlackMS keeps an entry past its token's expiry, because the gateway that checks the expiry has another clock.
	expirySlackMS = 3_600_000
	// entriesPerPurge entries separate the passes that drop the obsolete ones from a longer list.
	entriesPerPurge = 1024
	// pageSize keeps a page below 2 MB.
	pageSize = 2000
)

// Table holds the entries. The zero value is empty.
type Table struct {
	entries []*pb.RevokedToken
	// index is derived from entries, from machine.VersionNumberedRevocations on.
	index index
}

type index struct {
	// latestEntries has the last entry with each ID. Only its epoch, expiry and sequence are current.
	latestEntries map[string]*pb.RevokedToken
	// removals has the sequence of each member's latest removal, of which lastRemovalSequence is the highest.
	removals                          map[string]uint64
	lastSequence, lastRemovalSequence uint64
}

func (x *index) addEntry(entry *pb.RevokedToken) {
	if x.latestEntries == nil {
		x.latestEntries, x.removals = map[string]*pb.RevokedToken{}, map[string]uint64{}
	}
	x.latestEntries[entry.TokenId], x.lastSequence = entry, entry.Sequence
	if entry.RemovedMember != "" {
		x.removals[entry.RemovedMember], x.lastRemovalSequence = entry.Sequence, entry.Sequence
	}
}

// Compare orders two entries with one ID: the greater one supersedes the other. nil precedes every unexpired entry.
func Compare(left, right *pb.RevokedToken) int {
	return cmp.Or(cmp.Compare(left.GetEpoch(), right.GetEpoch()), cmp.Compare(left.GetExpiresAtMs(), right.GetExpiresAtMs()))
}

// LoadTable returns the table whose ListEntries returned entries in version.
func LoadTable(entries []*pb.RevokedToken, version uint8) Table {
	table := Table{entries: entries}
	if version >= machine.VersionNumberedRevocations {
		for _, entry := range entries {
			table.index.addEntry(entry)
		}
	}
	return table
}

// NumberEntries runs before the first log entry of machine.VersionNumberedRevocations.
func (t *Table) NumberEntries() {
	numbered := make([]*pb.RevokedToken, len(t.entries))
	for index, entry := range t.entries {
		numbered[index] = proto.CloneOf(entry)
		numbered[index].Sequence = uint64(index + 1)
	}
	*t = LoadTable(numbered, machine.VersionNumberedRevocations)
}

// AddEntry takes over entry and numbers it, unless the table has one that is not superseded by it. version and timeMS
// are the ledger's.
func (t *Table) AddEntry(entry *pb.RevokedToken, version uint8, timeMS int64) (isAdded bool, err *pb.Error) {
	if err := swap.ValidateID("token_id", entry.TokenId); err != nil {
		return false, err
	}
	if version < machine.VersionNumberedRevocations {
		return t.addUnnumberedEntry(entry, timeMS)
	}
	hasEpochs := version >= machine.VersionTokenEpochs
	if entry.Epoch != 0 && !hasEpochs {
		// No gateway of release 0.4.0 sends an epoch, and a later one sends it only to a ledger that has announced version 7.
		return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"epoch=%d needs version %d, but the ledger logs version %d", entry.Epoch, machine.VersionTokenEpochs, version)
	}
	if previous := t.index.latestEntries[entry.TokenId]; previous != nil && Compare(previous, entry) >= 0 {
		return false, nil
	}
	entry.Sequence = t.index.lastSequence + 1
	// Gateways end a token by their own clocks, and the ledger's can be far ahead after a start with wrong clocks.
	sentAtMS := cmp.Or(entry.SentAtMs, timeMS)
	entry.SentAtMs = 0
	if version >= machine.VersionTokenExpirySkipsGaps {
		entry.ExpiryDelayMs = max(timeMS-sentAtMS, 0)
	}
	isObsolete := func(other *pb.RevokedToken) bool {
		return isExpired(other, timeMS) && other.ExpiresAtMs < sentAtMS-expirySlackMS ||
			hasEpochs && t.index.latestEntries[other.TokenId].Sequence != other.Sequence
	}
	isPurgeDue := len(t.entries) < entriesPerPurge || entry.Sequence%entriesPerPurge == 0
	if isPurgeDue && slices.ContainsFunc(t.entries, isObsolete) {
		*t = LoadTable(slices.DeleteFunc(slices.Clone(t.entries), isObsolete), version)
	}
	t.entries = append(t.entries, entry)
	t.index.addEntry(entry)
	return true, nil
}

func (t *Table) addUnnumberedEntry(entry *pb.RevokedToken, timeMS int64) (isAdded bool, err *pb.Error) {
	if slices.ContainsFunc(t.entries, func(other *pb.RevokedToken) bool {
		return other.TokenId == entry.TokenId && other.ExpiresAtMs >= entry.ExpiresAtMs
	}) {
		return false, nil
	}
	retained := slices.DeleteFunc(slices.Clone(t.entries),
		func(other *pb.RevokedToken) bool { return isExpired(other, timeMS) })
	if len(retained) >= maxUnnumberedEntries {
		return false, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the ledger holds its maximum of %d unexpired revocations", maxUnnumberedEntries)
	}
	t.entries = append(retained, entry)
	return true, nil
}

func isExpired(entry *pb.RevokedToken, timeMS int64) bool {
	return entry.ExpiresAtMs < timeMS-expirySlackMS-entry.ExpiryDelayMs
}

// AdvanceTime runs when the ledger's time advances from previousMS to timeMS. It delays the expiries by a gap, which may
// be a start with every clock ahead, after whose repair the tokens are unexpired again.
func (t *Table) AdvanceTime(version uint8, previousMS, timeMS int64) {
	gapMS := machine.GetTimeGapMS(previousMS, timeMS)
	if gapMS == 0 || version < machine.VersionTokenExpirySkipsGaps {
		return
	}
	t.entries = slices.Clone(t.entries)
	for index, entry := range t.entries {
		if entry.ExpiresAtMs > previousMS-entry.ExpiryDelayMs {
			t.entries[index] = proto.CloneOf(entry)
			t.entries[index].ExpiryDelayMs += gapMS
		}
	}
}

// ListEntries returns all entries, which the caller must not modify.
func (t *Table) ListEntries() []*pb.RevokedToken { return t.entries }

// ListPage returns one page of the entries with a sequence above afterSequence, or all if they are not numbered.
func (t *Table) ListPage(afterSequence uint64) []*pb.RevokedToken {
	if t.index.lastSequence == 0 && afterSequence != math.MaxUint64 {
		return t.entries
	}
	first := sort.Search(len(t.entries), func(index int) bool { return t.entries[index].Sequence > afterSequence })
	return t.entries[first:min(first+pageSize, len(t.entries))]
}

// GetLastSequence returns the sequence of the last entry, or 0.
func (t *Table) GetLastSequence() uint64 { return t.index.lastSequence }

// HasRemovalAfter reports whether any member's removal has a sequence above afterSequence.
func (t *Table) HasRemovalAfter(afterSequence uint64) bool {
	return t.index.lastRemovalSequence > afterSequence
}

// IsRemovedAfter reports whether the removal of name has a sequence above afterSequence.
func (t *Table) IsRemovedAfter(name string, afterSequence uint64) bool {
	return t.index.removals[name] > afterSequence
}
