package ledger

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// maxExactCheckCount commands of a chunk may need a partition at once. With more, deferring the rest gains nothing.
const maxExactCheckCount = 24

// chunkProbes holds the probes of a chunk.
type chunkProbes struct {
	lists [debts.PartitionCount][]debts.Probe
	// byIndex has nil for a command without a probe.
	byIndex [chunkSize]*debts.Probe
	// isDeferrable is false if the chunk should change debts at once. Its probes are then not answered.
	isDeferrable bool
}

func (c *chunkProbes) addProbe(index int, parties [debts.SideCount]int32, value, hash uint64) *debts.Probe {
	added := compact.ExtendList(&c.lists[debts.GetPartitionNumber(parties[debts.SideDebtor])])
	added.Parties, added.Value, added.Hash, added.IsPost, added.IsPassed = parties, value, hash, false, false
	c.byIndex[index] = added
	return added
}

// probeBuilder holds the parallel lists of buildProbes.
type probeBuilder struct {
	postKeys   []machine.IDKey
	postProbes []*debts.Probe
	mayBeUsed  [chunkSize]bool
}

// buildProbes follows prepareChunk.
func (p *probeBuilder) buildProbes(chunk *preparedChunk, history machine.History) {
	probes, exactCheckCount := &chunk.probes, 0
	for number := range probes.lists {
		if probes.lists[number] == nil {
			// byIndex requires that the lists never move.
			probes.lists[number] = make([]debts.Probe, 0, chunkSize)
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
			probes.addProbe(index, command.parties, uint64(command.Terms.Amount), debts.HashPair(command.parties))
		}
	}
	p.postKeys, p.postProbes = p.postKeys[:0], p.postProbes[:0]
	for index := range chunk.writes {
		write := &chunk.writes[index]
		if write.Command != nil || write.Post.Attributes.Extension != "" {
			exactCheckCount++
		} else if debtor := write.Parties[debts.SideDebtor]; write.err == nil && debtor != compact.None {
			value := debts.CombineIDHash(debtor, write.IDHash)
			probe := probes.addProbe(index, write.Parties, value, hashPostKey(&write.Key))
			p.postKeys, p.postProbes = append(p.postKeys, write.Key), append(p.postProbes, probe)
		}
	}
	probes.isDeferrable = exactCheckCount <= maxExactCheckCount
	if probes.isDeferrable && len(p.postKeys) > 0 {
		history.ScreenIDs(p.postKeys, p.mayBeUsed[:])
		for position, probe := range p.postProbes {
			probe.IsPost, probe.MayBeUsed = true, p.mayBeUsed[position]
		}
	}
}

func hasAccounts(parties [debts.SideCount]int32) bool {
	return min(parties[debts.SideDebtor], parties[debts.SideCreditor]) != compact.None
}

// invalidateProbes precedes a change that the probes of a pair or of an ID do not foresee. It takes the result of
// debts.HashPair or of hashPostKey.
func (l *Ledger) invalidateProbes(hash uint64) {
	if l.pool != nil {
		l.invalidatedHashes.Add(hash)
	}
}

func hashPostKey(key *machine.IDKey) uint64 { return binary.LittleEndian.Uint64(key[:]) }

// findProbedPair returns the pair of the current command's leg if that can certainly carry it, or else compact.None.
func (l *Ledger) findProbedPair() int32 {
	if probe := l.probe; probe != nil && probe.IsPassed && !l.invalidatedHashes.MayContain(probe.Hash) {
		return probe.Answer
	}
	return compact.None
}

// acceptProbedPost reports whether probe, which may be nil, has let it accept the post in write. If not, it has
// changed nothing.
func (l *Ledger) acceptProbedPost(write *preparedWrite, probe *debts.Probe) bool {
	postCount := l.debts.GetEntryPostCount()
	if probe == nil || !probe.IsPassed || l.isRetired() || l.checkPostShortage(&write.Post) != nil ||
		l.accounts.GetAccount(probe.Parties[debts.SideDebtor]).IsSuspended() ||
		!l.hasAmpleCapacity(probe.Parties[debts.SideDebtor], int(probe.Answer)+postCount, 0) ||
		l.invalidatedHashes.MayContain(probe.Hash) || l.findDeferredPost(write, probe.Parties[debts.SideDebtor]) != nil {
		return false
	}
	if probe.MayBeUsed {
		if _, isUsed := l.history.GetID(write.Key); isUsed {
			return false
		}
	}
	if probe.Parties[debts.SideCreditor] == compact.None {
		creditor, rejection := l.openAccount(write.Post.Creditor)
		if rejection != nil {
			return false
		}
		write.Parties[debts.SideCreditor] = creditor
	}
	l.acceptPost(write, probe.Parties[debts.SideDebtor])
	return true
}
