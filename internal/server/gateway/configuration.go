package gateway

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ConfigureParticipant implements ClearingService.
func (g *Gateway) ConfigureParticipant(
	ctx context.Context, request *pb.ConfigureParticipantRequest,
) (*pb.ConfigureParticipantResponse, error) {
	ledgers, err := g.selectLedgers(request.Ledgers)
	if err := getFirstError(validateConfiguration(getCaller(ctx), request), err); err != nil {
		return nil, err
	}
	for _, ledger := range ledgers {
		if err := g.checkCurrency(ledger.number, request.Currency); err != nil {
			return nil, err
		}
	}
	client := getCaller(ctx)
	change := &pb.ConfigureAccountCommand{
		RequestId: request.RequestId, Participant: request.Participant,
		SelfLocking: request.SelfLocking, Suspended: request.Suspended, EscrowCap: request.EscrowCap,
	}
	headers := map[*ledgerGroup]wire.BatchHeader{}
	for _, ledger := range ledgers {
		headers[ledger] = wire.BatchHeader{RevocationSequence: ledger.revocationSequence.Load()}
	}
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: change}}
	answers := g.lookUpConfiguration(ctx, ledgers, change)
	if len(request.Ledgers) == 0 && g.checkAnswersSuffice(answers) != nil {
		// Without probeTimeout, so that a slow link does not fail every call.
		answers = queryConfiguration(ctx, ledgers, change)
		if err := g.checkAnswersSuffice(answers); err != nil {
			return nil, err
		}
	}
	if command.Rejection, err = g.admitConfiguration(ctx, change.Participant, answers); err != nil {
		return nil, err
	}
	if len(request.Ledgers) == 0 {
		ledgers = ledgers[:g.countOriginalLedgers(change, answers, len(ledgers))]
		change.LedgerCount = uint32(len(ledgers))
	}
	results := mapConcurrently(ledgers, func(ledger *ledgerGroup) *pb.LedgerResult {
		batch := wire.AppendLedgerCommand(wire.StartClientWrites(nil, headers[ledger], client.getActor()), command)
		settle := g.quotas.chargeBatch(client.quota, batch, []idClass{idClassRequest})
		result := ledger.executeBatch(ctx, batch)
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
	g.logAction(ctx, "participant configured", "request", request.String())
	return response, nil
}

func validateConfiguration(client *caller, request *pb.ConfigureParticipantRequest) *pb.Error {
	if err := client.resolveOwner("participant", &request.Participant); err != nil {
		return err
	}
	if !client.isOperator() && (request.Suspended != nil || request.EscrowCap != nil) {
		return pb.NewError(codePermissionDenied, "suspended and escrow_cap need an operator's token")
	}
	if escrowCap := request.GetEscrowCap(); escrowCap != 0 {
		if err := swap.ValidateAmount("escrow_cap", escrowCap); err != nil {
			return err
		}
	}
	return getFirstError(swap.ValidateParticipant("participant", request.Participant),
		swap.ValidateNewID("request_id", request.RequestId))
}

// lookUpConfiguration returns what each of ledgers knows of the request ID of change, or nil if that is not needed.
func (g *Gateway) lookUpConfiguration(
	ctx context.Context, ledgers []*ledgerGroup, change *pb.ConfigureAccountCommand,
) []*pb.LedgerResult {
	if len(ledgers) == 1 && g.members.cache.hasNames(change.Participant) {
		return nil
	}
	// A dead ledger must not keep a suspension from the others.
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return queryConfiguration(ctx, ledgers, change)
}

func queryConfiguration(
	ctx context.Context, ledgers []*ledgerGroup, change *pb.ConfigureAccountCommand,
) []*pb.LedgerResult {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Configuration{Configuration: change}}
	return mapConcurrently(ledgers, func(ledger *ledgerGroup) *pb.LedgerResult {
		return ledger.runChecks(ctx, query, 1)[0]
	})
}

// checkAnswersSuffice returns an error if answers, one for each ledger, do not show whether a ledger was added after
// the request. An added ledger inherits no used IDs, so only an initial ledger can show that an ID is new.
func (g *Gateway) checkAnswersSuffice(answers []*pb.LedgerResult) *pb.Error {
	initialCount := g.config.GetSettings().GetInitialLedgerCount()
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
			return pb.NewError(codeUnavailable,
				"%s; this attempt has changed no ledger: retry, or name the reachable ledgers", answer.Error.Message)
		}
	}
	return nil
}

