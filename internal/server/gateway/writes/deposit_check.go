package writes

import (
	"context"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkDeposits keeps a deferred deposit from adding a member unless its ledger would apply it.
func (p *writePlan) checkDeposits(ctx context.Context) {
	service := p.service
	// The plan's other deposits reach a ledger first, and may use a request ID or the supply.
	queries, newMembers := make([]pb.DepositsQuery, len(p.parts)), make([]map[int]*deferredWrite, len(p.parts))
	for index := range p.parts {
		queries[index].Deposits, newMembers[index] = p.parts[index].deposits, map[int]*deferredWrite{}
	}
	for index := range p.deferred {
		write := &p.deferred[index]
		transfer, query := write.command.GetTransfer(), &queries[write.ledger-1]
		if transfer.GetPayer() == swap.Issuer {
			if !service.members.Cache.HasNames(transfer.Payee) {
				newMembers[write.ledger-1][len(query.Deposits)] = write
			}
			query.Deposits = append(query.Deposits, transfer)
		}
	}
	concurrent.MapItems(service.groups.Ledgers, func(ledger *groupclient.Ledger) struct{} {
		service.checkDeposits(ctx, ledger, &queries[ledger.Number-1], newMembers[ledger.Number-1])
		return struct{}{}
	})
}

// checkDeposits updates writes, which is keyed by the index in query.
func (s *Service) checkDeposits(ctx context.Context, l *groupclient.Ledger, query *pb.DepositsQuery, writes map[int]*deferredWrite) {
	if len(writes) == 0 {
		return
	}
	results := l.RunChecks(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Deposits{Deposits: query}}, len(query.Deposits))
	var pendingWrites []*deferredWrite
	var references []members.Reference
	for index, write := range writes {
		if results[index].Error.GetCode() == pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING {
			pendingWrites, references = append(pendingWrites, write), append(references, write.references[0])
		} else {
			write.applyCheck(results[index])
		}
	}
	// Only its approval adds the member, so such a deposit must await one also if the threshold has risen meanwhile.
	checkMember := s.members.PreviewMembers(ctx, references)
	for _, write := range pendingWrites {
		write.rejection, write.command.NeedsApproval = checkMember(write.references[0]), true
		clear(write.references[:])
	}
}
