package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestCloseAndScheduleAreListedOnceAfterFailures(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	restartShard := f.killNodes("coordinator")
	for range 2 {
		requireNoError(t, getError(f.operator.CloseDay(ctx, &pb.CloseDayRequest{Date: "2026-03-02"})))
		requireNoError(t, getError(f.operator.SetCloseSchedule(ctx, &pb.SetCloseScheduleRequest{RequestId: "off"})))
	}
	restartGateway := f.killNodes("gateway")
	restartShard()
	restartGateway()
	f.RequireReady()

	tokenID := getActor(t, f.operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).TokenId
	expected := []string{"ACTION_KIND_CLOSE_DAY date=2026-03-02 pay_due=false", "ACTION_KIND_SCHEDULE_CLOSE off"}
	clustertest.WaitUntil(t, func() error {
		var actual []string
		for action, err := range f.operator.IterateOperatorActions(ctx, &pb.ListOperatorActionsRequest{}) {
			if err != nil {
				return err
			}
			if action.Actor.GetTokenId() == tokenID {
				actual = append(actual, fmt.Sprint(action.Kind, " ", action.Details))
			}
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("actions of token_id=%s = %q, expected %q", tokenID, actual, expected)
		}
		return nil
	})
}
