package writes

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxDeferredWrites is the number of deferred writes at which the gateway stops reading from their stream.
const maxDeferredWrites = 50_000

// deferredWrite is a write with a name that the gateway has not cached as a member's, or one for checkApprovals.
type deferredWrite struct {
	routedCommand
	index      uint64
	references [2]members.Reference
	// rejection is set by checkDeposits, checkRemovedParties or checkApprovals.
	rejection *pb.Error
	// earlyErrors has the result of each of references that checkEarlyReferences has resolved and cleared.
	earlyErrors [2]*pb.Error
	// earlyNames has the names of those references.
	earlyNames [2]string
}

// hasRefusedName reports whether a reference of w to one of names has an error.
func (w *deferredWrite) hasRefusedName(names map[string]bool, checkMember func(members.Reference) *pb.Error) bool {
	for index, reference := range w.references {
		if names[reference.Name] && checkMember(reference) != nil || names[w.earlyNames[index]] && w.earlyErrors[index] != nil {
			return true
		}
	}
	return false
}

// getMemberReferences returns the names that write can give an account or funds. Unused elements are zero.
func getMemberReferences(client *access.Caller, write *routedCommand) (references [2]members.Reference) {
	transfer := write.command.GetTransfer()
	switch post, isOperator := &write.post, client.IsOperator(); {
	case write.command == nil:
		references[0] = members.Reference{
			Field: "debtor", Name: post.Debtor, MayRegister: !isOperator, IsOperatorPost: isOperator,
		}
		references[1] = members.Reference{Field: "creditor", Name: post.Creditor, IsOperatorPost: isOperator}
	case write.command.GetUpdateSettings() != nil:
		participant := write.command.GetUpdateSettings().Participant
		references[0] = members.Reference{Field: "participant", Name: participant, MayRegister: !isOperator}
	case write.command.GetPostTrade() != nil:
		trade := write.command.GetPostTrade()
		references[0] = members.Reference{Field: "party", Name: trade.Party, MayRegister: !isOperator}
		references[1] = members.Reference{Field: "counterparty", Name: trade.Counterparty}
	case transfer.GetPayer() == swap.Issuer:
		references[0] = newDepositReference(write.ledger, transfer.Payee, transfer.RequestId)
	case transfer != nil && transfer.Payee != swap.Issuer:
		references[0] = members.Reference{Field: "payee", Name: transfer.Payee, NeedsAccount: true}
	}
	return references
}

func newDepositReference(ledger uint32, payee, requestID string) members.Reference {
	return members.Reference{Field: "participant", Name: payee, MayRegister: true, RequestKey: fmt.Sprintf("%d/%s", ledger, requestID)}
}

func listReferences(writes []deferredWrite) []members.Reference {
	references := make([]members.Reference, 0, 2*len(writes))
	for index := range writes {
		references = append(references, writes[index].references[:]...)
	}
	return references
}

