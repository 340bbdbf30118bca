package groupclient

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// EmptyResult stands for each result that a ledger leaves out. It is never modified.
var EmptyResult = &pb.LedgerResult{}

// SubmitBatch sends a batch of writeCount writes without blocking. handle gets one
// result for each, whether or not the ledger answers, and must not block.
func (l *Ledger) SubmitBatch(
	batch []byte, writeCount int, priority replica.Priority, handle func(*pb.LedgerResponse),
) {
	finish := func(reply []byte, isResent bool, replyError error) {
		l.inFlightCount.Add(-int64(writeCount))
		response := &pb.LedgerResponse{}
		err := l.DecodeReply(reply, replyError, response)
		if err == nil {
			err = l.expandResults(response, writeCount)
		}
		if err != nil && replyError == nil {
			// The batch has applied.
			err = apierror.EnsureRetryable(err)
		}
		if err != nil {
			response = NewFailedResponse(err, writeCount)
		} else if isResent {
			markResent(response.Results)
		}
		handle(response)
	}
	if l.inFlightCount.Add(int64(writeCount)) > maxInFlightCommands && priority == replica.PriorityNormal {
		finish(nil, false, replica.ErrOverloaded)
		return
	}
	l.Client.SubmitReportingResend(batch, priority, finish)
}

// markResent adapts the results of a batch of which another copy may have applied before, or may yet.
func markResent(results []*pb.LedgerResult) {
	for _, result := range results {
		if result.Duplicate {
			result.Resent = true
		} else if result.Error.GetRetryable() {
			result.Error = pb.NewError(apierror.Unavailable, "%s; another copy of the write may apply", result.Error.Message)
		}
	}
}

// NewFailedResponse gives each of writeCount writes the result err.
func NewFailedResponse(err *pb.Error, writeCount int) *pb.LedgerResponse {
	return &pb.LedgerResponse{Results: slices.Repeat([]*pb.LedgerResult{{Error: err}}, writeCount)}
}

// expandResults gives response one result for each write.
func (l *Ledger) expandResults(response *pb.LedgerResponse, writeCount int) *pb.Error {
	if int(response.WriteCount) != writeCount || len(response.ResultIndexes) != len(response.Results) ||
		slices.ContainsFunc(response.ResultIndexes, func(index uint32) bool { return index >= response.WriteCount }) {
		return pb.NewError(apierror.Internal, "%s answered %d writes with %d results at %d indexes, expected %d writes",
			l.Name, response.WriteCount, len(response.Results), len(response.ResultIndexes), writeCount)
	}
	expanded := slices.Repeat([]*pb.LedgerResult{EmptyResult}, writeCount)
	for position, index := range response.ResultIndexes {
		expanded[index] = response.Results[position]
	}
	response.Results = expanded
	return nil
}

func EncodeCommands(actor wire.Actor, commands ...*pb.LedgerCommand) []byte {
	batch := wire.StartWrites(nil, actor)
	for _, command := range commands {
		batch = wire.AppendLedgerCommand(batch, command)
	}
	return batch
}

// SubmitCommands is SubmitBatch for commands of the gateway itself.
func (l *Ledger) SubmitCommands(
	commands []*pb.LedgerCommand, priority replica.Priority, handle func(*pb.LedgerResponse),
) {
	l.SubmitBatch(EncodeCommands(wire.Actor{}, commands...), len(commands), priority, handle)
}

// ExecuteCommand sends one command that must not wait behind new work, and returns its result.
func (l *Ledger) ExecuteCommand(ctx context.Context, command *pb.LedgerCommand) *pb.LedgerResult {
	return l.ExecuteBatch(ctx, EncodeCommands(access.GetCaller(ctx).GetActor(), command))
}

// ExecuteTransfer is ExecuteCommand with replica.PriorityTransfer.
func (l *Ledger) ExecuteTransfer(ctx context.Context, command *pb.LedgerCommand) *pb.LedgerResult {
	return l.executeBatch(ctx, EncodeCommands(access.GetCaller(ctx).GetActor(), command), replica.PriorityTransfer)
}

// ExecuteBatch is ExecuteCommand for the batch of one command.
func (l *Ledger) ExecuteBatch(ctx context.Context, batch []byte) *pb.LedgerResult {
	return l.executeBatch(ctx, batch, replica.PriorityHigh)
}

func (l *Ledger) executeBatch(ctx context.Context, batch []byte, priority replica.Priority) *pb.LedgerResult {
	if ctx.Err() != nil {
		return &pb.LedgerResult{Error: l.ConvertError(ctx.Err())}
	}
	ctx, cancel := access.NewResponseGraceContext(ctx)
	defer cancel()
	results := make(chan *pb.LedgerResult, 1)
	l.SubmitBatch(batch, 1, priority, func(response *pb.LedgerResponse) { results <- response.Results[0] })
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		return &pb.LedgerResult{Error: l.ConvertError(ctx.Err())}
	}
}
