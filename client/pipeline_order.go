package client

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/golang-jwt/jwt/v5"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// prefetchCount order keys are loaded at once.
const prefetchCount = 64

// obligationKey identifies the obligation of a write.
type obligationKey struct {
	ledger     uint32
	debtor, id string
}

// newOrderKeyFunction returns a function that gives the writes of one obligation, or of one account's settings, the same
// key, and any other write 0. A collision only delays a write. A write without a debtor means a hold's party, or else the
// subject of token.
func newOrderKeyFunction(token string) func(*pb.Write) uint64 {
	var claims jwt.RegisteredClaims
	// The gateway refuses every write of a malformed token.
	_, _, _ = jwt.NewParser().ParseUnverified(token, &claims)
	seed := maphash.MakeSeed()
	return func(write *pb.Write) uint64 {
		var request interface {
			GetLedger() uint32
			GetDebtor() string
			GetId() string
		}
		switch kind := write.GetKind().(type) {
		case *pb.Write_Post:
			request = kind.Post
		case *pb.Write_Amend:
			request = kind.Amend
		case *pb.Write_Cancel:
			request = kind.Cancel
		case *pb.Write_Pay:
			request = kind.Pay
		case *pb.Write_Hold:
			request = kind.Hold
		case *pb.Write_Confirm:
			request = kind.Confirm
		case *pb.Write_Settings:
			// No obligation has an empty ID.
			key := obligationKey{kind.Settings.GetLedger(), cmp.Or(kind.Settings.GetParticipant(), claims.Subject), ""}
			return maphash.Comparable(seed, key) | 1
		case *pb.Write_PostTrade, *pb.Write_CancelTrade:
			// No obligation has an empty debtor.
			key := getTradeKey(write)
			return maphash.Comparable(seed, obligationKey{key.GetLedger(), "", key.GetId()}) | 1
		default:
			return 0
		}
		debtor := cmp.Or(request.GetDebtor(), write.GetHold().GetParty(), claims.Subject)
		key := obligationKey{request.GetLedger(), debtor, request.GetId()}
		return maphash.Comparable(seed, key) | 1
	}
}

// orderAddedLocked queues each added entry, or makes it the successor of the last entry with its key. It takes many
// at a time, so that the cache misses of lastEntries overlap, and it precedes every use of lastEntries and queued.
// Send has woken the sender for these entries.
func (p *Pipeline[Item, Result]) orderAddedLocked() {
	for chunk := range slices.Chunk(p.added, prefetchCount) {
		for _, entry := range chunk {
			p.lastEntries.Prefetch(&p.prefetcher, entry.orderKey)
		}
		p.prefetcher.Flush()
		for _, entry := range chunk {
			if entry.orderKey != 0 {
				last := p.lastEntries.Insert(entry.orderKey)
				predecessor := *last
				if *last = entry; predecessor != nil {
					predecessor.successor = entry
					continue
				}
			}
			p.queued = append(p.queued, entry)
		}
	}
	p.added = slices.Delete(p.added, 0, len(p.added))
}

// releaseSuccessors queues the successor of each entry that has a verdict. It adds a failure for every
// successor of the others, because such an entry may still apply, or be sent again.
func (p *Pipeline[Item, Result]) releaseSuccessors(finished []finishedEntry[Result]) []finishedEntry[Result] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.orderAddedLocked()
	for index := 0; index < len(finished); index++ {
		if index%prefetchCount == 0 {
			for _, item := range finished[index:min(index+prefetchCount, len(finished))] {
				p.lastEntries.Prefetch(&p.prefetcher, item.entry.orderKey)
			}
			p.prefetcher.Flush()
		}
		switch entry := finished[index].entry; {
		case entry.orderKey == 0:
		case entry.successor == nil:
			p.lastEntries.Remove(entry.orderKey)
		case IsVerdict(finished[index].result.GetError()):
			p.queueEntryLocked(entry.successor)
		default:
			failure := p.newFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the write was not sent, because an earlier write of its obligation has no verdict: "+
					"repeat both in order"))
			finished = append(finished, finishedEntry[Result]{entry.successor, failure})
		}
	}
	return finished
}
