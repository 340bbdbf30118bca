package writes

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger decides alone whether a write awaits a second operator. These checks add what it cannot know: the threshold of a
// trade's other ledger, the members, and the other ledgers' vaults.

// needsApprovalCheck reports whether checkApprovals must see routed before its ledger does.
func (p *writePlan) needsApprovalCheck(routed *routedCommand) bool {
	command := routed.command
	isChecked := command.GetPostTrade() != nil || command.GetCancelTrade() != nil || command.GetDecideApproval().GetState() == pb.ApprovalApproved
	return isChecked && p.client.IsOperator() && p.service.groups.Ledgers[routed.ledger-1].CheckVersion(machine.VersionGuardTable) == nil
}

// checkApprovals updates the deferred writes for which needsApprovalCheck is true.
func (p *writePlan) checkApprovals(ctx context.Context) {
	ledgers := p.service.groups.Ledgers
	readStatuses := make([]func() (*pb.LedgerQueryResult, *pb.Error), len(ledgers))
	for index, ledger := range ledgers {
		readStatuses[index] = sync.OnceValues(func() (*pb.LedgerQueryResult, *pb.Error) {
			return ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}})
		})
	}
	concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) (none struct{}) {
		// readError ends the reads of a ledger that has not answered, each of which would wait as long.
		var readError *pb.Error
		for index := range p.deferred {
			write := &p.deferred[index]
			if write.ledger != ledger.Number || !p.needsApprovalCheck(&write.routedCommand) {
				continue
			}
			var secondLedger uint32
			switch {
			case readError != nil:
			case write.command.GetDecideApproval() != nil:
				readError = p.checkApprovedWrite(ctx, ledger, write)
			default:
				secondLedger, readError = findSecondLedger(ctx, ledger, write.command)
			}
			if readError != nil {
				write.rejection = apierror.EnsureRetryable(readError)
			} else if secondLedger != 0 {
				answer, err := readStatuses[secondLedger-1]()
				if write.command.NeedsApproval = answer.GetStatus().GetApprovalThreshold() != 0; err != nil {
					write.rejection = apierror.EnsureRetryable(err)
				}
			}
		}
		return none
	})
}

// findSecondLedger returns the other ledger of the trade that command posts or cancels on keeper, or 0 if there is no such trade.
func findSecondLedger(ctx context.Context, keeper *groupclient.Ledger, command *pb.LedgerCommand) (uint32, *pb.Error) {
	if post := command.GetPostTrade(); post != nil {
		return max(post.PayLedger, post.ReceiveLedger), nil
	}
	query := &pb.TradesQuery{Key: command.GetCancelTrade().Key}
	answer, err := keeper.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: query}})
	switch {
	case err.GetCode() == apierror.NotFound:
		return 0, nil
	case err != nil:
		return 0, err
	}
	return answer.Trades[0].Second.Ledger, nil
}

// checkApprovedWrite repeats the gateway's checks of the write that decision approves, which have not run or may be outdated.
func (p *writePlan) checkApprovedWrite(ctx context.Context, ledger *groupclient.Ledger, decision *deferredWrite) *pb.Error {
	query := &pb.PendingQuery{Id: decision.command.GetDecideApproval().Id}
	answer, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Approvals{Approvals: query}})
	if err != nil || len(answer.Approvals) == 0 {
		return err
	}
	switch approval := answer.Approvals[0]; {
	case approval.Requester.GetSubject() == p.client.Claims.Subject || len(p.client.Claims.AncestorIDs) > 0:
		// The ledger refuses this approver.
	case approval.Kind == pb.ActionKind_ACTION_KIND_DEPOSIT && !p.service.members.Cache.HasRemoval(approval.Participant):
		decision.references[0] = newDepositReference(ledger.Number, approval.Participant, approval.WriteId)
	case approval.Kind == pb.ActionKind_ACTION_KIND_BIND_VAULT:
		decision.rejection = p.service.checkVaultUnbound(ctx, ledger.Number, func(vaultID string) bool { return isBindingOf(approval, vaultID) })
	}
	return nil
}

func isBindingOf(approval *pb.Approval, vaultID string) bool {
	return approval.Kind == pb.ActionKind_ACTION_KIND_BIND_VAULT && strings.HasPrefix(approval.Details, swap.DescribeVaultID(vaultID))
}

// checkNoPendingBinding refuses a vault whose binding to another ledger awaits its approval.
func (s *Service) checkNoPendingBinding(ctx context.Context, request *pb.BindVaultRequest) *pb.Error {
	for _, ledger := range s.listOtherVaultLedgers(request.Ledger) {
		for query := (&pb.PendingQuery{}); query != nil; {
			page, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Approvals{Approvals: query}})
			if err != nil {
				return err
			}
			if slices.ContainsFunc(page.Approvals, func(approval *pb.Approval) bool { return isBindingOf(approval, request.Vault.GetId()) }) {
				return pb.NewError(apierror.InvalidArgument, "the binding of vault=%q to ledger=%d awaits its approval", request.Vault.GetId(), ledger.Number)
			}
			if query.PageToken = page.NextPageToken; len(query.PageToken) == 0 {
				query = nil
			}
		}
	}
	return nil
}
