// Package chaintest is the conformance suite of a chain.Adapter.
package chaintest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/evm/chain"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxAttemptCount bounds the steps that a payout may need.
const maxAttemptCount = 50

// Harness controls a chain with a new vault. It makes blocks only on request, and fails the test by itself.
type Harness interface {
	// OpenAdapter returns a new adapter of the attestor with index. It replaces an unmined transaction at each step.
	OpenAdapter(index int) chain.Adapter
	// NewAddress returns one that holds nothing, in the form of a ledger.
	NewAddress() string
	ReadBalance(address string) int64
	// SendDeposit does not wait for a block.
	SendDeposit(participant string, amount int64)
	// MineBlock includes the waiting transactions, and FinalizeBlocks also adds as many blocks as make that one final.
	MineBlock()
	FinalizeBlocks()
	// ReplaceBlocks replaces the last blocks, final or not, with empty ones.
	ReplaceBlocks(blockCount int)
	DropTransactions()
	// RaiseFees makes the fees of the waiting transactions too low.
	RaiseFees()
	// SetStalled freezes or releases the finalized block that the adapters see.
	SetStalled(isStalled bool)
	// SetLogsOmitted makes the adapters' node answer queries of events with nothing.
	SetLogsOmitted(isOmitted bool)
	SetBlocked(address string, isBlocked bool)
}

// RunConformance calls start once for each check.
func RunConformance(t *testing.T, start func(*testing.T) Harness) {
	for name, check := range map[string]func(*suite){
		"only finalized events are read":     (*suite).checkFinality,
		"pages have no gap":                  (*suite).checkPages,
		"a replaced final block is an error": (*suite).checkFinalityViolation,
		"so is one after the last event":     (*suite).checkFinalityViolationWithoutEvent,
		"steady payouts starve no address":   (*suite).checkPayoutFairness,
		"two attestors pay once":             (*suite).checkPayouts,
		"a payout survives the chain":        (*suite).checkPayoutUnderFaults,
		"a blocked recipient delays nobody":  (*suite).checkBlockedRecipient,
		"a new incarnation voids signatures": (*suite).checkIncarnations,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness := start(t)
			check(&suite{t, harness, []chain.Adapter{harness.OpenAdapter(0), harness.OpenAdapter(1), harness.OpenAdapter(2)}})
		})
	}
}

type suite struct {
	t *testing.T
	Harness
	adapters []chain.Adapter
}

// requireEvents compares the events after after, each as "NAME:DEPOSIT", "paid:TOTAL" or "started:ID", in the view of every adapter.
func (s *suite) requireEvents(after *pb.ChainEvent, limit int, expected ...string) (events []*pb.ChainEvent) {
	s.t.Helper()
	for index, adapter := range s.adapters {
		read, err := adapter.ReadEvents(s.t.Context(), after, limit)
		require.NoError(s.t, err)
		var actual []string
		for offset, event := range read {
			if actual = append(actual, fmt.Sprint(event.Participant, ":", event.Deposit)); event.PaidTotal != 0 {
				actual[offset] = fmt.Sprint("paid:", event.PaidTotal)
			} else if event.IncarnationId != 0 {
				actual[offset] = fmt.Sprint("started:", event.IncarnationId)
			}
			if event.Sequence != after.GetSequence()+uint64(offset)+1 {
				s.t.Fatalf("events[%d]={%v} does not follow sequence=%d", offset, event, after.GetSequence())
			}
		}
		isEqual := func(left, right *pb.ChainEvent) bool { return proto.Equal(left, right) }
		if !slices.Equal(actual, expected) || index > 0 && !slices.EqualFunc(read, events, isEqual) {
			s.t.Fatalf("adapter=%d has events=%q, expected %q and the same bytes as the others", index, actual, expected)
		}
		events = read
	}
	return events
}

func (s *suite) requireBalance(address string, expected int64) {
	s.t.Helper()
	if actual := s.ReadBalance(address); actual != expected {
		s.t.Fatalf("address=%s has balance=%d, expected %d", address, actual, expected)
	}
}

