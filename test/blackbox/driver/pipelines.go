package driver

import (
	"context"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// maxInFlight bounds each pipeline. At the bound, the load falls behind its schedule.
const maxInFlight = 20_000

// sendWrite records write and its result. handleReply, if not nil, then gets the result's error; it must not block.
func (d *Driver) sendWrite(
	ctx context.Context, writer *client.Writer, label record.Label, write *pb.Write, handleReply func(*pb.Error),
) {
	d.pendingCalls.Add(1)
	start := d.recorder.GetTime()
	handleResult := func(result *pb.WriteResult) {
		defer d.pendingCalls.Done()
		d.recorder.Append(record.Entry{
			Label: label, Method: "WriteStream", Start: start, Request: write, Response: result, Error: result.Error,
		})
		if handleReply != nil {
			handleReply(result.Error)
		}
	}
	if err := writer.Send(ctx, write, handleResult); err != nil {
		handleResult(&pb.WriteResult{Error: getError(ctx, err)})
	}
}

// sendSubmission is like sendWrite for a cycle.
func (d *Driver) sendSubmission(
	ctx context.Context, submitter *client.Submitter, label record.Label, submission *pb.CycleSubmission,
	handleReply func(*pb.Error),
) {
	d.pendingCalls.Add(1)
	start := d.recorder.GetTime()
	handleResult := func(result *pb.SubmitResult) {
		defer d.pendingCalls.Done()
		d.recorder.Append(record.Entry{
			Label: label, Method: "SubmitCycleStream", Start: start, Request: submission,
			Response: result.Cycle, Error: result.Error,
		})
		if handleReply != nil {
			handleReply(result.Error)
		}
	}
	if err := submitter.Send(ctx, submission, handleResult); err != nil {
		handleResult(&pb.SubmitResult{Error: getError(ctx, err)})
	}
}
