package controls

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ConfigureParticipant implements ClearingService.
func (s *Service) ConfigureParticipant(
	ctx context.Context, request *pb.ConfigureParticipantRequest,
) (*pb.ConfigureParticipantResponse, error) {
	ledgers, err := s.groups.SelectLedgers(request.Ledgers)
	_, exclusionError := s.groups.SelectLedgers(request.ExcludedLedgers)
	if err := apierror.GetFirst(validateConfiguration(access.GetCaller(ctx), request), err, exclusionError); err != nil {
		return nil, err
	}
	for _, ledger := range ledgers {
		if err := s.groups.CheckCurrency(ledger.Number, request.Currency); err != nil {
			return nil, err
		}
	}
	client := access.GetCaller(ctx)
	change := &pb.ConfigureAccountCommand{
		RequestId: request.RequestId, Participant: request.Participant,
		SelfLocking: request.SelfLocking, Suspended: request.Suspended, EscrowCap: request.EscrowCap,
	}
	headers := map[*groupclient.Ledger]wire.BatchHeader{}
	for _, ledger := range ledgers {
		headers[ledger] = wire.BatchHeader{RevocationSequence: client.Session.GetRevocationSequence(ledger.Number)}
	}
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: change}}
	answers := s.lookUpConfiguration(ctx, ledgers, change)
	if len(request.Ledgers) == 0 && s.checkAnswersSuffice(answers) != nil {
		// Without ProbeTimeout, so that a slow link does not fail every call.
		answers = queryConfiguration(ctx, ledgers, change)
		if err := s.checkAnswersSuffice(answers); err != nil {
			return nil, err
		}
	}
	if command.Rejection, err = s.admitConfiguration(ctx, change.Participant, answers); err != nil {
		return nil, err
	}
	if len(request.Ledgers) == 0 {
		ledgerCount, err := s.countOriginalLedgers(change, answers, len(ledgers))
		if err != nil {
			return nil, err
		}
		ledgers = ledgers[:ledgerCount]
		change.LedgerCount = uint32(len(ledgers))
	}
	ledgers = slices.DeleteFunc(slices.Clone(ledgers), func(ledger *groupclient.Ledger) bool {
		return slices.Contains(request.ExcludedLedgers, ledger.Number)
	})
	results := concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) *pb.LedgerResult {
		batch := wire.AppendLedgerCommand(wire.StartClientWrites(nil, headers[ledger], client.GetActor()), command)
		settle := s.quotas.ChargeBatch(quota.GetUsage(ctx), batch, []quota.IDClass{quota.IDClassRequest})
		result := ledger.ExecuteBatch(ctx, batch)
		settle([]*pb.LedgerResult{result})
		return result
	})
	if err := combineLedgerErrors(ledgers, results); err != nil {
		return nil, err
	}
	response := &pb.ConfigureParticipantResponse{}
	for _, result := range results {
		response.Accounts, response.Resent = append(response.Accounts, result.Account), response.Resent || result.Resent
		if result.Duplicate {
			response.DuplicateLedgers = append(response.DuplicateLedgers, result.Account.GetLedger())
		}
	}
	if !client.MayRead() {
		response.Accounts = nil
	}
	access.LogAction(ctx, s.logger, "participant configured", "request", request.String())
	return response, nil
}

func validateConfiguration(client *access.Caller, request *pb.ConfigureParticipantRequest) *pb.Error {
	if err := client.ResolveOwner("participant", &request.Participant); err != nil {
		return err
	}
	if err := client.AuthorizeControls(request); err != nil {
		return err
	}
	if escrowCap := request.GetEscrowCap(); escrowCap != 0 {
		if err := swap.ValidateAmount("escrow_cap", escrowCap); err != nil {
			return err
		}
	}
	return apierror.GetFirst(swap.ValidateParticipant("participant", request.Participant),
		lookalike.ValidateNewID("request_id", request.RequestId))
}

// lookUpConfiguration returns what each of ledgers knows of the request ID of change, or nil if that is not needed.
func (s *Service) lookUpConfiguration(
	ctx context.Context, ledgers []*groupclient.Ledger, change *pb.ConfigureAccountCommand,
) []*pb.LedgerResult {
	if len(ledgers) == 1 && s.members.Cache.HasNames(change.Participant) {
		return nil
	}
	// A dead ledger must not keep a suspension from the others.
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	return queryConfiguration(ctx, ledgers, change)
}

func queryConfiguration(
	ctx context.Context, ledgers []*groupclient.Ledger, change *pb.ConfigureAccountCommand,
) []*pb.LedgerResult {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Configuration{Configuration: change}}
	return concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) *pb.LedgerResult {
		return ledger.RunChecks(ctx, query, 1)[0]
	})
}

// checkAnswersSuffice returns an error if answers, one for each ledger, do not show whether a ledger was added after
// the request. An added ledger inherits no used IDs, so only an initial ledger can show that an ID is new.
func (s *Service) checkAnswersSuffice(answers []*pb.LedgerResult) *pb.Error {
	initialCount := s.getSettings().GetInitialLedgerCount()
	hasCount := func(answer *pb.LedgerResult) bool { return answer.FirstLedgerCount > 0 }
	if len(answers) <= initialCount || slices.ContainsFunc(answers, hasCount) {
		return nil
	}
	isAnswered := func(answer *pb.LedgerResult) bool { return !answer.Error.GetRetryable() }
	var required []*pb.LedgerResult
	if !slices.ContainsFunc(answers[:initialCount], isAnswered) {
		required = answers[:initialCount]
	} else if slices.ContainsFunc(answers, (*pb.LedgerResult).GetDuplicate) {
		// inferLedgerCount compares the accounts of the added ledgers.
		required = answers[initialCount:]
	}
	for _, answer := range required {
		if !isAnswered(answer) {
			return pb.NewError(apierror.Unavailable,
				"%s; this attempt has changed no ledger: retry, or name the reachable ledgers", answer.Error.Message)
		}
	}
	return nil
}

