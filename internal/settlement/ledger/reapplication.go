package ledger

import (
	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getReapplication returns nil before version 4.
func (l *Ledger) getReapplication(command *pb.LedgerCommand) *pb.Reapplication {
	if l.version < machine.VersionReapplication {
		return nil
	}
	return command.Reapplication
}

// applyAsFirstActor applies a write, in the name of its first execution's actor if a restore has undone that.
func (l *Ledger) applyAsFirstActor(command *pb.LedgerCommand) *pb.LedgerResult {
	if actor := l.getReapplication(command).GetActor(); actor != nil {
		defer l.setActor(l.actor)
		l.setActor(wire.NewActor(actor.Role, actor.Subject, actor.TokenId))
	}
	return l.applyCommand(machine.RoleGateway, command)
}

// getClientCommand returns the command with which a client would repeat command.
func (l *Ledger) getClientCommand(command *pb.LedgerCommand) *pb.LedgerCommand {
	switch reapplication := l.getReapplication(command); {
	case reapplication == nil:
		return command
	case reapplication.Original != nil:
		return reapplication.Original
	}
	return &pb.LedgerCommand{Kind: command.Kind}
}

// changeHold keeps the holds that await a repeated write apart from the debtor's own.
func (l *Ledger) changeHold(command *pb.LedgerCommand) *pb.LedgerResult {
	hold := command.GetHoldObligation()
	found, target := l.findChangeable(hold.Debtor, hold.Id)
	if l.version < machine.VersionReapplication || hold.Party != hold.Debtor || target == nil {
		return l.holdObligation(hold)
	}
	key := machine.NewIDKey(idRestoreHold, hold.Debtor, hold.Id)
	record, _ := l.history.GetID(key)
	var nextDigest uint64
	if awaitedID := l.getReapplication(command).GetAwaitedRequestId(); awaitedID != "" {
		digest := xxhash.Sum64String(awaitedID) | 1
		if hold.Held && target.HasFlag(debts.FlagHeldByDebtor) || !hold.Held && record.Digest != digest {
			return l.reportObligation(found)
		}
		if hold.Held {
			nextDigest = digest
		}
	}
	if record.Digest != nextDigest {
		l.history.PutID(key, machine.IDRecord{Digest: nextDigest})
	}
	return l.holdObligation(hold)
}
