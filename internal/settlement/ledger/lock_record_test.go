package ledger_test

import (
	"fmt"
	"slices"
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

func TestLockRecordKeepsEarlierMissesFromVersion5(t *testing.T) {
	for version, expected := range map[uint8][]uint32{4: nil, 5: {5_005, 10_009, 15_012, 20_014}} {
		f := newFixture(t)
		f.executeInVersion(version,
			&pb.TransferCommand{RequestId: "d", Payer: swap.Issuer, Payee: "alice", Amount: 100})
		f.executeInVersion(version, buildPost("x", 100, 0))
		f.executeInVersion(version,
			&pb.ConfigureAccountCommand{RequestId: "r", Participant: "alice", SelfLocking: new(true)})
		for index := range int64(6) {
			f.timeMS += 5_000 + index
			reserve := buildLastLeg(fmt.Sprint(swap.FinderPrefix, index), "x", 60)
			reserve.Terms.FirstTimeoutMs += f.timeMS - startMS
			reserve.Terms.LeaseUntilMs += f.timeMS - startMS
			f.executeInVersion(version, reserve)
			f.executeInVersion(version,
				&cancelCommand{Terms: reserve.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT})
		}
		f.restartLedger()
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Participant: "alice"}}}
		record := f.executeQuery(query).Accounts[0].LockRecord
		if record.GetMissCount() != 5 || !slices.Equal(record.EarlierMissAgesMs, expected) {
			t.Errorf("lock_record={%v} in version=%d, expected 5 misses and the ages %v", record, version, expected)
		}
	}
}
