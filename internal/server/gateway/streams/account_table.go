package streams

import (
	"hash/maphash"

	"github.com/cervane/cervane/internal/settlement/journal"
)

// accountBucketCount is the number of chains in an accountTable. It exceeds the usual number of participants.
const accountBucketCount = 1 << 16

var accountSeed = maphash.MakeSeed()

// accountTable holds what a subscription knows of each account, by number. Every gateway reads every event, so a look-up by
// name would cost it four cache misses for each party. An account is indexed by name only at its first event, so the start
// of a subscription does not depend on the ledger's size. It is not safe for concurrent use.
type accountTable struct {
	// names covers every record that the subscription has received.
	names   journal.NameTable
	entries []accountEntry
	// firstAccounts has, for each bucket, the first account of its chain plus 1, or 0.
	firstAccounts [accountBucketCount]uint32
	// onIndexed is called once for each account.
	onIndexed func(account uint32, name string)
}

type accountEntry struct {
	// newestLink is the number of the account's last link in the window, or 0.
	newestLink uint64
	// nextAccount continues the chain, like an element of firstAccounts.
	nextAccount             uint32
	isIndexed, hasListeners bool
}

func getBucket(name string) uint64 { return maphash.String(accountSeed, name) % accountBucketCount }

// getEntry indexes account, unless it is indexed. It returns nil for a number that names lacks, such as journal.NoAccount.
// The result is valid until names grows.
func (t *accountTable) getEntry(account uint32) *accountEntry {
	if int(account) >= len(t.entries) {
		if account >= t.names.GetCount() {
			return nil
		}
		t.entries = append(t.entries, make([]accountEntry, int(t.names.GetCount())-len(t.entries))...)
	}
	entry := &t.entries[account]
	if !entry.isIndexed {
		name := t.names.GetName(account)
		first := &t.firstAccounts[getBucket(name)]
		entry.isIndexed, entry.nextAccount, *first = true, *first, account+1
		t.onIndexed(account, name)
	}
	return entry
}

// findAccount returns journal.NoAccount unless participant has an account that is indexed.
func (t *accountTable) findAccount(participant string) uint32 {
	for next := t.firstAccounts[getBucket(participant)]; next != 0; next = t.entries[next-1].nextAccount {
		if t.names.GetName(next-1) == participant {
			return next - 1
		}
	}
	return journal.NoAccount
}
