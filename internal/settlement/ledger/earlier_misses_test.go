package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
