package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) countHistoryKeys() (keyCount int) {
	_ = f.history.GetReader().Scan(nil, nil, func(_, _ []byte) bool {
		keyCount++
		return true
	})
	return keyCount
}

func TestClaimedSwapIsFoundWithoutItsOwnKey(t *testing.T) {
	for _, id := range []string{"client-1", swap.FinderPrefix + "a/1"} {
		for _, isRelayed := range []bool{false, true} {
			f, reserve := newFundedFixture(t), withLock(buildLastLeg(id, "x", 100))
			keyCount := f.countHistoryKeys()
			f.requireAccepted(reserve)
			expected := f.getSubmission(id)
			f.timeMS += 5
			if isRelayed {
				f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: f.timeMS, Reveals: encodeReveal(id, startMS)})
			} else {
				f.requireAccepted(buildClaim(id))
			}
			f.restartLedger()
			status := expected.Swaps[0].Legs[0].Status
			status.State, status.ReleasedAtMs = pb.LegClaimed, f.timeMS
			query := &pb.SubmissionsQuery{SubmissionIds: []string{id}}
			if isRelayed {
				query.Hashlock = reserve.Terms.Hashlock
			}
			result := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
			for _, actual := range result.Submissions {
				if !proto.Equal(actual, expected) {
					t.Errorf("is_relayed=%t: record={%v}, expected {%v}", isRelayed, actual, expected)
				}
			}
			if actual := f.countHistoryKeys(); actual != keyCount {
				t.Errorf("id=%q is_relayed=%t: key_count=%d, expected %d", id, isRelayed, actual, keyCount)
			}
		}
	}
}

func TestEntryFindsWhatItHasClosed(t *testing.T) {
	for version, expected := range map[uint8]string{
		3:                     `id="x" of debtor="alice" was posted on ledger=1 with creditor="bob" and amount=100`,
		machine.NewestVersion: `"alice" has used the ID "x" with other fields on ledger=1`,
	} {
		f := newFundedFixtureInVersion(t, version)
		f.requireAccepted(withLock(buildLastLeg("s", "x", 100)))
		claim := buildRequestAs(machine.RoleGateway, []any{buildClaim("s")})
		conflicting := buildRequest([]any{&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 7}})
		repeated := buildRequest([]any{&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100}})
		responses := f.applyEntry(claim, claim, conflicting, repeated)
		if result := f.decodeResult(claim, responses[1]); !result.Duplicate || result.Legs[0].State != pb.LegClaimed {
			t.Errorf("version=%d: the repeated claim has result={%v}, expected a CLAIMED duplicate", version, result)
		}
		if err := f.decodeResult(conflicting, responses[2]).Error; err.GetCode() != codeConflict || err.Message != expected {
			t.Errorf("version=%d: the other post has error=%v, expected ID_CONFLICT and %q", version, err, expected)
		}
		result := f.decodeResult(repeated, responses[3])
		if !result.Duplicate || result.ObligationState != pb.ObligationState_OBLIGATION_STATE_SETTLED {
			t.Errorf("version=%d: the repeated post has result={%v}, expected a SETTLED duplicate", version, result)
		}
	}
}

func TestPaymentsAreListedNewestFirst(t *testing.T) {
	f := newFundedFixture(t)
	var expected []string
	unsettled := int64(100)
	checkPayments := func() {
		var actual []string
		for query := (&pb.PaymentsQuery{Debtor: "alice", Id: "x", Limit: 1}); ; {
			page := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Payments{Payments: query}})
			for _, payment := range page.Payments {
				actual = append(actual, fmt.Sprint(payment.CycleId, payment.TimeMs, payment.Amount, payment.Unsettled))
			}
			query.PageToken = page.NextPageToken
			if len(query.PageToken) == 0 {
				break
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("payments=%v, expected %v", actual, expected)
		}
	}
	for _, amounts := range [][]int64{{}, {1}, {2, 3}, {4}} {
		f.timeMS++
		var claims []any
		for _, amount := range amounts {
			reserve := withLock(buildLastLeg(fmt.Sprint("s", amount), "x", amount))
			f.requireAccepted(reserve)
			claims, unsettled = append(claims, buildClaim(reserve.Terms.SubmissionId)), unsettled-amount
			expected = slices.Insert(expected, 0,
				fmt.Sprint(swap.FormatCycleID(reserve.Terms.Hashlock), f.timeMS, amount, unsettled))
		}
		f.applyEntry(buildRequestAs(machine.RoleCoordinator, claims))
		f.restartLedger()
		checkPayments()
	}
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "x"})
	checkPayments()
}
