package accounts

import (
	"math"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetLegFunds returns what one new leg could take from the account, which has settings, or -1 if it is suspended.
func (a *Account) GetLegFunds(settings *pb.AccountSettings) int64 {
	if a.suspended {
		return -1
	}
	return max(min(a.GetFreeFunds()-settings.GetCashReserve(), a.GetUnusedEscrowCap()), 0)
}

// GetUnusedEscrowCap returns math.MaxInt64 for an account without a cap. It is negative if the account exceeds its cap.
func (a *Account) GetUnusedEscrowCap() int64 {
	if a.escrowCap == 0 {
		return math.MaxInt64
	}
	return a.escrowCap - a.reserved - a.escrowed
}

// GetAccount returns the account with number, which is valid until the next call.
func (v View) GetAccount(number int32) *Account { return v.records.Get(number) }

// GetSettings is Table.GetSettings.
func (v View) GetSettings(number int32) *pb.AccountSettings { return v.settings.getSettings(number) }
