package driver

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

const (
	controlDuration = 500 * time.Millisecond
	// escrowCap admits about two legs at a time.
	escrowCap = maxAmount
)

// toggleControls caps one scarce participant's escrow, and in turn suspends that participant and pauses ledger 1,
// until the load ends. It counts as a pending call, so that it cannot resume a ledger during the final reads.
func (d *Driver) toggleControls(ctx context.Context) {
	s, name := d.operator, d.population.scarce[2].name
	for end := time.Now().Add(d.options.Duration); ctx.Err() == nil && time.Until(end) > 0; {
		for _, isActive := range []bool{true, false} {
			probeCall(ctx, s, record.Call, s.ConfigureParticipant, &pb.ConfigureParticipantRequest{
				RequestId: d.createID(), Participant: name, Ledgers: []uint32{1}, Suspended: proto.Bool(isActive),
				EscrowCap: proto.Int64(escrowCap),
			})
			sleepUnlessDone(ctx, controlDuration)
		}
		for _, isActive := range []bool{true, false} {
			probeCall(ctx, s, record.Call, s.PauseLedger,
				&pb.PauseLedgerRequest{RequestId: d.createID(), Ledger: 1, Paused: isActive})
			sleepUnlessDone(ctx, controlDuration)
		}
		sleepUnlessDone(ctx, min(20*controlDuration, time.Until(end)))
	}
}
