package cluster

import pb "github.com/cervane/cervane/proto/cervane/v1"

// deriveCommands covers the entries of version 2, whose journal has only the effects of a write. It
// has the request ID of a payment or a transfer; the other writes get requestID.
func deriveCommands(event *pb.LedgerEvent, requestID string) []*pb.LedgerCommand {
	command := &pb.LedgerCommand{}
	switch kind := event.Kind.(type) {
	case *pb.LedgerEvent_Obligation:
		return deriveObligationCommands(kind.Obligation, requestID)
	case *pb.LedgerEvent_Account:
		account := kind.Account
		command.Kind = &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: &pb.ConfigureAccountCommand{
			RequestId: requestID, Participant: account.Participant,
			SelfLocking: &account.SelfLocking, Suspended: &account.Suspended, EscrowCap: &account.EscrowCap,
		}}
	case *pb.LedgerEvent_Transfer:
		transfer := kind.Transfer
		command.Kind = &pb.LedgerCommand_Transfer{Transfer: &pb.TransferCommand{
			RequestId: transfer.RequestId, Payer: transfer.Payer, Payee: transfer.Payee, Amount: transfer.Amount,
		}}
		if transfer.ObligationId != "" {
			command.Kind = &pb.LedgerCommand_PayObligation{PayObligation: &pb.PayObligationCommand{
				RequestId: transfer.RequestId, Debtor: transfer.Payer, Id: transfer.ObligationId,
				Amount:   transfer.Amount,
				Operator: reapplyActor.Subject,
			}}
		}
	default:
		return nil
	}
	return []*pb.LedgerCommand{command}
}

func deriveObligationCommands(change *pb.ObligationEvent, requestID string) []*pb.LedgerCommand {
	changed, operator := change.Obligation, change.Operator
	buildHold := func(suffix, party string, isHeld bool) *pb.LedgerCommand {
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_HoldObligation{HoldObligation: &pb.HoldObligationCommand{
			RequestId: requestID + suffix, Debtor: changed.Debtor, Id: changed.Id, Party: party, Held: isHeld,
			Operator: operator,
		}}}
	}
	switch change.Action {
	case pb.ObligationAction_OBLIGATION_ACTION_AMENDED:
		return []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_Amend{Amend: &pb.AmendCommand{
			RequestId: requestID, Debtor: changed.Debtor, Id: changed.Id, Amount: changed.Amount, Operator: operator,
		}}}}
	case pb.ObligationAction_OBLIGATION_ACTION_CANCELLED:
		cancellation := &pb.CancelObligationCommand{
			RequestId: requestID, Debtor: changed.Debtor, Id: changed.Id, Operator: operator,
		}
		return []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_CancelObligation{CancelObligation: cancellation}}}
	case pb.ObligationAction_OBLIGATION_ACTION_HELD, pb.ObligationAction_OBLIGATION_ACTION_RELEASED:
		// The event has both holds, but not the party that acted.
		return []*pb.LedgerCommand{
			buildHold("-debtor", changed.Debtor, changed.HeldByDebtor),
			buildHold("-creditor", changed.Creditor, changed.HeldByCreditor),
		}
	}
	return nil
}
