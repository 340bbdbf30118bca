package debts

import (
	"github.com/cervane/cervane/internal/base/compact"
)

// A probe lets the applying goroutine decide a post or a pair leg without the debtor's partition. A task of that
// partition answers it ahead of the command, while some earlier operations are still outstanding. The answer is either
// that the command passes the partition's checks whatever those operations do, or unknown. In the second case, or
// if a command without a probe has touched the same ID or pair, the applying goroutine checks exactly. So timing
// selects only the path to a result.

const (
	// maxReusedKeyCount keeps one large entry from making every later one clear a large map.
	maxReusedKeyCount = 1 << 15
)

// Probe is one such check. Its owner sets parties, value, hash, IsPost and mayBeUsed.
type Probe struct {
	Parties [SideCount]int32
	// Value is the amount of a leg, or the result of hashObligation for a post.
	Value uint64
	// Hash is the result of HashPair for a leg. It also tells the owner which changes invalidate the answer.
	Hash uint64
	// Answer is the pair of a leg, or the debtCount of a post's debtor.
	Answer int32
	IsPost bool
	// MayBeUsed is false if history had no record of a post's ID before the entry.
	MayBeUsed bool
	// IsPassed is true if the ID has not been open during the entry, or the pair can carry the amount.
	IsPassed bool
}

// probeState is what a partition's probes know of the current entry.
type probeState struct {
	// seen has the key of each ID that was probed or freed, and that of each probed pair.
	seen compact.Map[seenKey]
	// isActive is false in an entry without workers.
	isActive bool
}

type seenKey struct {
	// unclaimed is a pair's nettable amount at its first probe less the amount of every probe, or -1. Routine posts and
	// claims never lower a nettable amount, and a leg lowers it by at most its amount.
	unclaimed int64
	isSet     bool
}

// buildIDKey takes the result of hashObligation. No pair has the same key.
func buildIDKey(hash uint64) uint64 { return hash | 1<<63 }

func (p *Probe) getKey() uint64 {
	if p.IsPost {
		return buildIDKey(p.Value)
	}
	return uint64(p.Parties[SideDebtor])<<32 | uint64(p.Parties[SideCreditor])
}

// addKey returns the unclaimed amount of key, and whether key is new.
func (s *probeState) addKey(key uint64) (unclaimed *int64, isNew bool) {
	value := s.seen.Insert(key)
	isNew, value.isSet = !value.isSet, true
	return &value.unclaimed, isNew
}

// StartProbing precedes the first task of an entry that has probes.
func (d *Partition) StartProbing() { d.probing.isActive = true }

// FinishProbing follows the last task of that entry.
func (d *Partition) FinishProbing() {
	s := &d.probing
	if s.seen.GetCount() > maxReusedKeyCount {
		s.seen = compact.Map[seenKey]{}
	}
	s.seen.Clear()
	s.isActive = false
}

// AnswerProbes sets the answer of each probe. Those of one entry must be answered in the order of their commands.
func (d *Partition) AnswerProbes(probes []Probe) {
	prefetcher := &d.taskPrefetcher
	for index := range probes {
		probe := &probes[index]
		d.probing.seen.Prefetch(prefetcher, probe.getKey())
		if probe.IsPost {
			d.obligations.index.Prefetch(prefetcher, probe.Value)
			compact.Prefetch(prefetcher, d.getDebtor(probe.Parties[SideDebtor]))
		} else {
			d.pairs.index.Prefetch(prefetcher, probe.Hash)
		}
	}
	prefetcher.Flush()
	for index := range probes {
		if probe := &probes[index]; !probe.IsPost {
			d.prefetchPair(prefetcher, d.pairs.index.FindFirst(probe.Hash))
		}
	}
	prefetcher.Flush()
	for index := range probes {
		if probe := &probes[index]; probe.IsPost {
			_, isNew := d.probing.addKey(probe.getKey())
			probe.IsPassed = isNew && d.obligations.index.FindFirst(probe.Value) == compact.None
			probe.Answer = d.getDebtor(probe.Parties[SideDebtor]).debtCount
		} else {
			d.answerLegProbe(probe)
		}
	}
}

func (d *Partition) answerLegProbe(probe *Probe) {
	probe.Answer = d.pairs.findIndex(probe.Parties[SideDebtor], probe.Parties[SideCreditor])
	unclaimed, isNew := d.probing.addKey(probe.getKey())
	if isNew && probe.Answer != compact.None {
		*unclaimed = d.pairs.records.Get(probe.Answer).GetNettableAmount()
	}
	*unclaimed = max(*unclaimed-int64(probe.Value), -1)
	probe.IsPassed = *unclaimed >= 0
}
