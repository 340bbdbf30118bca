package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getReapplication returns nil before version 4.
func (l *Ledger) getReapplication(command *pb.LedgerCommand) *pb.Reapplication {
	if l.version < 4 {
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
