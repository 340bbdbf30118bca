package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// A checkpoint is everything that an auditor knows before the checks of Finish. An auditor that continues it therefore
// gives the verdict of one that has never stopped. See journal/decisions/audit-checkpoints.md.

// ErrOtherRelease reports a checkpoint whose structures differ from those of this build.
var ErrOtherRelease = errors.New("another release has written the checkpoint")

// The tables of a checkpoint's rows. A ledger's have its number in the low bits.
const (
	tableObligations = (iota + 1) << 8
	tableWrites
	tableVerdicts
)

// auditorState is the part of a checkpoint that precedes the state of each ledger.
type auditorState struct {
	sinceMS     int64
	ledgerCount int
	findings    FindingList
	outages     []Outage
	deviations  map[string]bool
}

var getFormatDigest = sync.OnceValue(func() []byte {
	digest := sha256.New()
	for _, stateType := range []reflect.Type{
		reflect.TypeFor[auditorState](), reflect.TypeFor[ledgerAudit](), reflect.TypeFor[cycleAudit](),
		reflect.TypeFor[obligation](), reflect.TypeFor[timedValue[verdict]](),
	} {
		digest.Write([]byte(describeType(stateType)))
	}
	return slices.Clip(digest.Sum(nil))
})

// SaveCheckpoint follows Finish(nowMS) of an auditor without windows and without a Partition. It passes each new, changed
// or deleted row to putRow, which must not keep its Value, and returns the rest of the state. It ends the auditor's use.
func (a *Auditor) SaveCheckpoint(nowMS int64, putRow func(Row)) (state []byte) {
	header := auditorState{
		sinceMS: a.config.SinceMS, ledgerCount: len(a.listLedgers()), findings: a.findingsBeforeEnd,
		outages: a.outages, deviations: a.deviations,
	}
	for index := range header.outages {
		// An outage explains no later delay unless the next audit is told of it again.
		header.outages[index].EndMS = cmp.Or(header.outages[index].EndMS, nowMS)
	}
	state = appendState(getFormatDigest(), reflect.ValueOf(header))
	for _, l := range a.listLedgers() {
		l.obligations.visitChanges(putRow)
		l.writes.applied.visitChanges(putRow)
		l.obligations.storedCount = l.obligations.getCount()
		state = appendState(state, reflect.ValueOf(l).Elem())
	}
	for index := range a.cycles.shards {
		a.cycles.shards[index].concluded.visitChanges(putRow)
	}
	return appendState(state, reflect.ValueOf(a.cycles).Elem())
}

// Resume returns an auditor that continues a result of SaveCheckpoint and its rows, and so ignores config.SinceMS.
// The history before horizonMS has expired. The report's counts cover only what follows the checkpoint.
func Resume(config Config, state []byte, readRow RowReader, horizonMS int64) (*Auditor, error) {
	rest, isCompatible := bytes.CutPrefix(state, getFormatDigest())
	if !isCompatible {
		return nil, ErrOtherRelease
	}
	decoder, header := &stateDecoder{rest: rest}, auditorState{}
	decoder.readState(&header)
	config.SinceMS, config.LedgerCount = header.sinceMS, max(config.LedgerCount, header.ledgerCount)
	a := New(config)
	a.findings.FindingList, a.outages, a.deviations = header.findings, header.outages, header.deviations
	a.findings.removeExplainedBounds(horizonMS)
	for _, l := range a.listLedgers()[:header.ledgerCount] {
		decoder.readState(l)
		l.obligations.source.readRow, l.writes.applied.source.readRow = readRow, readRow
		l.history.first.removeSegments(horizonMS)
	}
	decoder.readState(a.cycles)
	for index := range a.cycles.shards {
		a.cycles.shards[index].concluded.source.readRow = readRow
	}
	if decoder.err != nil || len(decoder.rest) > 0 {
		return nil, fmt.Errorf("the checkpoint's state has size=%d, which is not that of its content", len(state))
	}
	return a, nil
}

// removeExplainedBounds forgets the missed bounds before horizonMS. Only an audit that has passed is saved, so an outage
// has explained each of them.
func (f *FindingList) removeExplainedBounds(horizonMS int64) {
	for _, cases := range []*[]MissedBound{&f.Overdue, &f.LateOutcomes, &f.LateReservations} {
		// The legs of a cycle explain each other, so they go together.
		lastMS := map[string]int64{}
		for _, missed := range *cases {
			lastMS[missed.SubmissionID] = max(lastMS[missed.SubmissionID], missed.ObservedAtMS)
		}
		*cases = slices.DeleteFunc(*cases, func(missed MissedBound) bool { return lastMS[missed.SubmissionID] < horizonMS })
	}
	f.UntimedOutcomes = nil
}
