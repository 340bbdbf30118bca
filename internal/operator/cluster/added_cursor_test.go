package cluster_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLedgerAddedAfterRestoreRefusesEarlierCursor(t *testing.T) {
	depositOnAddedLedger := func(api *client.Client, requestID string) uint64 {
		result, err := api.Deposit(t.Context(),
			&pb.FundsRequest{Ledger: 2, Participant: "member-debtor", Amount: 1, RequestId: requestID})
		requireNoError(t, err)
		return result.Cursor
	}
	var earlierCursor uint64
	api, _ := restoreWithAddedLedger(t, func(api *client.Client) { earlierCursor = depositOnAddedLedger(api, "lost") })
	for index := 0; depositOnAddedLedger(api, fmt.Sprint(index)) <= earlierCursor; {
		index++
	}
	errAccepted := errors.New("the cursor is accepted")
	followLedger := func(afterCursor uint64) error {
		return api.FollowLedger(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: afterCursor},
			func(*pb.LedgerEventBatch) error { return errAccepted })
	}
	if err := followLedger(earlierCursor); client.GetError(err).GetBackupCursor() == 0 {
		t.Errorf("after_cursor=%d of the previous cluster: %v, expected an error with backup_cursor", earlierCursor, err)
	}
	if err := followLedger(0); !errors.Is(err, errAccepted) {
		t.Errorf("after_cursor=0: %v, expected the stream from genesis", err)
	}
}