// submitPayouts takes one step of each of attestors, and then mines a block.
func (s *suite) submitPayouts(attestors []int, payouts ...*pb.Payout) {
	s.t.Helper()
	for _, index := range attestors {
		require.NoError(s.t, s.adapters[index].SubmitPayouts(s.t.Context(), 0, payouts))
	}
	s.MineBlock()
}

func (s *suite) checkFinality() {
	s.SendDeposit("replaced", 1)
	s.MineBlock()
	s.requireEvents(nil, 10)
	s.ReplaceBlocks(1)
	s.FinalizeBlocks()
	s.requireEvents(nil, 10)
	s.SetStalled(true)
	s.SendDeposit("alice", 2)
	s.FinalizeBlocks()
	s.requireEvents(nil, 10)
	s.SetStalled(false)
	s.requireEvents(nil, 10, "alice:2")
	s.SendDeposit("unfinalized", 4)
	s.MineBlock()
	if state, err := s.adapters[0].ReadState(s.t.Context()); state != (chain.State{LastSequence: 1, Holdings: 2}) {
		s.t.Errorf("ReadState = %+v, %v; expected only the finalized deposit", state, err)
	}
}

func (s *suite) checkPages() {
	for _, name := range []string{"a", "b", "\xff"} {
		s.SendDeposit(name, 1)
	}
	for range 10 {
		s.FinalizeBlocks()
	}
	s.SendDeposit("d", 1)
	s.FinalizeBlocks()
	s.SetLogsOmitted(true)
	if events, err := s.adapters[0].ReadEvents(s.t.Context(), nil, 10); err == nil {
		s.t.Errorf("ReadEvents = %v from a node that omits them, expected an error", events)
	}
	s.SetLogsOmitted(false)
	first := s.requireEvents(nil, 2, "a:1", "b:1")
	rest := s.requireEvents(first[1], 10, ":1", "d:1")
	s.requireEvents(rest[1], 10)
	// A restored ledger asks for earlier events again.
	s.requireEvents(first[0], 1, "b:1")
}

func (s *suite) checkFinalityViolation() {
	s.SendDeposit("alice", 1)
	s.FinalizeBlocks()
	event := s.requireEvents(nil, 1, "alice:1")[0]
	s.ReplaceBlocks(6)
	s.FinalizeBlocks()
	if _, err := s.adapters[0].ReadEvents(s.t.Context(), event, 1); !errors.Is(err, chain.ErrFinalityViolated) {
		s.t.Errorf("error=%v, expected %v", err, chain.ErrFinalityViolated)
	}
}

func (s *suite) checkFinalityViolationWithoutEvent() {
	s.FinalizeBlocks()
	s.FinalizeBlocks()
	s.requireEvents(nil, 1)
	s.ReplaceBlocks(8)
	if _, err := s.adapters[0].ReadEvents(s.t.Context(), nil, 1); !errors.Is(err, chain.ErrFinalityViolated) {
		s.t.Errorf("error=%v, expected %v", err, chain.ErrFinalityViolated)
	}
}

// checkPayoutFairness lists every address at each step, as a ledger does until the payments are final.
func (s *suite) checkPayoutFairness() {
	payouts := make([]*pb.Payout, 120)
	for index := range payouts {
		payouts[index] = &pb.Payout{Address: s.NewAddress(), OrderedTotal: 1}
	}
	s.SendDeposit("alice", 1000)
	s.MineBlock()
	for range 4 {
		payouts[0].OrderedTotal++
		s.submitPayouts([]int{0, 1}, payouts...)
	}
	for _, payout := range payouts {
		s.requireBalance(payout.Address, payout.OrderedTotal)
	}
}

