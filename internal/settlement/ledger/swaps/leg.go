package swaps

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// nameSeparator occurs in no valid name.
	nameSeparator = "\x00"

	// These bits of leg.reason mark the parties whose suspension refused the leg. Fields would enlarge every leg.
	reasonPayerSuspended uint8 = 1 << 6
	reasonPayeeSuspended uint8 = 1 << 7
)

// Leg is one hop of a swap on this ledger. Its transitions are:
//
//	QUEUED   -> RESERVED, LOCKED or REFUSED
//	RESERVED -> LOCKED or RELEASED
//	LOCKED   -> CLAIMED or REFUNDED
type Leg struct {
	LockedAtMS, ReleasedAtMS int64
	WaitUntilMS              int64
	QueueSequence            uint64
	// AwaitedLedgers is non-empty while the leg is OVERDUE.
	AwaitedLedgers wire.LedgerSet
	Swap, next     int32
	// Payer and Payee are compact.None if either has no account. Then names has both, joined by nameSeparator.
	Payer, Payee int32
	// Pair is an index in the payer's partition. It is valid while the leg is RESERVED or LOCKED.
	Pair  int32
	names compact.Text
	// allocations is described at debts.PartBytes. It is empty until a pair leg is granted.
	allocations                                    compact.Text
	allocationCount, LegIndex, State, Reason       uint8
	IsSetOff, IsPairLeg, AwaitsPayer, LocksOnGrant bool
}

// GetState returns the state, which only Swap.MoveLeg changes.
func (g *Leg) GetState() pb.LegState { return pb.LegState(g.State) }

// GetBit returns the leg's bit in a set of its swap's legs.
func (g *Leg) GetBit() uint8 { return 1 << (g.LegIndex % swap.MaxHops) }

func (g *Leg) getReason() pb.RefusalReason {
	return pb.RefusalReason(g.Reason &^ (reasonPayerSuspended | reasonPayeeSuspended))
}

// MarkSuspendedParties adds the parties whose suspension has refused the leg to its reason.
func (g *Leg) MarkSuspendedParties(isPayerSuspended, isPayeeSuspended bool) {
	if isPayerSuspended {
		g.Reason |= reasonPayerSuspended
	}
	if isPayeeSuspended {
		g.Reason |= reasonPayeeSuspended
	}
}

// IsGranted reports whether the leg holds its funds and obligations.
func (g *Leg) IsGranted() bool { return g.GetState() == pb.LegReserved || g.GetState() == pb.LegLocked }

// GetCash returns the funds that the leg takes from its payer.
func (g *Leg) GetCash(state *Swap) int64 {
	if g.IsSetOff {
		return 0
	}
	return state.Amount
}

// BuildStatus returns a message that stays valid.
func (g *Leg) BuildStatus() *pb.LegStatus {
	return &pb.LegStatus{
		LegIndex:       uint32(g.LegIndex),
		State:          g.GetState(),
		Reason:         g.getReason(),
		AwaitsPayer:    g.AwaitsPayer,
		LockedAtMs:     g.LockedAtMS,
		ReleasedAtMs:   g.ReleasedAtMS,
		AwaitedLedgers: g.AwaitedLedgers.ListLedgers(),
		PayerSuspended: g.Reason&reasonPayerSuspended != 0,
		PayeeSuspended: g.Reason&reasonPayeeSuspended != 0,
	}
}

// FillFlatState overwrites status, and leaves out the allocations.
func (g *Leg) FillFlatState(status *wire.LegStatus) {
	status.State, status.Reason, status.LegIndex = g.GetState(), g.getReason(), g.LegIndex
	status.AwaitsPayer, status.AwaitedLedgers, status.Allocations = g.AwaitsPayer, g.AwaitedLedgers, nil
}

// GetAllocations returns the end of text, the result of Table.GetAllocationText.
func (g *Leg) GetAllocations(text []byte) wire.Allocations {
	return text[int(g.allocationCount)*debts.PartBytes:]
}

// IsCashLeg reports whether the leg belongs to a move or a trade. Its text then has the allocation, and no parts.
func (g *Leg) IsCashLeg() bool { return g.allocationCount == 0 && g.allocations != compact.Text{} }

// IsPending reports whether the leg has been granted, and still lacks its allocations.
func (g *Leg) IsPending() bool { return g.allocationCount == 0 && g.IsPairLeg && g.IsGranted() }

// GetAllocationText returns the text of the allocations of source, which is empty while it is pending.
func (t *Table) GetAllocationText(source *Leg) []byte { return t.texts.Get(source.allocations) }

// GetParts returns the start of text, the result of getAllocationText.
func (g *Leg) GetParts(text []byte) debts.Parts { return text[:int(g.allocationCount)*debts.PartBytes] }

// HasAllocations is false for a pair leg until it is granted and its allocations are chosen.
func (g *Leg) HasAllocations() bool { return g.allocationCount > 0 }

// AllocateLegText returns the text of the allocations of target, which the caller fills.
func (t *Table) AllocateLegText(prefetcher *compact.Prefetcher, target *Leg, length, allocationCount int) (text []byte) {
	t.texts.PrefetchReused(prefetcher, length, compact.PipelineGroupSize)
	target.allocations, text = t.texts.Allocate(length)
	target.allocationCount = uint8(allocationCount)
	return text
}

// SetPartyNames sets the parties of a new leg of which one has no account.
func (t *Table) SetPartyNames(target *Leg, payer, payee string) {
	target.Payer, target.Payee, target.names = compact.None, compact.None, t.texts.AddString(payer+nameSeparator+payee)
}
