package swap

import pb "github.com/cervane/cervane/proto/cervane/v1"

// CheckUnused fails if participant has funds, an open debt in either direction, a trade or a leg on the ledger of executeQuery.
// Its error names the funds only with showsFunds.
func CheckUnused(
	participant, ledgerName string, showsFunds bool, executeQuery func(*pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error),
) *pb.Error {
	// Debts are read first, because one that is settled between the reads leaves funds.
	query := &pb.LedgerQuery_Positions{Positions: &pb.PositionsQuery{Participant: participant}}
	result, err := executeQuery(&pb.LedgerQuery{Kind: query})
	if err != nil {
		return err
	}
	payable, receivable := result.GetPosition().GetPayable(), result.GetPosition().GetReceivable()
	if count := payable.GetObligationCount() + receivable.GetObligationCount(); count > 0 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"participant=%q has open_obligation_count=%d on %s, expected 0", participant, count, ledgerName)
	}
	if err := checkNoCashLegs(participant, ledgerName, executeQuery); err != nil {
		return err
	}
	accounts := &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Participant: participant}}
	result, err = executeQuery(&pb.LedgerQuery{Kind: accounts})
	if result.GetHasPendingWithdrawal() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"participant=%q has a pending withdrawal on %s, expected none", participant, ledgerName)
	}
	for _, account := range result.GetAccounts() {
		switch {
		case account.Balance == 0 && account.Escrowed == 0:
		case showsFunds:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"participant=%q has balance=%d and escrowed=%d on %s, expected 0",
				participant, account.Balance, account.Escrowed, ledgerName)
		default:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"participant=%q has a balance or an escrow on %s, expected none", participant, ledgerName)
		}
	}
	return err
}

// checkNoCashLegs fails if participant has an open trade, or an open leg that would pay it.
func checkNoCashLegs(participant, ledgerName string, executeQuery func(*pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error)) *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	result, err := executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: &pb.TradesQuery{Participant: participant, Limit: 1}}})
	switch {
	case err.GetCode() == code:
		// The previous release does not know the query, and has no cash legs.
		return nil
	case err != nil:
		return err
	case len(result.Trades) > 0:
		return pb.NewError(code, "participant=%q has the open trade id=%q on %s, expected none", participant, result.Trades[0].Id, ledgerName)
	}
	result, err = executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenSwaps{OpenSwaps: &pb.OpenSwapsQuery{Participant: participant, Limit: 1}}})
	if len(result.GetSubmissions()) > 0 {
		return pb.NewError(code, "participant=%q has an open leg of submission_id=%q on %s, expected none",
			participant, result.Submissions[0].SubmissionId, ledgerName)
	}
	return err
}
