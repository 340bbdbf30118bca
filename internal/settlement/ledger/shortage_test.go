package ledger_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestShortageRefusesOnlyNewRecords(t *testing.T) {
	t.Parallel()
	for version, refusal := range map[uint8]pb.ErrorCode{
		machine.VersionShortages - 1: codeSuccess, machine.VersionShortages: pb.ErrorCode_ERROR_CODE_OVERLOADED,
	} {
		f := newFundedFixtureInVersion(t, version)
		f.asMember("alice").expectWrite(buildTradePost("alice"), codeSuccess)
		short := f.asOperator("olga")
		short.header.HasShortage = true
		growing := []any{
			&pb.PostCommand{Debtor: "alice", Id: "due", Creditor: "bob", Amount: 1},
			&pb.PostCommand{Debtor: "alice", Id: "deferred", Creditor: "bob", Amount: 1, ValueDate: 50_000},
			&pb.TransferCommand{RequestId: "open", Payer: swap.Issuer, Payee: "carol", Amount: 1},
			parseCommand(t, strings.Replace(tradeText, `"fx"`, `"other"`, 1)),
		}
		for _, write := range growing {
			short.expectWrite(write, refusal)
		}
		for _, write := range []any{
			&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100},
			&pb.TransferCommand{RequestId: "fund", Payer: swap.Issuer, Payee: "bob", Amount: 1},
			&pb.PayObligationCommand{RequestId: "pay", Debtor: "alice", Id: "x", Amount: 100},
			&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "y"},
			buildTradePost("bob"),
		} {
			short.expectWrite(write, codeSuccess)
		}
		for _, write := range growing {
			if result := f.asOperator("olga").expectWrite(write, codeSuccess); result.Duplicate != (refusal == codeSuccess) {
				t.Errorf("version=%d: the repetition of {%v} has result={%v}", version, write, result)
			}
		}
	}
}

func TestShortageReturnsNoDepositOfAVault(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.asOperator("olga").bindVault("vault", codeSuccess)
	f.startIncarnation()
	for _, name := range []string{"a", "b"} {
		attestor := f.asMember(name)
		attestor.header.HasShortage = true
		attestor.attestEvent(&pb.ChainEvent{Sequence: 2, Participant: "erin", Deposit: 7}, codeSuccess)
	}
	if backing := f.readBacking(0).Backing; backing.OrderedTotal != 0 || backing.OutstandingTotal != 7 {
		t.Errorf("backing={%v}, expected a credit of 7", backing)
	}
}

func TestShortageHasTheSameEffectWithWorkers(t *testing.T) {
	t.Parallel()
	const postCount = 2000
	serial, parallel := newTracedReplica(nil), newTracedReplica(func(int) int { return 2 })
	for index, hasShortage := range []bool{false, true} {
		batch := wire.StartClientWrites(nil, wire.BatchHeader{HasShortage: hasShortage}, wire.Actor{})
		for number := range postCount {
			batch = wire.AppendPost(batch, &wire.Post{Debtor: "alice", ID: fmt.Sprint(index, "-", number), Creditor: "bob", Amount: 1})
		}
		entry := &machine.Entry{
			Version: machine.NewestVersion, Index: uint64(index + 1), TimeMS: startMS, NeedsResponses: true,
			Requests: []machine.Request{{Caller: machine.RoleGateway, Payload: batch}},
		}
		if !bytes.Equal(parallel.applyEntry(t, entry, true), serial.applyEntry(t, entry, true)) {
			t.Fatalf("workers change the result at index=%d", entry.Index)
		}
	}
	if count := parallel.GetStatus().OpenObligationCount; count != postCount {
		t.Errorf("open_obligation_count=%d, expected %d", count, postCount)
	}
}

func TestPostDuringAShortageGetsNoHint(t *testing.T) {
	t.Parallel()
	f := &predictorFixture{fixture: newFundedFixture(t), t: t}
	f.predictor = f.ledger.NewPredictor()
	f.admitAs(machine.RoleGateway, wire.BatchHeader{HasShortage: true}, wire.Post{Debtor: "alice", ID: "new", Creditor: "bob", Amount: 1})
	if amounts := f.takeHintedAmounts(); len(amounts) != 0 {
		t.Errorf("hinted amounts=%v, expected none", amounts)
	}
}

