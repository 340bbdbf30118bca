// Package verify checks a record against the promises. It knows only the public API's messages and the
// documentation, and recomputes every balance, debt and outcome itself.
package verify

import (
	"errors"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// Values from events.proto, types.proto and the requirements.
const (
	issuer         = "$issuer"
	supply         = int64(1) << 62
	finderPrefix   = record.FinderPrefix
	releaseBoundMS = 30_000
)

type verifier struct {
	*Report
	// runPrefix starts each participant name and ID of this run; a cluster may hold the history of other runs.
	runPrefix         string
	network           *pb.Network
	ledgers           map[uint32]*ledgerModel
	attempts          map[string]*attempt // By hashlock.
	submissions       map[string]*submission
	answers           map[requestKey]*writeAnswer
	statements        map[accountKey]*statementProgress
	subscriberCursors map[accountKey]uint64
	shards            map[uint32]*shardProgress
	reads, faults     []*record.Entry
	// commonSilences has those of all ledgers' streams together.
	commonSilences outageDetector
}

func newVerifier() *verifier {
	return &verifier{
		Report: newReport(), ledgers: map[uint32]*ledgerModel{}, attempts: map[string]*attempt{},
		submissions: map[string]*submission{}, answers: map[requestKey]*writeAnswer{},
		statements: map[accountKey]*statementProgress{}, subscriberCursors: map[accountKey]uint64{},
		shards: map[uint32]*shardProgress{},
	}
}

// VerifyRecord reads source twice: first to rebuild the ledgers' history, then to compare the replies with it.
func VerifyRecord(source record.Source) (*Report, error) {
	v := newVerifier()
	isHistory := func(label record.Label) bool {
		return label == record.Run || label == record.LedgerStream || label == record.Write ||
			label == record.LateOutcome || label == record.Fault
	}
	if err := source(isHistory, v.addToHistory); err != nil {
		return nil, err
	}
	if v.network == nil {
		return nil, errors.New("the record has no entry with label=run")
	}
	for _, ledger := range v.ledgers {
		ledger.timeline.buildIndex()
	}
	if err := source(func(label record.Label) bool { return label != record.LedgerStream }, v.checkEntry); err != nil {
		return nil, err
	}
	v.checkAttempts()
	v.checkSubmissions()
	v.checkRequestedEffects()
	v.checkAccountReads()
	v.checkLedgerEnds()
	return v.Report, nil
}

func (v *verifier) addToHistory(entry *record.Entry) {
	if entry.Label == record.Fault {
		v.faults = append(v.faults, entry)
	}
	switch response := entry.Response.(type) {
	case *pb.Cycle:
		v.getSubmission(response.GetSubmissionId()).answeredAtMS = response.GetAnsweredAtMs()
	case *pb.Network:
		v.runPrefix, v.network = entry.Caller, response
	case *pb.LedgerEventBatch:
		v.applyBatch(entry, response)
	case *pb.WriteResult:
		if entry.Error == nil {
			v.getLedger(describeWrite(entry.Request.(*pb.Write)).key.ledger).timeline.addWrite(entry, response)
		}
	}
}

func (v *verifier) checkEntry(entry *record.Entry) {
	if entry.Caller != "" && entry.Label != record.Run {
		v.checkVisibility(entry)
	}
	switch entry.Label {
	case record.Write:
		v.checkWrite(entry)
	case record.Submit:
		v.checkSubmitReply(entry)
	case record.ConflictingSubmit:
		v.checkConflictingSubmit(entry)
	case record.Call, record.FinalRead, record.LateOutcome:
		v.checkCall(entry)
	case record.LedgerReread:
		v.checkRereadBatch(entry.Response.(*pb.LedgerEventBatch))
	case record.CycleStream:
		v.checkCycleStream(entry)
	case record.ParticipantStream:
		v.checkParticipantBatch(entry)
	case record.ConflictingWrite, record.WrongSecret, record.Forbidden, record.InvalidToken, record.InvalidInput:
		v.checkRejection(entry)
	case record.Fault:
		if entry.Error == nil {
			v.Coverage["faults: "+entry.Request.(*pb.InjectFaultRequest).Action]++
		}
	case record.Recovery:
		v.expectCondition(Recovery, entry.Error == nil, "%s failed at %s: %v", entry.Method, entry.End, entry.Error)
	}
}

func (v *verifier) checkCall(entry *record.Entry) {
	if request, isLock := entry.Request.(*pb.LockLegRequest); isLock {
		v.noteLockRequest(entry, request)
	}
	switch response := entry.Response.(type) {
	case *pb.Account:
		v.reads = append(v.reads, entry)
	case *pb.Cycle:
		v.checkReportedCycle(entry, response)
	case *pb.ListCyclesResponse:
		for _, cycle := range response.Cycles {
			v.checkReportedCycle(entry, cycle)
		}
	case *pb.GetStatementResponse:
		v.checkStatementPage(entry.Request.(*pb.GetStatementRequest), response)
	case *pb.ClusterStatus:
		v.checkLedgerTotals(response)
	case *pb.ListAccountsResponse:
		if entry.Label == record.FinalRead {
			v.checkFinalAccounts(response.Accounts)
		}
	case *pb.ListObligationsResponse:
		if entry.Label == record.FinalRead {
			v.checkFinalObligations(response.Obligations)
		}
	}
}

func (v *verifier) isOfThisRun(name string) bool {
	return strings.HasPrefix(name, v.runPrefix)
}
