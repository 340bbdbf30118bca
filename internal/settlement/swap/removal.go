package swap

import pb "github.com/cervane/cervane/proto/cervane/v1"

// CheckUnused fails if participant has funds or an open debt, in either direction, on the ledger of executeQuery.
func CheckUnused(
	participant, ledgerName string, executeQuery func(*pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error),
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
	accounts := &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Participant: participant}}
	result, err = executeQuery(&pb.LedgerQuery{Kind: accounts})
	if result.GetHasPendingWithdrawal() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"participant=%q has a pending withdrawal on %s, expected none", participant, ledgerName)
	}
	for _, account := range result.GetAccounts() {
		if account.Balance != 0 || account.Escrowed != 0 {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"participant=%q has balance=%d and escrowed=%d on %s, expected 0",
				participant, account.Balance, account.Escrowed, ledgerName)
		}
	}
	return err
}
