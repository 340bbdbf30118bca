package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// prefetchBatchSize commands touch few enough cache lines to stay in the first-level cache.
const prefetchBatchSize = 32

// prefetchState holds the buffers of prefetch.
type prefetchState struct {
	prefetcher                      compact.Prefetcher
	accountHashes, obligationHashes []uint64
	accounts, obligations           []int32
	// idKeys holds the key of each of posts.
	posts  []*pb.PostCommand
	idKeys []machine.IDKey
}

// getIDKey returns the key of a post in the prefetched commands.
func (s *prefetchState) getIDKey(post *pb.PostCommand) machine.IDKey {
	return s.idKeys[slices.Index(s.posts, post)]
}

// prefetchCommands loads the accounts and obligations that commands will use, and
// changes no state. They lie at random addresses, so without it a command
// spends most of its time in a chain of cache misses. See journal/ledger-state.md.
func (l *Ledger) prefetchCommands(commands []*pb.LedgerCommand) {
	state := &l.prefetching
	state.accountHashes, state.obligationHashes = state.accountHashes[:0], state.obligationHashes[:0]
	state.accounts, state.obligations = state.accounts[:0], state.obligations[:0]
	state.posts, state.idKeys = state.posts[:0], state.idKeys[:0]
	for _, command := range commands {
		l.collectKeys(command)
	}
	l.history.PrefetchIDs(state.idKeys)
	prefetcher := &state.prefetcher
	state.obligations = prefetchIndexes(prefetcher, &l.obligations.index, state.obligationHashes, state.obligations)
	state.accounts = prefetchIndexes(prefetcher, &l.accounts.index, state.accountHashes, state.accounts)
	for _, index := range state.obligations {
		entry := l.obligations.records.Get(index)
		compact.Prefetch(prefetcher, entry)
		compact.Prefetch(prefetcher, &entry.closed)
	}
	prefetcher.Flush()
	for _, index := range state.obligations {
		entry := l.obligations.records.Get(index)
		prefetcher.PrefetchString(entry.id)
		state.accounts = append(state.accounts, entry.debtor, entry.creditor)
	}
	for _, index := range state.accounts {
		entry := l.accounts.records.Get(index)
		compact.Prefetch(prefetcher, entry)
		compact.Prefetch(prefetcher, &entry.activityCursor)
	}
	prefetcher.Flush()
	for _, index := range state.accounts {
		entry := l.accounts.records.Get(index)
		prefetcher.PrefetchString(entry.name)
		compact.PrefetchEnds(prefetcher, entry.activity)
	}
	prefetcher.Flush()
}

// prefetchIndexes loads the slots of all hashes at once, and appends the likely element of each to indexes.
func prefetchIndexes(
	prefetcher *compact.Prefetcher,
	index *compact.HashIndex,
	hashes []uint64,
	indexes []int32,
) []int32 {
	for _, hash := range hashes {
		index.Prefetch(prefetcher, hash)
	}
	prefetcher.Flush()
	for _, hash := range hashes {
		if found := index.FindFirst(hash); found != compact.None {
			indexes = append(indexes, found)
		}
	}
	return indexes
}

func (l *Ledger) collectKeys(command *pb.LedgerCommand) {
	state := &l.prefetching
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		state.posts = append(state.posts, kind.Post)
		state.idKeys = append(state.idKeys, machine.NewIDKey(idObligation, kind.Post.Debtor, kind.Post.Id))
		state.obligationHashes = append(state.obligationHashes, hashObligation(kind.Post.Debtor, kind.Post.Id))
		state.accountHashes = append(
			state.accountHashes,
			compact.HashString(kind.Post.Debtor),
			compact.HashString(kind.Post.Creditor),
		)
	case *pb.LedgerCommand_Reserve:
		for _, allocation := range kind.Reserve.Leg.GetAllocations() {
			state.obligationHashes = append(
				state.obligationHashes,
				hashObligation(kind.Reserve.Leg.Payer, allocation.ObligationId),
			)
		}
	case *pb.LedgerCommand_Claim:
		if claimed := l.swaps[sha256.Sum256(kind.Claim.Secret)]; claimed != nil {
			for _, target := range claimed.legs {
				state.obligations = append(state.obligations, target.obligations...)
			}
		}
	}
}
