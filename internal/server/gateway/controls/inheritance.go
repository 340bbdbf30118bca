package controls

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shopspring/decimal"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// inheritanceInterval separates the checks for an added ledger, and the attempts to open one.
	inheritanceInterval = 200 * time.Millisecond
	// lossCheckInterval separates the checks of an open ledger, which an accepted loss can leave without its controls.
	lossCheckInterval = time.Second
	// inheritanceBatchSize keeps a command below 200 KB.
	inheritanceBatchSize = 1000
)

// OpenAddedLedgers gives each added ledger the members' controls, unless it has them. Until then the ledger refuses
// writes. Any number of gateways may do this concurrently. See journal/decisions/inherited-controls.md.
func (s *Service) OpenAddedLedgers(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for knownCount := s.getSettings().GetInitialLedgerCount(); ; {
		for ledgers := s.groups.ListLedgers(); knownCount < len(ledgers); knownCount++ {
			sources, target := ledgers[:knownCount], ledgers[knownCount]
			tasks.Go(func() {
				for interval := time.Duration(0); wait.SleepUnlessDone(ctx, interval); {
					if interval = inheritanceInterval; s.copyControls(ctx, sources, target) == nil {
						interval = lossCheckInterval
					}
				}
			})
		}
		if !wait.SleepUnlessDone(ctx, inheritanceInterval) {
			return
		}
	}
}

func readLedgerStatus(ctx context.Context, ledger *groupclient.Ledger) (*pb.LedgerStatus, *pb.Error) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}}
	result, err := ledger.ExecuteQuery(ctx, query)
	return result.GetStatus(), err
}

func (s *Service) copyControls(ctx context.Context, sources []*groupclient.Ledger, target *groupclient.Ledger) *pb.Error {
	targetStatus, err := readLedgerStatus(ctx, target)
	if !targetStatus.GetAwaitsControls() {
		return err
	}
	// A change for all ledgers that omits target then either precedes the reads or is refused.
	announcement := &pb.LedgerCommand{Kind: &pb.LedgerCommand_AnnounceLedger{AnnounceLedger: target.Number}}
	err = apierror.GetFirst(concurrent.MapItems(sources, func(source *groupclient.Ledger) *pb.Error {
		status, err := readLedgerStatus(ctx, source)
		if status.GetAwaitsControls() {
			err = pb.NewError(apierror.Unavailable, "%s awaits its own controls", source.Name)
		}
		return cmp.Or(err, source.ExecuteCommand(ctx, announcement).Error)
	})...)
	// A ledger that awaits its lost legs takes no step of a close, and needs its accounts for those legs.
	if err == nil && !targetStatus.AwaitsCompletion {
		err = closing.CheckAddedLedger(ctx, s.environment, target.Number)
	}
	if err != nil {
		return err
	}
	settings := s.getSettings().GetLedgers()
	tally := newControlAggregator(settings[:len(sources)], settings[len(sources)])
	for index, source := range sources {
		err := queries.ReadAccounts(ctx, source, new([]byte), func(accounts []*pb.Account) *pb.Error {
			tally.addAccounts(settings[index], accounts)
			return nil
		})
		if err != nil {
			return err
		}
	}
	for accounts := tally.listInheritedAccounts(); ; accounts = accounts[inheritanceBatchSize:] {
		batch := &pb.InheritControlsCommand{
			Accounts: accounts[:min(len(accounts), inheritanceBatchSize)],
			IsLast:   len(accounts) <= inheritanceBatchSize,
		}
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_InheritControls{InheritControls: batch}}
		if err := target.ExecuteCommand(ctx, command).Error; err != nil || batch.IsLast {
			return err
		}
	}
}

// controlValues summarises one control of one member on the earlier ledgers. A value is a cap, or 1 for true.
type controlValues struct {
	// leastForAll is the least value that was set for all ledgers, and least that of any ledger. 0 is none.
	leastForAll, least int64
	ledgerCount        int
}