// countOriginalLedgers returns how many ledgers get a change for all ledgerCount of them. A ledger that was added after
// the change has inherited it, and perhaps later ones, which a repetition would undo there.
func (g *Gateway) countOriginalLedgers(
	change *pb.ConfigureAccountCommand, answers []*pb.LedgerResult, ledgerCount int,
) int {
	var originalCount int
	for _, answer := range answers {
		originalCount = min(max(originalCount, int(answer.FirstLedgerCount)), ledgerCount)
	}
	if originalCount == 0 {
		originalCount = inferLedgerCount(change, answers, g.config.GetSettings().GetInitialLedgerCount())
	}
	isUnused := func(answer *pb.LedgerResult) bool { return answer.Error == nil && !answer.Duplicate }
	if originalCount == 0 || slices.ContainsFunc(answers[:originalCount], isUnused) {
		return ledgerCount
	}
	return originalCount
}

// inferLedgerCount returns 0 for a new ID. For a used one without a stored count, as before version 4, it omits the
// last added ledgers on which change would only undo a later one: they have the controls of every ledger that has
// applied both.
func inferLedgerCount(change *pb.ConfigureAccountCommand, answers []*pb.LedgerResult, initialCount int) int {
	if !slices.ContainsFunc(answers, (*pb.LedgerResult).GetDuplicate) {
		return 0
	}
	requested := &pb.Account{
		SelfLocking: change.GetSelfLocking(), Suspended: change.GetSuspended(), EscrowCap: change.GetEscrowCap(),
	}
	count := len(answers)
	for ; count > initialCount; count-- {
		last := answers[count-1]
		hasOtherControls := func(answer *pb.LedgerResult) bool {
			return answer.Duplicate && !hasEqualControls(change, last.Account, answer.Account)
		}
		if last.Duplicate || hasEqualControls(change, last.Account, requested) ||
			slices.ContainsFunc(answers, hasOtherControls) {
			break
		}
	}
	return count
}

// hasEqualControls compares the controls that change sets. It returns false if left or right is nil.
func hasEqualControls(change *pb.ConfigureAccountCommand, left, right *pb.Account) bool {
	return left != nil && right != nil && (change.SelfLocking == nil || left.SelfLocking == right.SelfLocking) &&
		(change.Suspended == nil || left.Suspended == right.Suspended) &&
		(change.EscrowCap == nil || left.EscrowCap == right.EscrowCap)
}

// admitConfiguration makes participant a member, unless answers show that a ledger has answered the request before.
// It returns an error for a call that must not be sent, or the rejection for the ledgers to look up and store.
func (g *Gateway) admitConfiguration(
	ctx context.Context, participant string, answers []*pb.LedgerResult,
) (rejection, err *pb.Error) {
	isRepeated := slices.ContainsFunc(answers, (*pb.LedgerResult).GetDuplicate)
	mayBeRemoved := g.members.cache.hasRemoval(participant) && !g.members.cache.hasNames(participant)
	for _, answer := range answers {
		if !isRepeated && (answer.Error.GetCode() == codeIDConflict || answer.Error != nil && mayBeRemoved) {
			return nil, answer.Error
		}
	}
	reference := memberReference{field: "participant", name: participant, mayRegister: !isRepeated, listsAddition: true}
	if rejection = g.members.resolveMember(ctx, reference); rejection.GetRetryable() {
		return nil, rejection
	}
	return rejection, nil
}

// combineLedgerErrors returns the error of a command that has results on ledgers, or nil. The code of a call that may
// have applied on one ledger, and may yet on another, is UNAVAILABLE.
func combineLedgerErrors(ledgers []*ledgerGroup, results []*pb.LedgerResult) *pb.Error {
	var appliedLedgers []uint32
	var retryable, final *pb.Error
	isUncertain := false
	for index, result := range results {
		switch err := result.Error; {
		case err == nil:
			appliedLedgers = append(appliedLedgers, ledgers[index].number)
		case err.Retryable:
			retryable, isUncertain = getFirstError(retryable, err), isUncertain || err.Code == codeUnavailable
		default:
			final = getFirstError(final, err)
		}
	}
	err := getFirstError(retryable, final)
	if err == nil {
		return nil
	}
	code := err.Code
	if isUncertain || err.Retryable && len(appliedLedgers) > 0 {
		code = codeUnavailable
	}
	if len(appliedLedgers) == 0 {
		return pb.NewError(code, "%s", err.Message)
	}
	return pb.NewError(code, "%s; the change has applied on ledgers=%v", err.Message, appliedLedgers)
}
