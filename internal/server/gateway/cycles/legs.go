package cycles

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListOpenLegs implements ClearingService.
func (s *Service) ListOpenLegs(ctx context.Context, request *pb.ListOpenLegsRequest) (*pb.ListOpenLegsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err,
		access.GetCaller(ctx).ResolveFilter("participant", &request.Participant)); err != nil {
		return nil, err
	}
	if caller := access.GetCaller(ctx); !caller.SeesEverything() && caller.MayLockLegs() {
		s.presence.ReportInBackground(ctx, ledgers, request.Participant)
	}
	query := &pb.OpenSwapsQuery{
		Participant: request.Participant, OverdueOnly: request.OverdueOnly,
		Limit: uint32(pb.GetPageSize(request.GetLimit())), PageToken: position.Token,
	}
	sources := paging.NewLedgerSources(ledgers,
		func([]byte) *pb.LedgerQuery {
			return &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenSwaps{OpenSwaps: query}}
		},
		func(result *pb.LedgerQueryResult) []*pb.OpenLeg {
			return slices.DeleteFunc(listLegs(result.Submissions, request.Participant), func(leg *pb.OpenLeg) bool {
				return !swap.IsOpen(leg.Status.State) || request.OverdueOnly && len(leg.Status.AwaitedLedgers) == 0
			})
		})
	listed, err := paging.ReadAllSources(ctx, sources, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	response := &pb.ListOpenLegsResponse{
		Legs: listed.Items, UnreachableLedgers: listed.UnreachableGroups, Truncated: listed.Next != nil,
	}
	if count := pb.CountFittingItems(listed.Items, pb.MaxPageBytes); count < len(listed.Items) {
		// The page ends between two submissions, whose IDs are a ledger's page tokens.
		nextID := listed.Items[count].Terms.SubmissionId
		count = slices.IndexFunc(listed.Items, func(leg *pb.OpenLeg) bool {
			return leg.Terms.SubmissionId == nextID && leg.Leg.Ledger == listed.Items[count].Leg.Ledger
		})
		response.Legs = listed.Items[:count]
		response.Truncated = true
		listed.Next = &paging.Position{Token: []byte(nextID)}
	}
	if request.Ledger != 0 {
		response.NextPageToken = s.pageTokens.SealToken(request, listed.Next)
	}
	return response, nil
}

// listLegs returns the legs in records that participant pays or receives, or all of them for "".
func listLegs(records []*pb.SubmissionRecord, participant string) (legs []*pb.OpenLeg) {
	for _, record := range records {
		for _, attempt := range record.Swaps {
			for _, leg := range attempt.Legs {
				if participant == "" || participant == leg.Leg.GetPayer() || participant == leg.Leg.GetPayee() {
					legs = append(legs, contract.DescribeLeg(attempt.Terms, leg.Leg, leg.Status))
				}
			}
		}
	}
	return legs
}

// LockLeg implements ClearingService.
func (s *Service) LockLeg(ctx context.Context, request *pb.LockLegRequest) (*pb.LegResponse, error) {
	ledger, ledgerError := s.groups.GetLedger(request.Ledger)
	hashlock, err := swap.ParseCycleID(request.CycleId)
	if err := apierror.GetFirst(
		access.GetCaller(ctx).ResolveOwner("payer", &request.Payer), ledgerError, err,
		apierror.ValidateOptionalID("submission_id", request.SubmissionId),
	); err != nil {
		return nil, err
	}
	result := ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: &pb.LockCommand{
		Hashlock: hashlock, LegIndex: request.LegIndex, Payer: request.Payer, SubmissionId: request.SubmissionId,
	}}})
	result = s.completeLegResult(ctx, ledger, result, &request.SubmissionId, hashlock, func(leg *pb.OpenLeg) bool {
		return leg.Status.LegIndex == request.LegIndex && leg.Leg.Payer == request.Payer
	})
	if result.Error != nil {
		return nil, result.Error
	}
	return &pb.LegResponse{Legs: result.Legs}, nil
}