// countOriginalLedgers returns how many ledgers get a change for all ledgerCount of them. A ledger that was added after
// the change has inherited it, and perhaps later ones, which a repetition would undo there.
func (s *Service) countOriginalLedgers(
	change *pb.ConfigureAccountCommand, answers []*pb.LedgerResult, ledgerCount int,
) (int, *pb.Error) {
	var storedCount int
	for _, answer := range answers {
		storedCount = min(max(storedCount, int(answer.FirstLedgerCount)), ledgerCount)
	}
	isUnused := func(answer *pb.LedgerResult) bool { return answer.Error == nil && !answer.Duplicate }
	if storedCount > 0 {
		if slices.ContainsFunc(answers[:storedCount], isUnused) {
			return ledgerCount, nil
		}
		return storedCount, nil
	}
	// The ledgers up to the last one with the ID, and the initial ones, existed at the first call.
	knownCount := 0
	for index, answer := range answers {
		if answer.Duplicate {
			knownCount = max(index+1, s.getSettings().GetInitialLedgerCount())
		}
	}
	if knownCount == 0 || slices.ContainsFunc(answers[:knownCount], isUnused) {
		return ledgerCount, nil
	}
	inferredCount := inferLedgerCount(change, answers, knownCount)
	for index := knownCount; index < inferredCount; index++ {
		if !hasRequestedControls(change, answers[index].Account) {
			return 0, pb.NewError(apierror.InvalidArgument,
				"request_id=%q has applied on earlier ledgers, but not on ledger=%d, which may have been added later and has "+
					"other controls; nothing has changed: to change that ledger, name it in ledgers (--ledger %[2]d)",
				change.RequestId, index+1)
		}
	}
	return inferredCount, nil
}

// inferLedgerCount is for a used ID without a stored count, as before version 4. It omits the last ledgers after
// knownCount on which change would only undo a later one: they have the controls of every ledger that has applied both.
func inferLedgerCount(change *pb.ConfigureAccountCommand, answers []*pb.LedgerResult, knownCount int) int {
	count := len(answers)
	for ; count > knownCount; count-- {
		last := answers[count-1].Account
		hasOtherControls := func(answer *pb.LedgerResult) bool {
			return answer.Duplicate && !hasEqualControls(change, last, answer.Account)
		}
		if hasRequestedControls(change, last) || slices.ContainsFunc(answers, hasOtherControls) {
			break
		}
	}
	return count
}

// hasRequestedControls reports whether change would leave the controls of account as they are. account may be nil.
func hasRequestedControls(change *pb.ConfigureAccountCommand, account *pb.Account) bool {
	return hasEqualControls(change, account, &pb.Account{
		SelfLocking: change.GetSelfLocking(), Suspended: change.GetSuspended(), EscrowCap: change.GetEscrowCap(),
	})
}

// hasEqualControls compares the controls that change sets. A nil account has none.
func hasEqualControls(change *pb.ConfigureAccountCommand, left, right *pb.Account) bool {
	return (change.SelfLocking == nil || left.GetSelfLocking() == right.GetSelfLocking()) &&
		(change.Suspended == nil || left.GetSuspended() == right.GetSuspended()) &&
		(change.EscrowCap == nil || left.GetEscrowCap() == right.GetEscrowCap())
}

// admitConfiguration makes participant a member, unless answers show that a ledger has answered the request before.
// It returns an error for a call that must not be sent, or the rejection for the ledgers to look up and store.
func (s *Service) admitConfiguration(
	ctx context.Context, participant string, answers []*pb.LedgerResult,
) (rejection, err *pb.Error) {
	isRepeated := slices.ContainsFunc(answers, (*pb.LedgerResult).GetDuplicate)
	mayBeRemoved := s.members.Cache.HasRemoval(participant) && !s.members.Cache.HasNames(participant)
	for _, answer := range answers {
		if !isRepeated && (answer.Error.GetCode() == apierror.IDConflict || answer.Error != nil && mayBeRemoved) {
			return nil, answer.Error
		}
	}
	reference := members.Reference{Field: "participant", Name: participant, MayRegister: !isRepeated, ListsAddition: true}
	if rejection = s.members.ResolveMember(ctx, reference); rejection.GetRetryable() {
		return nil, rejection
	}
	return rejection, nil
}

// combineLedgerErrors returns the error of a command that has results on ledgers, or nil. The code of a call that may
// have applied on one ledger, and may yet on another, is UNAVAILABLE.
func combineLedgerErrors(ledgers []*groupclient.Ledger, results []*pb.LedgerResult) *pb.Error {
	var appliedLedgers []uint32
	var retryable, final *pb.Error
	isUncertain := false
	for index, result := range results {
		switch err := result.Error; {
		case err == nil:
			appliedLedgers = append(appliedLedgers, ledgers[index].Number)
		case err.Retryable:
			retryable, isUncertain = apierror.GetFirst(retryable, err), isUncertain || err.Code == apierror.Unavailable
		default:
			final = apierror.GetFirst(final, err)
		}
	}
	err := apierror.GetFirst(retryable, final)
	if err == nil {
		return nil
	}
	code := err.Code
	if isUncertain || err.Retryable && len(appliedLedgers) > 0 {
		code = apierror.Unavailable
	}
	if len(appliedLedgers) == 0 {
		return pb.NewError(code, "%s", err.Message)
	}
	return pb.NewError(code, "%s; the change has applied on ledgers=%v", err.Message, appliedLedgers)
}
