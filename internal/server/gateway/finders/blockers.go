package finders

import (
	"context"
	"fmt"
	"sync"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// completeBlockers adds what a finder does not know to redacted blockers: each cap as a decimal, and each debt's ID.
func (s *Service) completeBlockers(ctx context.Context, blockers []*pb.CycleBlocker) {
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, blocker := range blockers {
		if blocker.EscrowCap != 0 {
			ledger, effect := s.getSettings().GetLedger(blocker.Ledger), "and no cycle can pay more"
			if blocker.EscrowCap == swap.LeastEscrowCap {
				effect = "which allows no cash"
			}
			blocker.Message += fmt.Sprintf(" The cap is %s %s, %s.",
				money.Format(blocker.EscrowCap, ledger.Decimals), ledger.Currency, effect)
		}
		if blocker.Debtor != "" {
			queries.Go(func() { blocker.ObligationId = s.findBlockingDebtID(ctx, blocker) })
		}
	}
	queries.Wait()
}

// findBlockingDebtID returns the ID of the oldest debt that matches blocker, or "" without an answer.
func (s *Service) findBlockingDebtID(ctx context.Context, blocker *pb.CycleBlocker) string {
	request := &pb.ListObligationsRequest{
		Ledger: blocker.Ledger, Debtor: blocker.Debtor, Participant: blocker.Debtor, Counterparty: blocker.Creditor,
		State: pb.ObligationState_OBLIGATION_STATE_OPEN, Eligibility: pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_NOT_DUE,
	}
	if access.GetCaller(ctx).Claims.Subject == blocker.Creditor {
		request.Participant, request.Counterparty = blocker.Creditor, blocker.Debtor
	}
	isHold := blocker.Cause == pb.OpenCause_OPEN_CAUSE_CHAIN_ON_HOLD
	if isHold {
		request.Eligibility = pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_HELD
	}
	for {
		response, err := s.queries.ListObligations(ctx, request)
		if err != nil {
			return ""
		}
		for _, obligation := range response.Obligations {
			// A finder names the debtor as the holder if both parties hold the debt.
			if !isHold || obligation.HeldByDebtor == (blocker.Participant == blocker.Debtor) {
				return obligation.Id
			}
		}
		if request.PageToken = response.NextPageToken; request.PageToken == "" {
			return ""
		}
	}
}
