package writes

import (
	"cmp"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// routedCommand is a write that has passed every check that needs no ledger state.
type routedCommand struct {
	ledger uint32
	// minVersion is 0 unless the ledger must log that version before it gets the write.
	minVersion uint8
	// currency is empty unless the write states it.
	currency string
	// command is nil if the write is post.
	command *pb.LedgerCommand
	post    wire.Post
	// isIDResolved sends post as a command, because the flat form lacks that field.
	isIDResolved bool
}

// routeWrite authorises and validates write, and overwrites routed, which is zero, with its ledger command.
func (s *Service) routeWrite(client *access.Caller, write *pb.Write, routed *routedCommand) (err *pb.Error) {
	if err := client.AuthorizeWrite(write); err != nil {
		return err
	}
	switch kind := write.GetKind().(type) {
	case *pb.Write_Post:
		err = routePost(client, kind.Post, routed)
	case *pb.Write_Amend:
		*routed, err = routeAmendment(client, kind.Amend)
	case *pb.Write_Cancel:
		*routed, err = routeCancellation(client, kind.Cancel)
	case *pb.Write_Pay:
		*routed, err = routePayment(client, kind.Pay)
	case *pb.Write_Hold:
		*routed, err = routeHold(client, kind.Hold)
	case *pb.Write_Confirm:
		*routed, err = routeConfirmation(client, kind.Confirm)
	case *pb.Write_Settings:
		*routed, err = routeSettings(client, kind.Settings)
	case *pb.Write_PostTrade:
		*routed, err = s.routeTrade(client, kind.PostTrade)
	case *pb.Write_CancelTrade:
		*routed, err = s.routeTradeCancellation(client, kind.CancelTrade)
	case *pb.Write_Transfer:
		*routed, err = routeTransfer(client, kind.Transfer)
	case *pb.Write_Deposit:
		*routed, err = routeFunds(client, kind.Deposit, true)
	case *pb.Write_Withdraw:
		*routed, err = routeFunds(client, kind.Withdraw, false)
	case *pb.Write_RequestWithdrawal:
		*routed, err = routeWithdrawalRequest(client, kind.RequestWithdrawal)
	case *pb.Write_DecideWithdrawal:
		*routed, err = routeWithdrawalDecision(kind.DecideWithdrawal)
	case *pb.Write_DecideApproval:
		*routed, err = routeApprovalDecision(kind.DecideApproval)
	case *pb.Write_SetApprovalThreshold:
		*routed, err = routeThreshold(kind.SetApprovalThreshold)
	default:
		err = pb.NewError(apierror.InvalidArgument, "the write has no kind, expected one such as post, amend, cancel or deposit")
	}
	if err != nil {
		return err
	}
	if err := s.groups.CheckWritable(routed.ledger); err != nil {
		return err
	}
	if err := s.markMissingFundsPermission(client, routed); err != nil {
		return err
	}
	if write.GetPost().GetIsIdResolved() {
		// A ledger of an earlier version gets a plain post.
		err := s.groups.Ledgers[routed.ledger-1].CheckVersion(machine.VersionResolvedPosts)
		if routed.isIDResolved = err == nil; err.GetRetryable() {
			return err
		}
	}
	if routed.minVersion != 0 {
		if err := s.groups.Ledgers[routed.ledger-1].CheckVersion(routed.minVersion); err != nil {
			return err
		}
	}
	return s.groups.CheckCurrency(routed.ledger, routed.currency)
}

// markMissingFundsPermission marks a write that would pay an urgent debt, because only the ledger knows which debts are urgent.
func (s *Service) markMissingFundsPermission(client *access.Caller, routed *routedCommand) *pb.Error {
	var isLacking *bool
	var minVersion uint8
	switch amendment, hold := routed.command.GetAmend(), routed.command.GetHoldObligation(); {
	case amendment != nil:
		isLacking, minVersion = &amendment.LacksFundsPermission, machine.VersionObligationExtensions
	// A creditor's release spends none of its own funds.
	case hold != nil && !hold.Held && (hold.Party == hold.Debtor || client.IsOperator()):
		isLacking, minVersion = &hold.LacksFundsPermission, machine.VersionGuardTable
	}
	if isLacking == nil || client.AuthorizeMethod("PayObligation") == nil {
		return nil
	}
	versionError := s.groups.Ledgers[routed.ledger-1].CheckVersion(minVersion)
	if *isLacking = versionError == nil; versionError.GetRetryable() {
		return versionError
	}
	return nil
}

func routePost(client *access.Caller, request *pb.PostObligationRequest, routed *routedCommand) *pb.Error {
	post := &routed.post
	routed.ledger, routed.currency = request.Ledger, request.Currency
	post.Debtor, post.ID, post.Creditor = request.Debtor, request.Id, request.Creditor
	post.Amount, post.Attempt = request.Amount, request.Attempt
	err := client.ResolveOwner("debtor", &post.Debtor)
	err = apierror.GetFirst(err, lookalike.ValidateNewID("id", post.ID),
		swap.ValidateDebt(post.Debtor, post.Creditor, post.Amount))
	post.Attributes.Reference, post.Attributes.CounterpartyID = request.Reference, request.CounterpartyId
	post.Attributes.Extension = wire.NewPostedExtension(request.Urgent, request.DeadlineMs)
	if err == nil && request.ValueDate != "" {
		post.Attributes.ValueDate, err = swap.ParseDate("value_date", request.ValueDate)
	}
	if post.Attributes.Extension != "" {
		routed.minVersion = machine.VersionObligationExtensions
	}
	return apierror.GetFirst(err, wire.ValidateAttempt(post.Attempt), post.Attributes.Validate())
}

func routeAmendment(client *access.Caller, request *pb.AmendObligationRequest) (routedCommand, *pb.Error) {
	valueDate, dateError := swap.ParseDate("value_date", request.ValueDate)
	command := &pb.AmendCommand{
		RequestId: request.RequestId, Debtor: request.Debtor, Id: request.Id,
		Amount: request.Amount, ValueDate: valueDate,
	}
	err := apierror.GetFirst(
		client.ResolveOwner("debtor", &command.Debtor),
		swap.ValidateID("id", command.Id),
		dateError,
		swap.ValidateAmendment(command.Amount, command.ValueDate),
		lookalike.ValidateNewID("request_id", command.RequestId))
	command.Operator = access.GetOperatorName(client)
	kind := &pb.LedgerCommand_Amend{Amend: command}
	return routedCommand{
		ledger: request.Ledger, currency: request.Currency, command: &pb.LedgerCommand{Kind: kind},
	}, err
}

func routeCancellation(client *access.Caller, request *pb.CancelObligationRequest) (routedCommand, *pb.Error) {
	command := &pb.CancelObligationCommand{RequestId: request.RequestId, Debtor: request.Debtor, Id: request.Id}
	err := apierror.GetFirst(
		client.ResolveOwner("debtor", &command.Debtor),
		swap.ValidateID("id", command.Id),
		lookalike.ValidateNewID("request_id", command.RequestId))
	command.Operator = access.GetOperatorName(client)
	kind := &pb.LedgerCommand_CancelObligation{CancelObligation: command}
	return routedCommand{ledger: request.Ledger, command: &pb.LedgerCommand{Kind: kind}}, err
}

// routeTransfer refuses the issuer as a party, which would make the transfer a deposit or a withdrawal.
func routeTransfer(client *access.Caller, request *pb.TransferRequest) (routedCommand, *pb.Error) {
	command := &pb.TransferCommand{
		RequestId: request.RequestId, Payer: request.Payer, Payee: request.Payee, Amount: request.Amount,
	}
	err := client.ResolveOwner("payer", &command.Payer)
	err = apierror.GetFirst(err, swap.ValidateParticipant("payer", command.Payer),
		swap.ValidateParticipant("payee", command.Payee))
	return finishTransfer(request.Ledger, request.Currency, command, err)
}

func routeFunds(client *access.Caller, request *pb.FundsRequest, isDeposit bool) (routedCommand, *pb.Error) {
	participant := request.Participant
	err := client.ResolveOwner("participant", &participant)
	command := &pb.TransferCommand{
		RequestId: request.RequestId, Payer: participant, Payee: swap.Issuer, Amount: request.Amount,
		IgnoresLeadingZeros: request.IgnoresLeadingZeros,
	}
	if isDeposit {
		command.Payer, command.Payee = swap.Issuer, participant
	}
	err = apierror.GetFirst(err, swap.ValidateParticipant("participant", participant))
	return finishTransfer(request.Ledger, request.Currency, command, err)
}

func finishTransfer(
	ledger uint32, currency string, command *pb.TransferCommand, partyError *pb.Error,
) (routedCommand, *pb.Error) {
	err := apierror.GetFirst(partyError,
		swap.ValidateTransfer(command.Payer, command.Payee, command.Amount),
		lookalike.ValidateNewID("request_id", command.RequestId))
	kind := &pb.LedgerCommand_Transfer{Transfer: command}
	routed := routedCommand{ledger: ledger, currency: currency, command: &pb.LedgerCommand{Kind: kind}}
	if command.IgnoresLeadingZeros {
		routed.minVersion = machine.VersionPaddedIDs
	}
	return routed, err
}

func routePayment(client *access.Caller, request *pb.PayObligationRequest) (routedCommand, *pb.Error) {
	command := &pb.PayObligationCommand{
		RequestId: request.RequestId, Debtor: request.Debtor, Id: request.Id, Amount: request.Amount,
		Operator: access.GetOperatorName(client),
	}
	// A forgotten amount must not pay the whole debt.
	var amountError *pb.Error
	if !request.InFull {
		amountError = swap.ValidateAmount("amount", request.Amount)
	} else if request.Amount != 0 {
		amountError = pb.NewError(apierror.InvalidArgument, "amount=%d and in_full=true, expected only one", request.Amount)
	}
	err := apierror.GetFirst(client.ResolveOwner("debtor", &command.Debtor), swap.ValidateID("id", command.Id),
		amountError, lookalike.ValidateNewID("request_id", command.RequestId))
	kind := &pb.LedgerCommand_PayObligation{PayObligation: command}
	return routedCommand{
		ledger: request.Ledger, currency: request.Currency, command: &pb.LedgerCommand{Kind: kind},
	}, err
}

func routeHold(client *access.Caller, request *pb.HoldObligationRequest) (routedCommand, *pb.Error) {
	command := &pb.HoldObligationCommand{
		RequestId: request.RequestId, Id: request.Id, Party: request.Party, Held: !request.Release,
		Operator: access.GetOperatorName(client),
	}
	err := client.ResolveOwner("party", &command.Party)
	command.Debtor = cmp.Or(request.Debtor, command.Party)
	err = apierror.GetFirst(err, swap.ValidateID("debtor", command.Debtor), swap.ValidateID("id", command.Id),
		lookalike.ValidateNewID("request_id", command.RequestId))
	kind := &pb.LedgerCommand_HoldObligation{HoldObligation: command}
	return routedCommand{ledger: request.Ledger, command: &pb.LedgerCommand{Kind: kind}}, err
}
