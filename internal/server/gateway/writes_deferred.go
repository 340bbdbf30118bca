package gateway

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxDeferredWrites is the number of deferred writes at which the gateway stops reading from their stream.
const maxDeferredWrites = 50_000

// deferredWrite is a write with a name that the gateway has not cached as a member's.
type deferredWrite struct {
	routedCommand
	index      uint64
	references [2]memberReference
	// rejection is set by checkDeposits.
	rejection *pb.Error
}

// getMemberReferences returns the names that write can give an account or funds. Unused elements are zero.
func getMemberReferences(client *caller, write *routedCommand) (references [2]memberReference) {
	transfer := write.command.GetTransfer()
	switch post, isOperator := &write.post, client.isOperator(); {
	case write.command == nil:
		references[0] = memberReference{
			field: "debtor", name: post.Debtor, mayRegister: !isOperator, isOperatorPost: isOperator,
		}
		references[1] = memberReference{field: "creditor", name: post.Creditor, isOperatorPost: isOperator}
	case transfer.GetPayer() == swap.Issuer:
		references[0] = memberReference{field: "participant", name: transfer.Payee, mayRegister: true}
	case transfer != nil && transfer.Payee != swap.Issuer:
		references[0] = memberReference{field: "payee", name: transfer.Payee, needsAccount: true}
	}
	return references
}

// resolveDeferredWrites waits for the registry. It then adds each deferred write to the plan, or its error to queue.
func (p *writePlan) resolveDeferredWrites(ctx context.Context, queue *resultQueue[*pb.WriteResult]) {
	if len(p.deferred) == 0 {
		return
	}
	p.checkDeposits(ctx)
	references := make([]memberReference, 0, 2*len(p.deferred))
	for index := range p.deferred {
		references = append(references, p.deferred[index].references[:]...)
	}
	checkMember := p.gateway.members.resolveMembers(ctx, references)
	for _, write := range p.deferred {
		err := getFirstError(write.rejection, checkMember(write.references[0]), checkMember(write.references[1]))
		if write.command == nil && err.GetCode() == codeNotFound {
			// Unless the ledger records the rejection, a delayed duplicate succeeds once the member exists.
			post := write.post.BuildMessage()
			post.Rejection, err = err, nil
			write.command = &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}
		}
		if err != nil {
			result := &pb.WriteResult{Index: write.index, Error: err}
			p.gateway.metrics.countWrites(result)
			queue.addResults(result)
		} else {
			p.addCommand(write.index, &write.routedCommand)
		}
	}
}

// submitDeferredWrites resolves and submits the deferred writes in the
// background, so that they delay no other write of their stream.
func (p *writePlan) submitDeferredWrites(
	ctx context.Context, capacity *semaphore.Weighted, queue *resultQueue[*pb.WriteResult],
) {
	writeCount := int64(len(p.deferred))
	// Acquire fails only when the stream has ended.
	if writeCount == 0 || capacity.Acquire(ctx, writeCount) != nil {
		return
	}
	background := p.gateway.newWritePlan(p.client)
	background.deferred = p.deferred
	for index := range p.parts {
		background.parts[index].deposits = p.parts[index].deposits
	}
	go func() {
		defer capacity.Release(writeCount)
		background.resolveDeferredWrites(ctx, queue)
		background.submitWrites(queue)
	}()
}
