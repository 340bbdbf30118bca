package cluster_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueLedgerAddedAfterRestoreRefusesEarlierCursor(t *testing.T) {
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
	err := api.FollowLedger(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: earlierCursor},
		func(*pb.LedgerEventBatch) error { return errors.New("the previous cluster's cursor is accepted") })
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		err = nil
	}
	knownissue.ExpectFailure(t, "cursor is accepted", err)
}
