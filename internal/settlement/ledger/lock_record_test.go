package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLockRecordCountsMissedFoundCyclesAndSurvivesARestart(t *testing.T) {
	const timeout, found = pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT, swap.FinderPrefix + "1"
	startMS := newFundedFixture(t).timeMS
	testCases := []struct {
		name, submissionID string
		amount             int64
		reason             pb.RefusalReason
		hasMandate         bool
		expected           *pb.LockRecord
	}{
		{name: "miss", submissionID: found, amount: 60, reason: timeout,
			expected: &pb.LockRecord{MissCount: 1, MissedAtMs: startMS, Unresponsive: true}},
		{
			name: "missed probe", submissionID: found, amount: 1, reason: timeout,
			expected: &pb.LockRecord{Unresponsive: true},
		},
		{name: "submitted cycle", submissionID: "s", amount: 60, reason: timeout},
		{name: "another payer's miss", submissionID: found, amount: 60, reason: timeout, hasMandate: true},
		{name: "another cause", submissionID: found, amount: 60, reason: pb.RefusalReason_REFUSAL_REASON_CONTENTION},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFundedFixture(t)
			f.requireAccepted(&pb.ConfigureAccountCommand{
				RequestId: "r", Participant: "alice", SelfLocking: new(!testCase.hasMandate),
			})
			reserve := buildLastLeg(testCase.submissionID, "x", testCase.amount)
			f.requireAccepted(reserve)
			f.requireAccepted(&cancelCommand{Terms: reserve.Terms, Reason: testCase.reason})
			f.restartLedger()
			query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Participant: "alice"}}}
			if actual := f.executeQuery(query).Accounts[0].LockRecord; !proto.Equal(actual, testCase.expected) {
				t.Errorf("lock_record={%v}, expected {%v}", actual, testCase.expected)
			}
		})
	}
}
