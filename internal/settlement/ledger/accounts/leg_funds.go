package accounts

import pb "github.com/cervane/cervane/proto/cervane/v1"

// GetLegFunds returns what one new leg could take from the account, which has settings, or -1 if it is suspended.
func (a *Account) GetLegFunds(settings *pb.AccountSettings) int64 {
	if a.suspended {
		return -1
	}
	funds := a.GetFreeFunds() - settings.GetCashReserve()
	if a.escrowCap > 0 {
		funds = min(funds, a.escrowCap-a.reserved-a.escrowed)
	}
	return max(funds, 0)
}

// GetSettings is Table.GetSettings.
func (v View) GetSettings(number int32) *pb.AccountSettings { return v.settings.getSettings(number) }