func (s *suite) checkPayouts() {
	recipient := s.NewAddress()
	s.SendDeposit("alice", 100)
	s.MineBlock()
	s.submitPayouts([]int{0}, &pb.Payout{Address: recipient, OrderedTotal: 100})
	s.requireBalance(recipient, 0)
	for _, total := range []int64{30, 30, 10} {
		s.submitPayouts([]int{1, 2}, &pb.Payout{Address: recipient, OrderedTotal: total})
		s.requireBalance(recipient, 30)
	}
	s.submitPayouts([]int{2}, &pb.Payout{Address: recipient, OrderedTotal: 45})
	s.requireBalance(recipient, 45)
	s.FinalizeBlocks()
	s.requireEvents(nil, 10, "alice:100", "paid:30", "paid:45")
}

func (s *suite) checkPayoutUnderFaults() {
	payout := &pb.Payout{Address: s.NewAddress()}
	s.SendDeposit("alice", 100)
	s.FinalizeBlocks()
	for _, injectFault := range []func(){
		s.DropTransactions,
		s.RaiseFees,
		func() { s.MineBlock(); s.ReplaceBlocks(1) },
		func() { s.RaiseFees(); s.adapters[0] = s.OpenAdapter(0) },
	} {
		payout.OrderedTotal += 10
		for attemptCount := 0; s.ReadBalance(payout.Address) < payout.OrderedTotal; attemptCount++ {
			// A node may refuse an attempt, as for too low a fee.
			err := errors.Join(s.adapters[0].SubmitPayouts(s.t.Context(), 0, []*pb.Payout{payout}),
				s.adapters[1].SubmitPayouts(s.t.Context(), 0, []*pb.Payout{payout}))
			switch attemptCount {
			case 0:
				injectFault()
				s.requireBalance(payout.Address, payout.OrderedTotal-10)
			case maxAttemptCount:
				s.t.Fatalf("ordered_total=%d is unpaid; the last error was %v", payout.OrderedTotal, err)
			default:
				s.MineBlock()
			}
		}
		s.FinalizeBlocks()
		s.requireBalance(payout.Address, payout.OrderedTotal)
	}
}

func (s *suite) checkBlockedRecipient() {
	blocked, other := &pb.Payout{Address: s.NewAddress(), OrderedTotal: 1}, &pb.Payout{Address: s.NewAddress(), OrderedTotal: 2}
	s.SendDeposit("alice", 100)
	s.SetBlocked(blocked.Address, true)
	s.submitPayouts([]int{0, 1}, blocked, other)
	s.requireBalance(blocked.Address, 0)
	s.requireBalance(other.Address, 2)
	s.SetBlocked(blocked.Address, false)
	s.submitPayouts([]int{0}, blocked)
	s.requireBalance(blocked.Address, 1)
}

func (s *suite) checkIncarnations() {
	ctx, lost := s.t.Context(), &pb.Payout{Address: s.NewAddress(), OrderedTotal: 100}
	startIncarnation := func(incarnationID uint64, attestors ...int) {
		for _, index := range attestors {
			require.NoError(s.t, s.adapters[index].StartIncarnation(ctx, incarnationID))
			s.MineBlock()
		}
	}
	s.SendDeposit("alice", 100)
	s.SetBlocked(lost.Address, true)
	s.submitPayouts([]int{0, 1}, lost)
	s.SetBlocked(lost.Address, false)
	startIncarnation(9, 2, 2)
	startIncarnation(7, 0, 1)
	if err := s.adapters[2].SubmitPayouts(ctx, 0, []*pb.Payout{lost}); err == nil {
		s.t.Error("SubmitPayouts has succeeded for an earlier incarnation, expected an error")
	}
	for _, expected := range []int64{0, 1} {
		require.NoError(s.t, s.adapters[expected].SubmitPayouts(ctx, 7, []*pb.Payout{{Address: lost.Address, OrderedTotal: 1}}))
		s.MineBlock()
		s.requireBalance(lost.Address, expected)
	}
	// A vote from before a start does not count, and no incarnation returns.
	startIncarnation(9, 0)
	startIncarnation(8, 0, 1)
	startIncarnation(7, 0, 1)
	s.FinalizeBlocks()
	s.requireEvents(nil, 10, "alice:100", "started:7", "paid:1", "started:8")
}
