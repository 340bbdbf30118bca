package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

var participants = []string{"a", "b", "c"}

// commandSource draws commands that often collide on accounts, obligations and swaps.
type commandSource struct {
	*rapid.T
	reserves []*reserveCommand
}

func (s *commandSource) drawNumber(label string, low, high int64) int64 {
	return rapid.Int64Range(low, high).Draw(s.T, label)
}

// drawSwap draws the legs a -> b -> c -> a that lie on ledger 1.
func (s *commandSource) drawSwap(timeMS int64) (commands []any) {
	ledgers := rapid.SampledFrom([][]uint32{{1, 2, 3}, {1, 1, 2}, {2, 1, 1}, {1, 1, 1}, {1, 2, 1}}).Draw(s.T, "ledgers")
	terms := buildTerms(fmt.Sprint("s", len(s.reserves)), s.drawNumber("amount", 1, 70), ledgers...)
	terms.LeaseUntilMs, terms.FirstTimeoutMs, terms.StaggerMs = timeMS+2000, timeMS+3000, 1000
	terms.RefundGuard = rapid.Bool().Draw(s.T, "guard")
	for index, ledger := range ledgers {
		if ledger == 1 {
			reserve := buildReserve(terms, uint32(index), participants[index], participants[(index+1)%3],
				fmt.Sprint(s.drawNumber("id", 0, 2)))
			reserve.Lock, reserve.WaitUntilMs = s.drawNumber("lock", 0, 3) > 0, timeMS+s.drawNumber("wait", 0, 1500)
			reserve.Leg.SetOff = ledgers[(index+2)%3] == 1 && (index > 0 || ledgers[1] == 1)
			if s.drawNumber("is_pair_leg", 0, 1) == 1 {
				reserve.Leg.Allocations = nil
			}
			s.reserves, commands = append(s.reserves, reserve), append(commands, reserve)
		}
	}
	return commands
}

func (s *commandSource) drawCommands(timeMS int64, requestID string) []any {
	kind := s.drawNumber("kind", 0, 13)
	if kind < 3 || len(s.reserves) == 0 {
		return s.drawSwap(timeMS)
	}
	reserve := rapid.SampledFrom(s.reserves[max(0, len(s.reserves)-6):]).Draw(s.T, "reserve")
	leg, terms, amount := reserve.Leg, reserve.Terms, s.drawNumber("amount", 1, 150)
	id := fmt.Sprint(s.drawNumber("id", 0, 2))
	return []any{[]any{
		reserve,
		&pb.LockCommand{Hashlock: terms.Hashlock, LegIndex: reserve.LegIndex},
		buildClaim(terms.SubmissionId),
		buildCancel(reserve),
		&pb.RelayCommand{
			SourceLedger: uint32(2 + amount%2), ToMs: timeMS, Reveals: encodeReveal(terms.SubmissionId, timeMS-1),
		},
		&pb.AmendCommand{RequestId: requestID, Debtor: leg.Payer, Id: id, Amount: amount},
		&pb.CancelObligationCommand{RequestId: requestID, Debtor: leg.Payer, Id: id},
		&pb.TransferCommand{RequestId: requestID, Payer: leg.Payer, Payee: leg.Payee, Amount: amount},
		&pb.TransferCommand{RequestId: requestID, Payer: swap.Issuer, Payee: leg.Payer, Amount: amount},
		&pb.PayObligationCommand{RequestId: requestID, Debtor: leg.Payer, Id: id, Amount: amount % 50},
		&pb.HoldObligationCommand{
			RequestId: requestID, Debtor: leg.Payer, Id: id, Party: leg.Payee, Held: amount%2 == 0,
		},
	}[kind-3]}
}

func checkInvariants(f *fixture) {
	state := f.getOpenState()
	var total int64
	for _, account := range state.Accounts {
		if account.Reserved < 0 || account.Reserved > account.Balance || account.Escrowed < 0 {
			f.t.Fatalf("account={%v} violates 0 <= reserved <= balance", account)
		}
		total += account.Balance + account.Escrowed
	}
	if total != swap.Supply {
		f.t.Fatalf("balances plus escrows=%d, expected %d", total, swap.Supply)
	}
	for _, open := range state.Obligations {
		if open.Pending < 0 || open.Pending+open.Settled > open.Amount || open.Settled == open.Amount {
			f.t.Fatalf("open obligation={%v} is overpaid or paid", open)
		}
	}
}

// TestRandomCommandsKeepInvariants also runs a second replica that restarts
// from its snapshot before every command, and must stay identical.
func TestRandomCommandsKeepInvariants(t *testing.T) {
	longtest.SkipIfShort(t)
	rapid.Check(t, func(t *rapid.T) {
		steady, restarting := newFixture(t), newFixture(t)
		execute := func(command any) {
			restarting.restartLedger()
			restarting.timeMS = steady.timeMS
			expected, actual := steady.executeCommand(command), restarting.executeCommand(command)
			if !proto.Equal(expected, actual) {
				t.Fatalf("restarted replica has result={%v}, expected {%v}", actual, expected)
			}
			if !bytes.Equal(steady.takeSnapshot(), restarting.takeSnapshot()) {
				t.Fatalf("replicas have different snapshots after %T{%v}", command, command)
			}
			checkInvariants(steady)
		}
		for index, debtor := range participants {
			execute(&pb.TransferCommand{RequestId: debtor, Payer: swap.Issuer, Payee: debtor, Amount: 100})
			for id := range 3 {
				execute(&pb.PostCommand{
					Debtor: debtor, Id: fmt.Sprint(id), Creditor: participants[(index+1)%3], Amount: 120,
				})
			}
		}
		source := &commandSource{T: t}
		for range 60 {
			steady.timeMS += rapid.SampledFrom([]int64{0, 0, 0, 100, 500, 1000}).Draw(t, "elapsed")
			for _, command := range source.drawCommands(steady.timeMS, steady.newRequestID()) {
				execute(command)
			}
		}
		steady.timeMS += 60_000
		execute(&pb.RelayCommand{SourceLedger: 2, ToMs: steady.timeMS})
		execute(&pb.RelayCommand{SourceLedger: 3, ToMs: steady.timeMS})
		status := steady.ledger.GetStatus()
		if status.QueuedLegCount+status.ReservedLegCount+status.LockedLegCount+status.OverdueLegCount != 0 {
			t.Fatalf("status={%v}, expected no open leg after every timeout", status)
		}
		restarting.advanceTo(steady.timeMS + 1)
		for _, participant := range participants {
			_, closing := sumStatement(restarting, &pb.StatementQuery{Participant: participant, Limit: 5})
			steady.expectFunds(participant, closing, 0, 0)
		}
	})
}