// The bounds are those of TestOpenObligationTakesItsDocumentedMemory.
func TestEstimateOfAReleaseCoversItsMemory(t *testing.T) {
	t.Parallel()
	for minBytes, post := range map[int64]*pb.PostCommand{
		240: {Id: "invoice-000001"},
		1300: {
			Id: strings.Repeat("i", swap.MaxIDBytes), CounterpartyId: strings.Repeat("c", swap.MaxIDBytes),
			Reference: strings.Repeat("r", wire.MaxReferenceBytes),
		},
	} {
		f := newFundedFixture(t)
		post.Debtor, post.Creditor, post.Amount, post.ValueDate = "alice", "bob", 1, 50_000
		f.requireAccepted(post)
		if count, byteCount := f.ledger.EstimateRelease(); count != 1 || byteCount < minBytes || byteCount > 2*minBytes {
			t.Errorf("obligation_count=%d and byte_count=%d, expected 1 and %d to %d", count, byteCount, minBytes, 2*minBytes)
		}
	}
}

func (f *fixture) postForDate(valueDate uint32, postCount int) {
	for number := range postCount {
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(valueDate, "-", number), Creditor: "bob", Amount: 1, ValueDate: valueDate})
	}
}

func TestEstimateOfAReleaseFollowsTheDayWithTheMostDebts(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	expectEstimate := func(step string, expectedCount int64) {
		t.Helper()
		if count, _ := f.ledger.EstimateRelease(); count != expectedCount {
			t.Errorf("after %s: obligation_count=%d, expected %d", step, count, expectedCount)
		}
	}
	f.postForDate(10, 5)
	f.postForDate(11, 3)
	f.postForDate(12, 2)
	expectEstimate("the posts", 5)
	f.restartLedger()
	expectEstimate("a restart", 5)
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "10-0"})
	expectEstimate("a cancellation", 4)
	f.advanceTo(10 * swap.DayMS)
	expectEstimate("the first release", 3)
	f.advanceTo(12 * swap.DayMS)
	expectEstimate("the last release", 0)
}

func TestEstimateOfAReleaseFollowsThePresentDebts(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.postForDate(10, 1000)
	_, expectedBytes := f.ledger.EstimateRelease()
	expectEstimate := func(step string, toleranceBytes int64) {
		t.Helper()
		if _, byteCount := f.ledger.EstimateRelease(); byteCount < expectedBytes || byteCount > expectedBytes+toleranceBytes {
			t.Errorf("after %s: byte_count=%d, expected %d to %d", step, byteCount, expectedBytes, expectedBytes+toleranceBytes)
		}
	}
	f.restartLedger()
	expectEstimate("a restart", 0)
	postLongDebt := func(id string, valueDate uint32) {
		f.requireAccepted(&pb.PostCommand{
			Debtor: "alice", Id: id, Creditor: "bob", Amount: 1, ValueDate: valueDate, Reference: strings.Repeat("r", wire.MaxReferenceBytes),
		})
	}
	postLongDebt("first", 9)
	expectEstimate("one long debt", expectedBytes/50)
	for number := range 100 {
		postLongDebt(fmt.Sprint("released", number), 9)
		postLongDebt(fmt.Sprint("cancelled", number), 11)
		f.requireAccepted(&pb.CancelObligationCommand{RequestId: fmt.Sprint("cancel", number), Debtor: "alice", Id: fmt.Sprint("cancelled", number)})
	}
	f.advanceTo(9 * swap.DayMS)
	expectEstimate("the removal of the long debts", 0)
}

func TestFutureShortageRefusesOnlyDebtsForTheDaysWithTheMostDebts(t *testing.T) {
	t.Parallel()
	for version, refusal := range map[uint8]pb.ErrorCode{
		machine.VersionShortages - 1: codeSuccess, machine.VersionShortages: pb.ErrorCode_ERROR_CODE_OVERLOADED,
	} {
		f := newFundedFixtureInVersion(t, version)
		f.postForDate(10, 6)
		f.postForDate(11, 3)
		f.postForDate(12, 2)
		short := f.asOperator("olga")
		short.header.HasFutureShortage = true
		for valueDate, expected := range map[uint32]pb.ErrorCode{0: codeSuccess, 10: refusal, 11: refusal, 12: codeSuccess, 13: codeSuccess} {
			short.expectWrite(&pb.PostCommand{Debtor: "alice", Id: fmt.Sprint("new-", valueDate), Creditor: "bob", Amount: 1, ValueDate: valueDate}, expected)
		}
		short.expectWrite(&pb.TransferCommand{RequestId: "open", Payer: swap.Issuer, Payee: "carol", Amount: 1}, codeSuccess)
	}
}
