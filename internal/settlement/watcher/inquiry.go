package watcher

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// InquiryInterval separates the inquiries of one ledger.
	InquiryInterval = 2 * time.Second
	// InquiryTimeout bounds one query of an inquiry.
	InquiryTimeout = 10 * time.Second
	// inquiryDelay lets the relays release a swap first, which they do unless a ledger is unheard.
	inquiryDelay = 3 * time.Second
	// maxInquiredSwaps bounds a query, and so the command that follows its answer, to under 1 MiB.
	maxInquiredSwaps = 4096
)

// GetInquiryAgeMS returns the time after its first timeout from which a held swap is part of the inquiries.
// injectedLag is 0 except in fault tests.
func GetInquiryAgeMS(injectedLag time.Duration) int64 {
	return (inquiryDelay + injectedLag).Milliseconds()
}

// Inquiry asks each ledger of some held swaps, the holding one included, what it can prove about them. One secret
// claims a swap, and answers that together exclude all its ledgers from the first claim refund it. So do answers
// that each of its ledgers is fenced, which need no knowledge of a lost first claim. Evidence never
// becomes false, so any replica may answer, at any time. Different ledgers may be asked concurrently.
type Inquiry struct {
	maxLeadMS int64
	// swaps is in order of first timeout, so that the claims of one query are close together in a journal.
	swaps []*pb.HeldSwap

	mutex sync.Mutex
	// uncertainLedgers has those of each swap that may have claimed first. It is empty once the swap is released.
	uncertainLedgers []wire.LedgerSet
	// fencedLedgers has those of each swap that have answered with is_fenced.
	fencedLedgers []wire.LedgerSet
	// locks has the union of the answers for each swap.
	locks []pb.LockEvidence
	// progress is indexed by the asked ledger.
	progress [wire.MaxLedgers + 1]inquiryProgress
}

type inquiryProgress struct {
	// askedIndexes has the swaps of the last query, and nextIndex is the first one that it did not consider.
	askedIndexes []int
	nextIndex    int
}

// NewInquiry takes ownership of held, which lists the swaps.
func NewInquiry(held *pb.HeldSwapsQuery) *Inquiry {
	slices.SortFunc(held.Swaps, func(left, right *pb.HeldSwap) int {
		return cmp.Or(cmp.Compare(left.FirstTimeoutMs, right.FirstTimeoutMs),
			bytes.Compare(left.Hashlock, right.Hashlock))
	})
	inquiry := &Inquiry{
		maxLeadMS: held.MaxLeadMs, swaps: held.Swaps, fencedLedgers: make([]wire.LedgerSet, len(held.Swaps)),
		locks: make([]pb.LockEvidence, len(held.Swaps)),
	}
	for _, heldSwap := range held.Swaps {
		inquiry.uncertainLedgers = append(inquiry.uncertainLedgers, wire.LedgerSet(heldSwap.Ledgers))
	}
	return inquiry
}

// ListLedgers returns the ledgers to ask.
func (i *Inquiry) ListLedgers() []uint32 {
	var ledgers wire.LedgerSet
	for _, heldSwap := range i.swaps {
		ledgers |= wire.LedgerSet(heldSwap.Ledgers)
	}
	return ledgers.ListLedgers()
}

// BuildQuery returns the next query for ledger, or nil after the last.
func (i *Inquiry) BuildQuery(ledger uint32) []byte {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	progress, query := &i.progress[ledger], &pb.HeldSwapsQuery{MaxLeadMs: i.maxLeadMS}
	progress.askedIndexes = nil
	for ; progress.nextIndex < len(i.swaps) && len(query.Swaps) < maxInquiredSwaps; progress.nextIndex++ {
		index := progress.nextIndex
		if i.uncertainLedgers[index] != 0 && wire.LedgerSet(i.swaps[index].Ledgers)&wire.NewLedgerSet(ledger) != 0 {
			query.Swaps = append(query.Swaps, i.swaps[index])
			progress.askedIndexes = append(progress.askedIndexes, index)
		}
	}
	if len(query.Swaps) == 0 {
		return nil
	}
	return pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_HeldSwaps{HeldSwaps: query}})
}

// BuildRelease turns the answer to the last query for ledger into a request for the watcher's own ledger, to be sent
// with high priority. It returns nil if the answer releases nothing. The next inquiry makes up for a lost request.
func (i *Inquiry) BuildRelease(ledger uint32, answer []byte) ([]byte, error) {
	var result pb.LedgerQueryResult
	if err := result.UnmarshalVT(answer); err != nil {
		return nil, fmt.Errorf("decode the evidence of ledger=%d: %w", ledger, err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	askedIndexes, evidence := i.progress[ledger].askedIndexes, result.HeldSwaps.GetEvidence()
	switch {
	case result.Error != nil:
		return nil, fmt.Errorf("read the evidence of ledger=%d: %w", ledger, result.Error)
	case result.HeldSwaps.GetLedger() != ledger || len(evidence) != len(askedIndexes):
		return nil, fmt.Errorf("evidence is from ledger=%d for swap_count=%d, expected %d and %d",
			result.HeldSwaps.GetLedger(), len(evidence), ledger, len(askedIndexes))
	}
	command := &pb.ReleaseHeldCommand{}
	for position, index := range askedIndexes {
		uncertain := &i.uncertainLedgers[index]
		if *uncertain == 0 {
			continue
		}
		*uncertain &^= wire.LedgerSet(evidence[position].ExcludedLedgers)
		locks := &i.locks[index]
		locks.LockedLegs |= evidence[position].Locks.GetLockedLegs()
		locks.HasMissingReport = locks.HasMissingReport || evidence[position].Locks.GetHasMissingReport()
		locks.Refusal = swap.MergeRefusals(locks.Refusal, evidence[position].Locks.GetRefusal())
		if evidence[position].IsFenced {
			i.fencedLedgers[index] |= wire.NewLedgerSet(ledger)
		}
		if i.fencedLedgers[index] == wire.LedgerSet(i.swaps[index].Ledgers) {
			*uncertain = 0
		}
		if secret := evidence[position].Secret; len(secret) > 0 {
			command.Secrets, *uncertain = append(command.Secrets, secret), 0
		} else if *uncertain == 0 {
			command.UnclaimableHashlocks = append(command.UnclaimableHashlocks, i.swaps[index].Hashlock)
			command.Locks = append(command.Locks, locks)
		}
	}
	if len(command.Secrets)+len(command.UnclaimableHashlocks) == 0 {
		return nil, nil
	}
	kind := &pb.LedgerCommand_ReleaseHeld{ReleaseHeld: command}
	return pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: kind}}}), nil
}
