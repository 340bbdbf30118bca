package finders

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ExplainObligation implements ClearingService.
func (s *Service) ExplainObligation(
	ctx context.Context, request *pb.GetObligationRequest,
) (*pb.ExplainObligationResponse, error) {
	obligation, _, err := s.queries.ReadObligation(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &pb.ExplainObligationResponse{Obligation: obligation}
	if obligation.State != pb.ObligationState_OBLIGATION_STATE_OPEN {
		return response, nil
	}
	response.Explanation = explainIneligibility(obligation)
	if response.Explanation != nil {
		return response, nil
	}
	explanation, err := s.requestExplanation(ctx, &pb.FinderExplainRequest{
		Ledger: obligation.Ledger, Debtor: obligation.Debtor, Id: obligation.Id, Creditor: obligation.Creditor,
		Remainder: obligation.Amount - obligation.Pending - obligation.Settled,
	})
	if err != nil {
		return nil, err
	}
	response.Explanation = redactExplanation(access.GetCaller(ctx), explanation)
	s.describeShortfall(response.Explanation)
	s.completeBlockers(ctx, response.Explanation.Blockers)
	if access.GetCaller(ctx).SeesEverything() {
		s.completeRemainders(ctx, explanation.Cycle)
	} else if response.Explanation.Shortfall > 0 {
		s.completeRemainders(ctx, explanation.Cycle[:1])
	}
	if response.Explanation.Shortfall > 0 && explanation.Cycle[0].Remainder > explanation.Remainder {
		response.Explanation.Message += " A cycle pays the debtor's oldest debts to this creditor first."
	}
	return response, nil
}

// explainIneligibility returns nil unless an open obligation is held or not due.
func explainIneligibility(obligation *pb.Obligation) *pb.ObligationExplanation {
	explanation := &pb.ObligationExplanation{
		Creditor: obligation.Creditor, Remainder: obligation.Amount - obligation.Pending - obligation.Settled,
	}
	switch {
	case obligation.HeldByDebtor || obligation.HeldByCreditor:
		explanation.Cause, explanation.BlockingParticipant = pb.OpenCause_OPEN_CAUSE_ON_HOLD, obligation.Creditor
		if obligation.HeldByDebtor {
			explanation.BlockingParticipant = obligation.Debtor
		}
		explanation.Message = explanation.BlockingParticipant + " has put the debt on hold."
		if obligation.HeldByDebtor && obligation.HeldByCreditor {
			explanation.Message = obligation.Debtor + " and " + obligation.Creditor + " have put the debt on hold."
		}
	case obligation.DueAtMs > time.Now().UnixMilli():
		explanation.Cause = pb.OpenCause_OPEN_CAUSE_NOT_DUE
		explanation.Message = "The value date is " + obligation.ValueDate + "."
	default:
		return nil
	}
	return explanation
}
