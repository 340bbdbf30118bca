package completion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// restoreControls repeats the restrictions that an operator has set for all ledgers during the loss, and that another
// ledger still has. It returns their members. A lifted restriction leaves no such trace, so it stays in force.
func (c *completer) restoreControls(ctx context.Context, settings config.Settings) ([]string, error) {
	changes := map[string]*pb.ConfigureAccountCommand{}
	sources, err := c.listControlSources(ctx)
	if err != nil {
		return nil, err
	}
	for _, source := range sources {
		members, err := c.listConfiguredMembers(ctx, source.ledger, source.fromMS, c.lossEndMS+c.clockDistanceMS)
		if err != nil {
			return nil, err
		}
		from, to := settings.GetLedger(source.ledger.Number), settings.GetLedger(c.target.Number)
		for _, member := range members {
			account, err := readAccount(ctx, source.ledger, member)
			if err != nil {
				return nil, err
			}
			if changes[member] == nil {
				// The request ID keeps a repeated run from undoing a later change.
				changes[member] = &pb.ConfigureAccountCommand{
					RequestId: fmt.Sprint("lost-controls-", c.lossEndMS), Participant: member, LedgerCount: uint32(len(c.ledgers)),
				}
			}
			addRestrictions(changes[member], account, from.Currency == to.Currency && from.Decimals == to.Decimals)
		}
	}
	restored := []string{}
	for _, member := range slices.Sorted(maps.Keys(changes)) {
		switch isChanged, err := c.applyRestrictions(ctx, changes[member]); {
		case err != nil:
			return nil, err
		case isChanged:
			restored = append(restored, member)
		}
	}
	return restored, nil
}

// controlSource is another ledger, whose actions from fromMS on the ledger may have lost.
type controlSource struct {
	ledger     *groupclient.Ledger
	fromMS     int64
	startAgeMS int64
}

// listControlSources returns the other ledgers, with the latest copy last. Of one that has lost more of the interval
// of the ledger's last loss, only the actions after its own loss count.
func (c *completer) listControlSources(ctx context.Context) (sources []controlSource, err error) {
	ages := concurrent.MapItems(c.ledgers, func(ledger *groupclient.Ledger) lossAge { return readLossAge(ctx, ledger) })
	own := ages[c.target.Number-1]
	for index, age := range ages {
		if age.err != nil {
			return nil, age.err
		}
		source := controlSource{ledger: c.ledgers[index], fromMS: c.getEarliestLostTime()}
		// A loss that had ended before the ledger's began does not matter.
		if age.endMS <= own.startMS {
			source.startAgeMS = age.startMS
		}
		if source.startAgeMS > own.startMS {
			source.fromMS = age.timeMS - age.endMS
		}
		if source.ledger != c.target && source.fromMS < c.lossEndMS+c.clockDistanceMS {
			sources = append(sources, source)
		}
	}
	slices.SortStableFunc(sources, func(left, right controlSource) int { return cmp.Compare(right.startAgeMS, left.startAgeMS) })
	return sources, nil
}

// getEarliestLostTime returns the start of the loss on the slowest clock of another ledger.
func (c *completer) getEarliestLostTime() int64 { return max(c.lossStartMS-c.clockDistanceMS, 0) }

// lossAge has the time from the start and the end of a ledger's last loss until its time timeMS, which the clocks' skew
// does not affect. It is zero without a loss.
type lossAge struct {
	startMS, endMS, timeMS int64
	err                    error
}

func readLossAge(ctx context.Context, ledger *groupclient.Ledger) lossAge {
	losses, timeMS, err := readLosses(ctx, ledger)
	if len(losses) == 0 {
		return lossAge{err: err}
	}
	last := slices.MaxFunc(losses, func(left, right *pb.AcceptedLoss) int { return cmp.Compare(left.EndMs, right.EndMs) })
	return lossAge{startMS: timeMS - last.StartMs, endMS: timeMS - last.EndMs, timeMS: timeMS}
}

// addRestrictions takes the controls that account has for all ledgers. account may be nil.
func addRestrictions(change *pb.ConfigureAccountCommand, account *pb.Account, hasSameUnit bool) {
	if account.GetSuspendedOnAllLedgers() {
		change.Suspended = new(true)
	}
	if account.GetSelfLockingOnAllLedgers() {
		change.SelfLocking = new(true)
	}
	if account.GetEscrowCapOnAllLedgers() && hasSameUnit {
		change.EscrowCap = &account.EscrowCap
	}
}

func (c *completer) applyRestrictions(ctx context.Context, change *pb.ConfigureAccountCommand) (isChanged bool, err error) {
	account, err := readAccount(ctx, c.target, change.Participant)
	isMissing := change.GetSuspended() && !account.GetSuspended() || change.GetSelfLocking() && !account.GetSelfLocking() ||
		change.EscrowCap != nil && change.GetEscrowCap() != account.GetEscrowCap()
	if err != nil || !isMissing {
		return false, err
	}
	results, err := c.submitCommands(ctx, []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: change}}})
	if err != nil {
		return false, err
	}
	if rejection := results[0].Error; rejection != nil && rejection.Code != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
		return false, fmt.Errorf("restore the controls of participant=%q on %s: %w", change.Participant, c.target.Name, rejection)
	}
	return results[0].Error == nil && !results[0].Duplicate, nil
}

// listConfiguredMembers returns, once each, the members whose account on source an operator has configured from fromMS
// until untilMS. With untilMS=0, the interval has no end.
func (c *completer) listConfiguredMembers(ctx context.Context, source *groupclient.Ledger, fromMS, untilMS int64) (members []string, err error) {
	query := &pb.OperatorActionsQuery{Filter: &pb.ListOperatorActionsRequest{
		Kind: pb.ActionKind_ACTION_KIND_CONFIGURE, FromMs: fromMS, UntilMs: untilMS, Limit: pageSize,
	}}
	for hasMore := true; hasMore; {
		result, err := queryLedger(ctx, source, &pb.LedgerQuery{Kind: &pb.LedgerQuery_OperatorActions{OperatorActions: query}})
		if isExpired(err) && query.Filter.FromMs != 0 {
			// The loss starts before the retained history, which a bound of 0 selects.
			query.Filter.FromMs = 0
			continue
		} else if isExpired(err) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, action := range result.OperatorActions {
			members = append(members, action.Participant)
		}
		query.PageToken, hasMore = result.NextPageToken, len(result.NextPageToken) > 0
	}
	return slices.Compact(slices.Sorted(slices.Values(members))), nil
}

func isExpired(err error) bool {
	rejection, _ := errors.AsType[*pb.Error](err)
	return rejection.GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED
}

// readAccount returns nil if member has no account on ledger.
func readAccount(ctx context.Context, ledger *groupclient.Ledger, member string) (*pb.Account, error) {
	result, err := queryLedger(ctx, ledger, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: member}))
	if len(result.GetAccounts()) == 0 {
		return nil, err
	}
	return result.Accounts[0], nil
}
