// Package presence tells a ledger that a participant's agent is connected, so that the finder probes it again.
package presence

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The finder soon stops probing a participant that does not lock. An agent has
// to stream its events or list its open legs, so those calls ask for another probe.
const (
	presenceRetryDelay = time.Second
	presenceTimeout    = 5 * time.Second
	// A participant that misses a probe while its stream is open gets the next one
	// after 1/presenceAgeDivisor of the time since its last counted miss, within these limits.
	minPresenceDelay   = 15 * time.Second
	maxPresenceDelay   = time.Hour
	presenceAgeDivisor = 4
)

// reportPresence clears the unresponsive flag of an account, if it is set.
func reportPresence(ctx context.Context, ledger *groupclient.Ledger, participant string) *pb.Error {
	result, err := ledger.ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: participant}))
	if err != nil || len(result.Accounts) == 0 || !result.Accounts[0].GetLockRecord().GetUnresponsive() {
		return err
	}
	command := &pb.ConfigureAccountCommand{RequestId: fmt.Sprint("presence/", result.Cursor), Participant: participant}
	kind := &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: command}
	return ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: kind}).Error
}

// Reporter has a presenceKey for each report that is running in the background.
type Reporter struct{ runningReports sync.Map }

type presenceKey struct {
	ledger      uint32
	participant string
}

// ReportInBackground serves an agent that polls. Its next call repeats a report that failed.
// The reports outlast their calls, and so the limit on those: a participant has one at a time on each ledger.
func (r *Reporter) ReportInBackground(ctx context.Context, ledgers []*groupclient.Ledger, participant string) {
	for _, ledger := range ledgers {
		key := presenceKey{ledger: ledger.Number, participant: participant}
		if _, isRunning := r.runningReports.LoadOrStore(key, nil); isRunning {
			continue
		}
		go func() {
			defer r.runningReports.Delete(key)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), presenceTimeout)
			defer cancel()
			_ = reportPresence(ctx, ledger, participant)
		}()
	}
}

// Schedule runs the reports of one stream on one ledger. It has a goroutine only while a report is due. The zero value is
// ready for use.
type Schedule struct {
	mutex sync.Mutex
	// delays has the delay of the running report, and that of at most one more.
	delays []time.Duration
}

// AddReport reports participant's presence delay after the end of any running report, unless ctx ends first.
func (s *Schedule) AddReport(ctx context.Context, ledger *groupclient.Ledger, participant string, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.delays) == 0 {
		go s.runReports(ctx, ledger, participant, delay)
	}
	if len(s.delays) < 2 {
		s.delays = append(s.delays, delay)
	}
}

func (s *Schedule) runReports(ctx context.Context, ledger *groupclient.Ledger, participant string, delay time.Duration) {
	for hasNext := true; hasNext && wait.SleepUnlessDone(ctx, delay); {
		if reportPresence(ctx, ledger, participant).GetRetryable() {
			delay = presenceRetryDelay
			continue
		}
		s.mutex.Lock()
		s.delays = s.delays[1:]
		if hasNext = len(s.delays) > 0; hasNext {
			delay = s.delays[0]
		}
		s.mutex.Unlock()
	}
}

// GetReportDelay returns the delay of the report that answers a miss in event, or 0 if it has none.
func GetReportDelay(event *pb.LedgerEvent) time.Duration {
	record := event.GetAccount().GetLockRecord()
	if !record.GetUnresponsive() {
		return 0
	}
	age := time.Duration(event.TimeMs-record.MissedAtMs) * time.Millisecond
	return min(max(age/presenceAgeDivisor, minPresenceDelay), maxPresenceDelay)
}