// resolveDeferredWrites waits for the registry. It then adds each deferred write to the plan, or its error to queue.
func (p *writePlan) resolveDeferredWrites(ctx context.Context, queue *resultQueue) {
	if len(p.deferred) == 0 {
		return
	}
	p.checkApprovals(ctx)
	p.checkDeposits(ctx)
	p.checkRemovedParties(ctx)
	var order additionOrder
	if p.isOrdered {
		order = p.checkEarlyReferences(ctx)
	}
	checkMember := p.service.members.ResolveMembers(ctx, listReferences(p.deferred))
	order.explainLookalikes(ctx, p.service.members)
	// refusals holds, by ledger - 1, the error of each further write of an ordered plan.
	refusals := make([]*pb.Error, len(p.parts))
	// awaitedNames has the payees of the earlier deposits that become members at their approval.
	awaitedNames := map[string]bool{}
	for _, write := range p.deferred {
		if transfer := write.command.GetTransfer(); p.isOrdered && transfer != nil && write.command.NeedsApproval && write.rejection == nil {
			awaitedNames[transfer.Payee] = true
		} else if refusals[write.ledger-1] == nil && write.hasRefusedName(awaitedNames, checkMember) {
			pending := pb.NewError(pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING,
				"a write of the batch names a member that the approval of an earlier deposit will add, so repeat it after the decision")
			// The ledger knows which later writes depend on this one, but an older version would store pending as a verdict.
			if p.service.groups.Ledgers[write.ledger-1].CheckVersion(machine.VersionAwaitedMembers) != nil {
				refusals[write.ledger-1] = pending
			} else if !write.rejection.GetRetryable() {
				write.rejection = pending
			}
		}
		err := apierror.GetFirst(refusals[write.ledger-1], write.rejection,
			write.earlyErrors[0], checkMember(write.references[0]), write.earlyErrors[1], checkMember(write.references[1]))
		if ctx.Err() != nil {
			err = pb.NewError(apierror.Unavailable, "the call has ended before the write was sent")
		}
		if !err.GetRetryable() && refusals[write.ledger-1] == nil {
			write.setRejection(shortenRejection(err, len(p.deferred)))
			p.addCommand(write.index, &write.routedCommand)
			continue
		}
		if p.isOrdered && refusals[write.ledger-1] == nil {
			refusals[write.ledger-1] = wire.NewLaterWriteError(err)
		}
		result := wrapResult(&pb.WriteResult{Index: write.index, Error: err})
		p.service.metrics.countWrites(result)
		queue.AddResults(result)
	}
}

// setRejection leaves a final rejection, or nil, to the ledger. Only that knows whether the ID has an earlier verdict,
// and can keep a delayed duplicate from succeeding once the cause is gone.
func (c *routedCommand) setRejection(rejection *pb.Error) {
	switch {
	case rejection == nil:
	case c.command == nil:
		post := c.post.BuildMessage()
		post.Rejection = rejection
		c.command = &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}
	default:
		c.command.Rejection = rejection
	}
}

// checkRemovedParties keeps a post whose ID is used from adding a removed member again.
func (p *writePlan) checkRemovedParties(ctx context.Context) {
	directory := p.service.members
	isReadded := func(reference members.Reference) bool {
		return directory.MayRegister(reference) && directory.Cache.HasRemoval(reference.Name) &&
			!directory.Cache.HasNames(reference.Name)
	}
	concurrent.MapItems(p.service.groups.Ledgers, func(ledger *groupclient.Ledger) (none struct{}) {
		var writes []*deferredWrite
		query := &pb.PostsQuery{}
		for index := range p.deferred {
			write := &p.deferred[index]
			if write.ledger == ledger.Number && write.command == nil &&
				slices.ContainsFunc(write.references[:], isReadded) {
				writes, query.Posts = append(writes, write), append(query.Posts, write.post.BuildMessage())
			}
		}
		if len(writes) > 0 {
			results := ledger.RunChecks(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: query}}, len(writes))
			for index, write := range writes {
				write.applyCheck(results[index])
			}
		}
		return none
	})
}

// applyCheck takes the result that the write would have on its ledger. Only a write that would apply adds a member.
func (w *deferredWrite) applyCheck(result *pb.LedgerResult) {
	if w.rejection = result.Error; w.rejection != nil {
		clear(w.references[:])
	}
	// The original of a duplicate may be an earlier write of the message, so the names are still looked up.
	for index := range w.references {
		if reference := &w.references[index]; result.Duplicate {
			reference.MayRegister, reference.IsOperatorPost = false, false
		}
	}
}

// submitDeferredWrites resolves and submits the deferred writes in the
// background, so that they delay no other write of their stream.
func (p *writePlan) submitDeferredWrites(
	ctx context.Context, capacity *semaphore.Weighted, queue *resultQueue,
) {
	writeCount := int64(len(p.deferred))
	if writeCount == 0 {
		return
	}
	// The stream answers these writes also if its token ends. The earlier ones then release their capacity at once.
	_ = capacity.Acquire(context.WithoutCancel(ctx), writeCount)
	background := p.service.newWritePlan(ctx)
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
