package cluster_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/completion"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRunningGatewayServesADayThatIsClosedAgain(t *testing.T) {
	t.Parallel()
	const date = "2026-03-02"
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "archive_count=0")
	api, request := started.NewOperatorClient(), &pb.GetArchiveSignatureRequest{Date: date}
	depositOnFirstLedger(t, api, "lost")
	_, err := api.CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: date})
	require.NoError(t, err)
	lost, err := api.GetArchiveSignature(t.Context(), request)
	require.NoError(t, err)

	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(started.GetDataDirectory(id)))
	}
	release()
	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	clustertest.WaitUntil(t, func() error {
		_, err := group.AcceptDataLoss(t.Context())
		return err
	})
	clustertest.WaitUntil(t, func() error {
		_, err := completion.CompleteLegs(t.Context(), started.Access, 1, true)
		return err
	})
	clustertest.WaitUntil(t, func() error {
		signature, err := api.GetArchiveSignature(t.Context(), request)
		if err == nil && bytes.Equal(signature.Digests, lost.Digests) {
			err = errors.New("the day has the digests of its lost statements, expected new ones")
		}
		return err
	})
}