// ClaimLeg implements ClearingService. Whoever knows a secret may claim with it,
// since a claim pays only the legs' payees.
func (s *Service) ClaimLeg(ctx context.Context, request *pb.ClaimLegRequest) (*pb.LegResponse, error) {
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(err, apierror.ValidateOptionalID("submission_id", request.SubmissionId)); err != nil {
		return nil, err
	}
	if len(request.Secret) != swap.SecretSize {
		return nil, pb.NewError(apierror.InvalidArgument, "secret has %d bytes, expected %d",
			len(request.Secret), swap.SecretSize)
	}
	result := ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Claim{Claim: &pb.ClaimCommand{
		Secret: request.Secret, NotAfterMs: request.NotAfterMs, SubmissionId: request.SubmissionId,
	}}})
	hashlock := sha256.Sum256(request.Secret)
	result = s.completeLegResult(ctx, ledger, result, &request.SubmissionId, hashlock[:],
		func(*pb.OpenLeg) bool { return true })
	if result.Error != nil {
		return nil, result.Error
	}
	if client := access.GetCaller(ctx); !client.SeesEverything() {
		return listClaimedLegs(ctx, ledger, request, client.Claims.Subject)
	}
	return &pb.LegResponse{Legs: result.Legs}, nil
}

// newSwapQuery uses hashlock only if submissionID is empty.
func newSwapQuery(submissionID string, hashlock []byte) *pb.LedgerQuery {
	query := &pb.SubmissionsQuery{Hashlock: hashlock}
	if submissionID != "" {
		query = &pb.SubmissionsQuery{SubmissionIds: []string{submissionID}}
	}
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}
}

// completeLegResult is findEndedClaim, but sets an empty submissionID from the other groups if ledger needs it. A ledger
// does not index the hashlock of a later leg that the shard has claimed.
func (s *Service) completeLegResult(
	ctx context.Context, ledger *groupclient.Ledger, result *pb.LedgerResult, submissionID *string, hashlock []byte,
	isSelected func(*pb.OpenLeg) bool,
) *pb.LedgerResult {
	result = findEndedClaim(ctx, ledger, result, *submissionID, hashlock, isSelected)
	if result.Error.GetCode() != apierror.NotFound || *submissionID != "" {
		return result
	}
	var isConclusive bool
	switch *submissionID, isConclusive = s.newResolver(s.groups.ListLedgers()).FindSubmissionID(ctx, hashlock); {
	case !isConclusive:
		return &pb.LedgerResult{Error: pb.NewError(apierror.Unavailable,
			"a coordinator shard and a ledger did not answer, and no other has the cycle; repeat the call with submission_id")}
	case *submissionID == "":
		return result
	}
	return findEndedClaim(ctx, ledger, result, *submissionID, hashlock, isSelected)
}

// findEndedClaim completes the result of a lock or a claim with the selected legs of hashlock, if those have been
// claimed. The ledger does not search its journal for a command, because every other command would wait for that.
// It answers NOT_FOUND, or reports claimed legs without their times.
func findEndedClaim(
	ctx context.Context, l *groupclient.Ledger, result *pb.LedgerResult, submissionID string, hashlock []byte,
	isSelected func(*pb.OpenLeg) bool,
) *pb.LedgerResult {
	lacksTimes := slices.ContainsFunc(result.Legs, func(leg *pb.LegStatus) bool {
		return leg.State == pb.LegClaimed && leg.ReleasedAtMs == 0
	})
	if result.Error.GetCode() != apierror.NotFound && !lacksTimes {
		return result
	}
	found, err := l.ExecuteQuery(ctx, newSwapQuery(submissionID, hashlock))
	if err != nil {
		return &pb.LedgerResult{Error: err}
	}
	repeated := &pb.LedgerResult{Duplicate: true}
	for _, leg := range listLegs(found.Submissions, "") {
		if leg.Status.State == pb.LegClaimed && slices.Equal(leg.Terms.Hashlock, hashlock) && isSelected(leg) {
			repeated.Legs = append(repeated.Legs, leg.Status)
		}
	}
	if len(repeated.Legs) == 0 {
		return result
	}
	return repeated
}

// listClaimedLegs returns a participant's own legs of the cycle that request has
// claimed. The claim's result covers other parties' legs too, and names no party.
func listClaimedLegs(
	ctx context.Context, ledger *groupclient.Ledger, request *pb.ClaimLegRequest, participant string,
) (*pb.LegResponse, error) {
	hashlock := sha256.Sum256(request.Secret)
	result, err := ledger.ExecuteQuery(ctx, newSwapQuery(request.SubmissionId, hashlock[:]))
	if err != nil {
		return nil, err
	}
	response := &pb.LegResponse{}
	for _, leg := range listLegs(result.Submissions, participant) {
		if slices.Equal(leg.Terms.Hashlock, hashlock[:]) {
			response.Legs = append(response.Legs, leg.Status)
		}
	}
	return response, nil
}
