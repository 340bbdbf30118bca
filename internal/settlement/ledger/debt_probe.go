package ledger

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// A probe lets the applying goroutine decide a post or a pair leg without the debtor's partition. A task of that
// partition answers it ahead of the command, while some earlier operations are still outstanding. The answer is either
// that the command passes the partition's checks whatever those operations do, or unknown. In the second case, or
// if a command without a probe has touched the same ID or pair, the applying goroutine checks exactly. So timing
// selects only the path to a result.

const (
	// maxExactCheckCount commands of a chunk may need a partition at once. With more, deferring the rest gains nothing.
	maxExactCheckCount = 24
	// maxReusedKeyCount keeps one large entry from making every later one clear a large map.
	maxReusedKeyCount = 1 << 15
)

type debtProbe struct {
	parties [sideCount]int32
	// value is the amount of a leg, or the result of hashObligation for a post.
	value uint64
	// hash is the argument of invalidateProbes that applies.
	hash uint64
	// answer is the pair of a leg, or the debtCount of a post's debtor.
	answer int32
	isPost bool
	// mayBeUsed is false if history had no record of a post's ID before the entry.
	mayBeUsed bool
	// isPassed is true if the ID has not been open during the entry, or the pair can carry the amount.
	isPassed bool
}

// chunkProbes holds the probes of a chunk.
type chunkProbes struct {
	lists [partitionCount][]debtProbe
	// byIndex has nil for a command without a probe.
	byIndex [chunkSize]*debtProbe
	// isDeferrable is false if the chunk should change debts at once. Its probes are then not answered.
	isDeferrable bool
}

func (c *chunkProbes) addProbe(index int, parties [sideCount]int32, value, hash uint64) *debtProbe {
	added := extendList(&c.lists[getPartitionNumber(parties[sideDebtor])])
	added.parties, added.value, added.hash, added.isPost, added.isPassed = parties, value, hash, false, false
	c.byIndex[index] = added
	return added
}

// buildProbes follows prepareChunk.
func (p *preparer) buildProbes(chunk *preparedChunk, history machine.History) {
	probes, exactCheckCount := &chunk.probes, 0
	for number := range probes.lists {
		if probes.lists[number] == nil {
			// byIndex requires that the lists never move.
			probes.lists[number] = make([]debtProbe, 0, chunkSize)
		}
		probes.lists[number] = probes.lists[number][:0]
	}
	clear(probes.byIndex[:])
	for index := range chunk.commands {
		switch command := &chunk.commands[index]; {
		case command.Kind != wire.CommandReserve || command.err != nil:
		case len(command.Allocations) > 0:
			exactCheckCount++
		case hasAccounts(command.parties):
			probes.addProbe(index, command.parties, uint64(command.Terms.Amount), hashPair(command.parties))
		}
	}
	p.postKeys, p.postProbes = p.postKeys[:0], p.postProbes[:0]
	for index := range chunk.writes {
		write := &chunk.writes[index]
		if write.Command != nil {
			exactCheckCount++
		} else if debtor := write.parties[sideDebtor]; write.err == nil && debtor != compact.None {
			value := combineObligationHash(debtor, write.idHash)
			probe := probes.addProbe(index, write.parties, value, hashPostKey(&write.key))
			p.postKeys, p.postProbes = append(p.postKeys, write.key), append(p.postProbes, probe)
		}
	}
	probes.isDeferrable = exactCheckCount <= maxExactCheckCount
	if probes.isDeferrable && len(p.postKeys) > 0 {
		history.ScreenIDs(p.postKeys, p.mayBeUsed[:])
		for position, probe := range p.postProbes {
			probe.isPost, probe.mayBeUsed = true, p.mayBeUsed[position]
		}
	}
}

func hasAccounts(parties [sideCount]int32) bool {
	return min(parties[sideDebtor], parties[sideCreditor]) != compact.None
}

// probeState is what a partition's probes know of the current entry.
type probeState struct {
	// seen has the key of each ID that was probed or freed, and that of each probed pair.
	seen compact.Map[seenKey]
	// isActive is false in an entry without workers.
	isActive bool
}

type seenKey struct {
	// unclaimed is a pair's nettable amount at its first probe less the amount of every probe, or -1. Posts and claims
	// never lower a nettable amount, and a leg lowers it by at most its amount.
	unclaimed int64
	isSet     bool
}

