package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// updateSettings leaves the legs that are already reserved as they are.
func (l *Ledger) updateSettings(command *pb.UpdateSettingsCommand) *pb.LedgerResult {
	err := cmp.Or(swap.ValidateParticipant("participant", command.Participant), swap.ValidateSettings(command.Settings))
	if err != nil {
		return &pb.LedgerResult{Error: err}
	}
	number, rejection := l.openAccount(command.Participant)
	if rejection != nil {
		return rejection
	}
	previous := l.accounts.GetSettings(number)
	l.accounts.MergeSettings(number, command.Settings)
	l.noteChangedSettings(number, previous)
	l.noteMoveSettings(number, previous, command.Settings)
	l.scheduleRecheck(number)
	described := l.accounts.BuildJournalAccount(number)
	described.IsProviderLimitSet = command.Settings.ProviderLimit != nil && l.version >= machine.VersionProviderLimitEvents
	l.emitDescribedAccount(&described)
	return &pb.LedgerResult{Account: l.describeAccount(number)}
}
