package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// conflictSource draws entries whose commands often share an ID, a pair or a payer's last funds.
type conflictSource struct {
	*rand.Rand
	// One command in rarity needs its partition at once, or invalidates a probe.
	rarity    int
	timeMS    int64
	nameCount int
	posts     []*pb.PostCommand
	reserves  []*reserveCommand
}

// drawName sometimes returns that of a new account.
func (s *conflictSource) drawName() string {
	if s.IntN(300) == 0 {
		s.nameCount++
	}
	if s.IntN(30) == 0 {
		return fmt.Sprint("late-", s.nameCount)
	}
	return fmt.Sprint("firm-", min(s.IntN(6), s.IntN(6)))
}

func drawRecent[T any](s *conflictSource, list []T, count int) T {
	return list[len(list)-1-s.IntN(min(len(list), 1+s.IntN(count)))]
}

func (s *conflictSource) drawPost() *pb.PostCommand {
	post := &pb.PostCommand{
		Debtor: s.drawName(), Id: fmt.Sprint(len(s.posts)), Creditor: s.drawName(), Amount: 1 + s.Int64N(1<<s.IntN(8)),
	}
	if s.IntN(20) == 0 {
		post.ValueDate, post.DueAtMs = uint32(s.timeMS/swap.DayMS)+1, s.timeMS+s.Int64N(600)
		post.Reference = post.Id
	}
	s.posts = append(s.posts, post)
	return post
}

func (s *conflictSource) drawWrite() any {
	if len(s.posts) == 0 || s.IntN(s.rarity) > 0 {
		return s.drawPost()
	}
	post, requestID, amount := drawRecent(s, s.posts, 1500), fmt.Sprint(s.Uint64()), 1+s.Int64N(100)
	retry := &pb.PostCommand{
		Debtor: post.Debtor, Id: post.Id, Creditor: post.Creditor, Amount: amount, Attempt: s.Uint32N(2),
	}
	return []any{
		post, post, post, retry,
		&pb.PostCommand{Debtor: post.Debtor, Id: fmt.Sprint(len(s.posts)), Creditor: post.Creditor, Amount: 1,
			Rejection: pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "unknown creditor")},
		&pb.AmendCommand{RequestId: requestID, Debtor: post.Debtor, Id: post.Id, Amount: amount},
		&pb.CancelObligationCommand{RequestId: requestID, Debtor: post.Debtor, Id: post.Id},
		&pb.PayObligationCommand{RequestId: requestID, Debtor: post.Debtor, Id: post.Id},
		&pb.HoldObligationCommand{
			RequestId: requestID, Debtor: post.Debtor, Id: post.Id, Party: post.Debtor, Held: amount%2 == 0,
		},
		&pb.TransferCommand{RequestId: requestID, Payer: swap.Issuer, Payee: post.Debtor, Amount: 30 * amount},
		&pb.ConfigureAccountCommand{RequestId: requestID, Participant: post.Debtor, Suspended: new(amount < 8)},
	}[s.IntN(11)]
}

func (s *conflictSource) drawReserve() *reserveCommand {
	post := drawRecent(s, s.posts, 1500)
	terms := buildTerms(fmt.Sprint(swap.FinderPrefix, len(s.reserves)), 1+s.Int64N(1<<s.IntN(11)), 1, 2)
	terms.LeaseUntilMs, terms.FirstTimeoutMs = s.timeMS+500, s.timeMS+1000
	terms.StaggerMs, terms.RefundGuard = 100, false
	reserve := buildReserve(terms, 0, post.Debtor, post.Creditor, post.Id)
	reserve.Lock, reserve.WaitUntilMs = s.IntN(8) > 0, s.timeMS+s.Int64N(600)-400
	if s.IntN(3*s.rarity) > 0 {
		reserve.Leg.Allocations = nil
	}
	s.reserves = append(s.reserves, reserve)
	return reserve
}

func (s *conflictSource) drawSwapCommand() any {
	if len(s.reserves) == 0 || s.IntN(3) == 0 {
		return s.drawReserve()
	}
	reserve := drawRecent(s, s.reserves, 200)
	if s.IntN(s.rarity) > 0 {
		return buildClaim(reserve.Terms.SubmissionId)
	}
	return []any{reserve, buildCancel(reserve), &pb.LockCommand{Hashlock: reserve.Terms.Hashlock}}[s.IntN(3)]
}

func (s *conflictSource) drawEntry(index uint64) *machine.Entry {
	s.timeMS += s.Int64N(400)
	entry := &machine.Entry{
		Version: machine.NewestVersion, Index: index, TimeMS: s.timeMS, NeedsResponses: s.IntN(4) > 0,
	}
	for range 1 + s.IntN(24) {
		draw := s.drawWrite
		if len(s.posts) > 0 && s.IntN(2) == 0 {
			draw = s.drawSwapCommand
		}
		messages := make([]any, 1+s.IntN(1<<s.IntN(10)))
		for position := range messages {
			messages[position] = draw()
		}
		request := buildRequest(messages)
		if s.IntN(40) == 0 {
			request.Caller = machine.RoleFinder
		}
		entry.Requests = append(entry.Requests, request)
	}
	return entry
}

func TestWorkersChangeNoResultOfConflictingCommands(t *testing.T) {
	const seedCount, entryCount = 12, 16
	for seed := range uint64(seedCount) {
		source := &conflictSource{Rand: rand.New(rand.NewPCG(seed, 0)), rarity: 5 << (seed % 6), timeMS: startMS}
		serial := newTracedReplica(nil)
		others := map[int]*tracedReplica{}
		for _, workerCount := range []int{1, 3} {
			others[workerCount] = newTracedReplica(func(int) int { return workerCount })
		}
		var deposits []any
		for number := range 6 {
			name := fmt.Sprint("firm-", number)
			deposits = append(deposits,
				&pb.TransferCommand{RequestId: name, Payer: swap.Issuer, Payee: name, Amount: 500 << (2 * number)})
		}
		entry := &machine.Entry{
			Version: machine.NewestVersion, Index: 1, TimeMS: startMS,
			Requests: []machine.Request{buildRequest(deposits)},
		}
		for ; entry.Index <= entryCount; entry = source.drawEntry(entry.Index + 1) {
			expected := serial.applyEntry(t, entry, true)
			for workerCount, other := range others {
				if !bytes.Equal(other.applyEntry(t, entry, true), expected) {
					t.Fatalf("worker_count=%d changes the result of seed=%d at index=%d",
						workerCount, seed, entry.Index)
				}
			}
		}
		if status := serial.GetStatus(); status.DischargedObligationCount < 500 {
			t.Errorf("seed=%d has status={%v}, expected at least 500 discharged obligations", seed, status)
		}
	}
}
