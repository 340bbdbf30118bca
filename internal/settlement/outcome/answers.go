package outcome

import (
	"context"
	"maps"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A shard that returns from an outage logs outcomes that their submitters have long had from the ledgers. A ledger of
// each such cycle records when that was, so that an audit can tell it from an outcome that was late.

// answerLog collects submission IDs by the ledger that is to record them.
type answerLog map[uint32][]string

// addAnswer takes a derivation with a final cycle.
func (a answerLog) addAnswer(derived *derivation) {
	if ledger := derived.findLatestLedger(); ledger != 0 {
		a[ledger] = append(a[ledger], derived.submissionID)
	}
}

// findLatestLedger returns the cycle's ledger whose answer has the latest time, by which the bound counts, or 0.
func (d *derivation) findLatestLedger() (latest uint32) {
	for _, ledger := range slices.Concat(d.ledgers, listLedgers(d.cycle)) {
		if d.views[ledger].TimeMS > d.views[latest].TimeMS {
			latest = ledger
		}
	}
	return latest
}

// recordAnswers makes one attempt. An answer that stays unrecorded can only fail an audit.
func (r *Resolver) recordAnswers(ctx context.Context, answers answerLog) {
	sendAnswerLog(ctx, r, answers, func(ids []string) *pb.RecordAnswersCommand {
		return &pb.RecordAnswersCommand{SubmissionIds: ids}
	})
}

// sendAnswerLog sends each ledger of answers the results of buildRecord for its items.
func sendAnswerLog[Item any](
	ctx context.Context, r *Resolver, answers map[uint32][]Item, buildRecord func(items []Item) *pb.RecordAnswersCommand,
) {
	ledgers := slices.Sorted(maps.Keys(answers))
	r.environment.RunConcurrently(len(ledgers), len(ledgers), func(index int) {
		chunks := slices.Collect(slices.Chunk(answers[ledgers[index]], maxIDsPerQuery))
		r.environment.RunConcurrently(len(chunks), len(chunks), func(chunkIndex int) {
			record := buildRecord(chunks[chunkIndex])
			command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_RecordAnswers{RecordAnswers: record}}
			r.environment.ExecuteOnLedger(ctx, ledgers[index], []*pb.LedgerCommand{command}, probeTimeout)
		})
	})
}

// recordLookUp records the first look-up that takes an outcome from the ledgers. A late one may be the first that an
// outage has permitted, and the shard may log the outcome much later still.
func (r *Resolver) recordLookUp(ctx context.Context, found *derivation) {
	if found.cycle.Status.IsFinal() && found.cycle.AnsweredAtMs == 0 {
		answers := answerLog{}
		answers.addAnswer(found)
		r.recordAnswers(ctx, answers)
	}
}

// findAnswerTime returns the earliest recorded time, or 0.
func findAnswerTime(views ledgerViews) (timeMS int64) {
	for _, view := range views {
		if recordedMS := view.Record.GetAnsweredAtMs(); recordedMS != 0 && (timeMS == 0 || recordedMS < timeMS) {
			timeMS = recordedMS
		}
	}
	return timeMS
}
