package gateway

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// emptyResult stands for each result that a ledger leaves out. It is never modified.
var emptyResult = &pb.LedgerResult{}

// getActor returns the zero value for a nil caller.
func (c *caller) getActor() wire.Actor {
	if c == nil {
		return wire.Actor{}
	}
	role := pb.ActorRole_ACTOR_ROLE_PARTICIPANT
	if c.isOperator() {
		role = pb.ActorRole_ACTOR_ROLE_OPERATOR
	}
	return wire.NewActor(role, c.claims.Subject, c.claims.TokenID)
}

// submitBatch sends a batch of writeCount writes without blocking. handle gets one
// result for each, whether or not the ledger answers, and must not block.
func (l *ledgerGroup) submitBatch(
	batch []byte, writeCount int, priority replica.Priority, handle func(*pb.LedgerResponse),
) {
	finish := func(reply []byte, isResent bool, replyError error) {
		l.inFlightCount.Add(-int64(writeCount))
		response := &pb.LedgerResponse{}
		err := l.decodeReply(reply, replyError, response)
		if err == nil {
			err = l.expandResults(response, writeCount)
		}
		if err != nil && replyError == nil {
			// The batch has applied.
			err = ensureRetryable(err)
		}
		if err != nil {
			response = newFailedResponse(err, writeCount)
		} else if isResent {
			markResent(response.Results)
		}
		handle(response)
	}
	if l.inFlightCount.Add(int64(writeCount)) > maxInFlightCommands && priority == replica.PriorityNormal {
		finish(nil, false, replica.ErrOverloaded)
		return
	}
	l.client.SubmitReportingResend(batch, priority, finish)
}

// markResent adapts the results of a batch of which another copy may have applied before, or may yet.
func markResent(results []*pb.LedgerResult) {
	for _, result := range results {
		if result.Duplicate {
			result.Resent = true
		} else if result.Error.GetRetryable() {
			result.Error = pb.NewError(codeUnavailable, "%s; another copy of the write may apply", result.Error.Message)
		}
	}
}

func newFailedResponse(err *pb.Error, writeCount int) *pb.LedgerResponse {
	return &pb.LedgerResponse{Results: slices.Repeat([]*pb.LedgerResult{{Error: err}}, writeCount)}
}

// expandResults gives response one result for each write.
func (l *ledgerGroup) expandResults(response *pb.LedgerResponse, writeCount int) *pb.Error {
	if int(response.WriteCount) != writeCount || len(response.ResultIndexes) != len(response.Results) ||
		slices.ContainsFunc(response.ResultIndexes, func(index uint32) bool { return index >= response.WriteCount }) {
		return pb.NewError(codeInternal, "%s answered %d writes with %d results at %d indexes, expected %d writes",
			l.name, response.WriteCount, len(response.Results), len(response.ResultIndexes), writeCount)
	}
	expanded := slices.Repeat([]*pb.LedgerResult{emptyResult}, writeCount)
	for position, index := range response.ResultIndexes {
		expanded[index] = response.Results[position]
	}
	response.Results = expanded
	return nil
}

func encodeCommands(actor wire.Actor, commands ...*pb.LedgerCommand) []byte {
	batch := wire.StartWrites(nil, actor)
	for _, command := range commands {
		batch = wire.AppendLedgerCommand(batch, command)
	}
	return batch
}

// submitCommands is submitBatch for commands of the gateway itself.
func (l *ledgerGroup) submitCommands(
	commands []*pb.LedgerCommand, priority replica.Priority, handle func(*pb.LedgerResponse),
) {
	l.submitBatch(encodeCommands(wire.Actor{}, commands...), len(commands), priority, handle)
}

// executeCommand sends one command that must not wait behind new work, and returns its result.
func (l *ledgerGroup) executeCommand(ctx context.Context, command *pb.LedgerCommand) *pb.LedgerResult {
	client, _ := ctx.Value(callerKey{}).(*caller)
	return l.executeBatch(ctx, encodeCommands(client.getActor(), command))
}

// executeBatch is executeCommand for the batch of one command.
func (l *ledgerGroup) executeBatch(ctx context.Context, batch []byte) *pb.LedgerResult {
	if ctx.Err() != nil {
		return &pb.LedgerResult{Error: l.convertError(ctx.Err())}
	}
	ctx, cancel := newVerdictContext(ctx)
	defer cancel()
	results := make(chan *pb.LedgerResult, 1)
	l.submitBatch(batch, 1, replica.PriorityHigh, func(response *pb.LedgerResponse) { results <- response.Results[0] })
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		return &pb.LedgerResult{Error: l.convertError(ctx.Err())}
	}
}