func (v *controlValues) addValue(value int64, isForAllLedgers bool) {
	v.least = min(cmp.Or(v.least, value), value)
	v.ledgerCount++
	if isForAllLedgers {
		v.leastForAll = min(cmp.Or(v.leastForAll, value), value)
	}
}

// getInheritedValue also inherits a control that each of ledgerCount ledgers has, however it was set.
// That covers the controls that version 2 stored, and a cap on the ledgers of one currency.
func (v *controlValues) getInheritedValue(ledgerCount int) (value int64, isForAllLedgers bool) {
	if v.leastForAll == 0 && v.ledgerCount == ledgerCount {
		return v.least, false
	}
	return v.leastForAll, v.leastForAll != 0
}

type memberControls struct{ selfLocking, suspended, escrowCap controlValues }

// controlAggregator derives the controls of target from the accounts of the earlier ledgers.
type controlAggregator struct {
	target config.Ledger
	// A cap comes from the sameCurrencyCount ledgers in the currency of target. If there are none, the caps on all
	// ledgers decide only whether the member is capped.
	sourceCount, sameCurrencyCount int
	members                        map[string]*memberControls
}

func newControlAggregator(sources []config.Ledger, target config.Ledger) *controlAggregator {
	tally := &controlAggregator{target: target, sourceCount: len(sources), members: map[string]*memberControls{}}
	for _, source := range sources {
		if source.Currency == target.Currency {
			tally.sameCurrencyCount++
		}
	}
	return tally
}

func (t *controlAggregator) addAccounts(source config.Ledger, accounts []*pb.Account) {
	for _, account := range accounts {
		if !account.SelfLocking && !account.Suspended && account.EscrowCap == 0 {
			continue
		}
		controls := cmp.Or(t.members[account.Participant], &memberControls{})
		t.members[account.Participant] = controls
		if account.SelfLocking {
			controls.selfLocking.addValue(1, account.SelfLockingOnAllLedgers)
		}
		if account.Suspended {
			controls.suspended.addValue(1, account.SuspendedOnAllLedgers)
		}
		switch {
		case account.EscrowCap == 0:
		case source.Currency == t.target.Currency:
			escrowCap := rescaleCap(account.EscrowCap, t.target.Decimals-source.Decimals)
			controls.escrowCap.addValue(escrowCap, account.EscrowCapOnAllLedgers)
		case t.sameCurrencyCount == 0:
			controls.escrowCap.addValue(swap.LeastEscrowCap, account.EscrowCapOnAllLedgers)
		}
	}
}

// rescaleCap keeps the face value of escrowCap with addedDecimals more decimal places. It never returns 0, which
// would remove the cap.
func rescaleCap(escrowCap int64, addedDecimals int) int64 {
	rescaled := decimal.Min(decimal.New(escrowCap, int32(addedDecimals)), decimal.NewFromInt(swap.MaxAmount))
	return max(rescaled.IntPart(), swap.LeastEscrowCap)
}

// listInheritedAccounts returns an account for each member that inherits a control, in order of name.
func (t *controlAggregator) listInheritedAccounts() (accounts []*pb.Account) {
	for _, name := range slices.Sorted(maps.Keys(t.members)) {
		controls, account := t.members[name], &pb.Account{Participant: name}
		var selfLocking, suspended int64
		selfLocking, account.SelfLockingOnAllLedgers = controls.selfLocking.getInheritedValue(t.sourceCount)
		suspended, account.SuspendedOnAllLedgers = controls.suspended.getInheritedValue(t.sourceCount)
		account.EscrowCap, account.EscrowCapOnAllLedgers =
			controls.escrowCap.getInheritedValue(cmp.Or(t.sameCurrencyCount, t.sourceCount))
		account.SelfLocking, account.Suspended = selfLocking != 0, suspended != 0
		if account.SelfLocking || account.Suspended || account.EscrowCap != 0 {
			accounts = append(accounts, account)
		}
	}
	return accounts
}
