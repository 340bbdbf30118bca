package replay

import (
	"slices"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxFundedCycleCount bounds the entries that no outcome removes, because it arrived before the leg's event.
const maxFundedCycleCount = 1 << 20

// fundingTracker finds the event that made a cycle fundable: the last one that raised a
// payer's available funds to the cycle's amount, or amended one of its obligations.
// An event that it has not read in time is left out, which can only overstate a latency.
type fundingTracker struct {
	ledgers []*ledgerFunding
	// Without followsAllAccounts, only the accounts of observeChange are followed.
	followsAllAccounts bool

	mutex sync.Mutex
	// fundedAtMS holds Unix times by submission ID, and previousFundedAtMS its older generation.
	fundedAtMS, previousFundedAtMS map[string]int64
	// amendedAtMS holds at_ms values.
	amendedAtMS map[obligationIdentity]int64
}

type obligationIdentity struct {
	ledger     uint32
	debtor, id string
}

type ledgerFunding struct {
	clockSkewMS int64

	mutex sync.Mutex
	// rises holds, by participant, the increases that no later one started below. Levels and times ascend.
	rises map[string]*[]fundsRise
}

// fundsRise is an increase of an account's available funds from level.
type fundsRise struct{ level, timeMS int64 }

func newFundingTracker(settings config.Settings, followsAllAccounts bool) *fundingTracker {
	tracker := &fundingTracker{
		followsAllAccounts: followsAllAccounts,
		fundedAtMS:         map[string]int64{}, amendedAtMS: map[obligationIdentity]int64{},
	}
	for _, ledger := range settings.GetLedgers() {
		tracker.ledgers = append(tracker.ledgers,
			&ledgerFunding{clockSkewMS: ledger.ClockSkew.Milliseconds(), rises: map[string]*[]fundsRise{}})
	}
	return tracker
}

// findRisesLocked returns nil for an account that is not followed, unless startsFollowing.
func (l *ledgerFunding) findRisesLocked(participant string, startsFollowing bool) *[]fundsRise {
	rises := l.rises[participant]
	if rises == nil && startsFollowing {
		rises = new([]fundsRise)
		l.rises[strings.Clone(participant)] = rises
	}
	return rises
}

func (t *fundingTracker) observeFunds(change audit.FundsChange) {
	if int(change.Ledger) > len(t.ledgers) {
		return
	}
	ledger := t.ledgers[change.Ledger-1]
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	rises := ledger.findRisesLocked(change.Participant, t.followsAllAccounts)
	if rises == nil {
		return
	}
	countRisesBelow := func(level int64) int {
		count, _ := slices.BinarySearchFunc(*rises, level, func(rise fundsRise, level int64) int {
			return int(rise.level - level)
		})
		return count
	}
	if change.Added > 0 {
		rise := fundsRise{level: change.Available - change.Added, timeMS: change.TimeMS - ledger.clockSkewMS}
		*rises = append((*rises)[:countRisesBelow(rise.level)], rise)
	} else if count := countRisesBelow(-change.Added); count > 0 && change.SubmissionID != "" {
		t.recordFunding(change.SubmissionID, (*rises)[count-1].timeMS)
	}
}

func (t *fundingTracker) recordFunding(submissionID string, timeMS int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.fundedAtMS) >= maxFundedCycleCount {
		t.fundedAtMS, t.previousFundedAtMS = map[string]int64{}, t.fundedAtMS
	}
	if timeMS > t.fundedAtMS[submissionID] {
		t.fundedAtMS[strings.Clone(submissionID)] = timeMS
	}
}

// observeChange takes a row other than a posting, before it is sent.
func (t *fundingTracker) observeChange(change dayfile.Event) {
	if change.Ledger == 0 || int(change.Ledger) > len(t.ledgers) {
		return
	}
	ledger := t.ledgers[change.Ledger-1]
	ledger.mutex.Lock()
	ledger.findRisesLocked(change.Participant, true)
	ledger.mutex.Unlock()
	if change.Action == dayfile.ActionAmend {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.amendedAtMS[obligationIdentity{change.Ledger, change.Participant, change.ID}] = change.AtMS
	}
}

// takeFundableMS returns the at_ms of the event, on a day that started at the Unix time startMS, and forgets the cycle.
func (t *fundingTracker) takeFundableMS(cycle *pb.Cycle, startMS int64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fundableMS := max(t.fundedAtMS[cycle.SubmissionId], t.previousFundedAtMS[cycle.SubmissionId]) - startMS
	delete(t.fundedAtMS, cycle.SubmissionId)
	for _, leg := range cycle.Legs {
		for _, allocation := range leg.Allocations {
			// An amendment after the submission did not cause it.
			atMS := t.amendedAtMS[obligationIdentity{leg.Ledger, leg.Payer, allocation.ObligationId}]
			if atMS <= cycle.SubmittedAtMs-startMS {
				fundableMS = max(fundableMS, atMS)
			}
		}
	}
	return fundableMS
}