// buildIDKey takes the result of hashObligation. No pair has the same key.
func buildIDKey(hash uint64) uint64 { return hash | 1<<63 }

func (p *debtProbe) getKey() uint64 {
	if p.isPost {
		return buildIDKey(p.value)
	}
	return uint64(p.parties[sideDebtor])<<32 | uint64(p.parties[sideCreditor])
}

// addKey returns the unclaimed amount of key, and whether key is new.
func (s *probeState) addKey(key uint64) (unclaimed *int64, isNew bool) {
	value := s.seen.Insert(key)
	isNew, value.isSet = !value.isSet, true
	return &value.unclaimed, isNew
}

func (s *probeState) finishEntry() {
	if s.seen.GetCount() > maxReusedKeyCount {
		s.seen = compact.Map[seenKey]{}
	}
	s.seen.Clear()
	s.isActive = false
}

func (d *debtPartition) answerProbes(probes []debtProbe) {
	prefetcher := &d.taskPrefetcher
	for index := range probes {
		probe := &probes[index]
		d.probing.seen.Prefetch(prefetcher, probe.getKey())
		if probe.isPost {
			d.obligations.index.Prefetch(prefetcher, probe.value)
			compact.Prefetch(prefetcher, d.getDebtor(probe.parties[sideDebtor]))
		} else {
			d.pairs.index.Prefetch(prefetcher, probe.hash)
		}
	}
	prefetcher.Flush()
	for index := range probes {
		if probe := &probes[index]; !probe.isPost {
			d.prefetchPair(prefetcher, d.pairs.index.FindFirst(probe.hash))
		}
	}
	prefetcher.Flush()
	for index := range probes {
		if probe := &probes[index]; probe.isPost {
			_, isNew := d.probing.addKey(probe.getKey())
			probe.isPassed = isNew && d.obligations.index.FindFirst(probe.value) == compact.None
			probe.answer = d.getDebtor(probe.parties[sideDebtor]).debtCount
		} else {
			d.answerLegProbe(probe)
		}
	}
}

func (d *debtPartition) answerLegProbe(probe *debtProbe) {
	probe.answer = d.pairs.findIndex(probe.parties[sideDebtor], probe.parties[sideCreditor])
	unclaimed, isNew := d.probing.addKey(probe.getKey())
	if isNew && probe.answer != compact.None {
		*unclaimed = d.pairs.records.Get(probe.answer).getNettableAmount()
	}
	*unclaimed = max(*unclaimed-int64(probe.value), -1)
	probe.isPassed = *unclaimed >= 0
}

// invalidateProbes precedes a change that the probes of a pair or of an ID do not foresee. It takes the result of
// hashPair or of hashPostKey.
func (l *Ledger) invalidateProbes(hash uint64) {
	if l.pool != nil {
		l.invalidatedHashes.Add(hash)
	}
}

func hashPostKey(key *machine.IDKey) uint64 { return binary.LittleEndian.Uint64(key[:]) }

// findProbedPair returns the pair of the current command's leg if that can certainly carry it, or else compact.None.
func (l *Ledger) findProbedPair() int32 {
	if probe := l.probe; probe != nil && probe.isPassed && !l.invalidatedHashes.MayContain(probe.hash) {
		return probe.answer
	}
	return compact.None
}

// acceptProbedPost reports whether probe, which may be nil, has let it accept the post in write. If not, it has
// changed nothing.
func (l *Ledger) acceptProbedPost(write *preparedWrite, probe *debtProbe) bool {
	postCount := l.debts.getEntryPostCount()
	if probe == nil || !probe.isPassed || l.accounts.records.Get(probe.parties[sideDebtor]).suspended ||
		int(probe.answer)+postCount >= l.getMaxOpenDebts() ||
		l.debts.entryOpenCount+postCount >= maxOpenObligations || l.invalidatedHashes.MayContain(probe.hash) {
		return false
	}
	if probe.mayBeUsed {
		if _, isUsed := l.history.GetID(write.key); isUsed {
			return false
		}
	}
	if probe.parties[sideCreditor] == compact.None {
		creditor, rejection := l.openAccount(write.Post.Creditor)
		if rejection != nil {
			return false
		}
		write.parties[sideCreditor] = creditor
	}
	l.acceptPost(write, probe.parties[sideDebtor])
	return true
}
