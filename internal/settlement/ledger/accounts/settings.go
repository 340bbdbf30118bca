package accounts

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// settingsList is indexed by account number, up to the last account that has settings. No message is ever modified.
type settingsList []*pb.AccountSettings

func (s settingsList) getSettings(number int32) *pb.AccountSettings {
	if int(number) >= len(s) {
		return nil
	}
	return s[number]
}

// GetSettings returns nil unless the account has settings. The caller must not modify the result.
func (t *Table) GetSettings(number int32) *pb.AccountSettings { return t.settings.getSettings(number) }

// GetCashReserve returns the funds that cycles leave in an account. Without a reserve it reads only the account's record.
func (t *Table) GetCashReserve(number int32) int64 {
	if !t.GetAccount(number).hasCashReserve {
		return 0
	}
	return t.settings[number].GetCashReserve()
}

// MergeSettings sets the fields that are present in change, which is not nil.
func (t *Table) MergeSettings(number int32, change *pb.AccountSettings) {
	merged := &pb.AccountSettings{}
	proto.Merge(merged, t.GetSettings(number))
	proto.Merge(merged, change)
	if t.areSettingsShared {
		t.settings, t.areSettingsShared = slices.Clone(t.settings), false
	}
	t.settings = append(t.settings, make(settingsList, max(int(number)+1-len(t.settings), 0))...)
	t.settings[number] = merged
	t.ModifyAccount(number).hasCashReserve = merged.GetCashReserve() > 0
}

// FillMessage overwrites and returns message.
func (t *Table) FillMessage(message *pb.Account, ledger uint32, number int32) *pb.Account {
	return t.GetAccount(number).fillMessage(message, ledger, t.GetName(number), t.GetSettings(number))
}

// FillMessage is Table.FillMessage for a result of ListAccounts.
func (v View) FillMessage(message *pb.Account, ledger uint32, number int32, source *Account) *pb.Account {
	return source.fillMessage(message, ledger, v.GetName(number), v.settings.getSettings(number))
}

// BuildJournalAccount leaves out EarlierMisses, which only an open state has.
func (t *Table) BuildJournalAccount(number int32) journal.Account {
	return t.GetAccount(number).buildJournalAccount(number, t.GetSettings(number))
}

// BuildJournalAccount is Table.BuildJournalAccount for a result of ListAccounts.
func (v View) BuildJournalAccount(number int32, source *Account) journal.Account {
	return source.buildJournalAccount(number, v.settings.getSettings(number))
}
