package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRevocationsAreLoadedWithARoundTripAboveTheProbeTimeout(t *testing.T) {
	waitUntilLoaded := func(ctx context.Context, g *Gateway) *pb.Error {
		go g.pollRevocations(ctx)
		time.Sleep(groupclient.ProbeTimeout + revocationDelay)
		select {
		case <-g.tokens.loaded:
			return nil
		default:
			return errRevocationsUnknown
		}
	}
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2400 * time.Millisecond} {
		if err := runOnSlowLink(t, grouptest.SlowLink{RoundTrip: roundTrip}, waitUntilLoaded); err != nil {
			t.Errorf("a new gateway with round_trip=%s has error=%v, expected none", roundTrip, err)
		}
	}
}
