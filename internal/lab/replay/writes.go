package replay

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxUnansweredWrites is reached on a ledger after 45 s of outage at 80,000
	// obligations a second. The schedule then blocks, and reports send lateness.
	maxUnansweredWrites = 1 << 18
	// A change that overtook its posting is sent again after resendDelay, which
	// exceeds the SDK's retry interval, at most maxResendCount times.
	resendDelay    = 250 * time.Millisecond
	maxResendCount = 20
	// One posting of each ledger is timed in each postingSampleIntervalMS.
	postingSampleIntervalMS = 20
)

// writer sends writes through one pipeline for each ledger, so that an
// unreachable ledger delays no other, and passes acknowledgements to the audit.
type writer struct {
	run          *run
	pipelines    []*client.Writer
	requestCount atomic.Int64
	// unresolved counts each ledger's changes that may yet be sent again.
	unresolved []sync.WaitGroup
	posters    [audit.MaxLedgerCount]poster
}

// poster is the state of one ledger's postings.
type poster struct {
	// These belong to the ledger's sender. nextSampleMS is the at_ms from which the next posting is timed.
	block        postBlock
	sent         postMessages
	nextSampleMS int64
	_            compact.CacheLinePad
	// answered belongs to the handlers of the ledger's pipeline.
	answered postMessages
	_        compact.CacheLinePad
}

func newWriter(r *run) *writer {
	w := &writer{run: r, unresolved: make([]sync.WaitGroup, r.settings.LedgerCount)}
	w.openPipelines(false)
	return w
}

// openPipelines replaces the pipelines, which must be idle.
func (w *writer) openPipelines(reportsOverload bool) {
	w.close()
	w.pipelines = nil
	for index := range w.run.settings.LedgerCount {
		options := client.PipelineOptions{MaxInFlight: maxUnansweredWrites, ReportOverload: reportsOverload}
		w.pipelines = append(w.pipelines, w.run.loadClients[index%len(w.run.loadClients)].NewWriter(options))
	}
}

// createRequestID differs between runs, which may share a cluster.
func (w *writer) createRequestID() string {
	return w.run.id + "/" + strconv.FormatInt(w.requestCount.Add(1), 10)
}

func (w *writer) sendDeposit(ctx context.Context, account dayfile.Account) error {
	deposit := &pb.FundsRequest{
		Ledger: account.Ledger, Participant: account.Participant, Amount: account.Balance,
		RequestId: w.createRequestID(),
	}
	return w.sendWrite(ctx, account.Ledger, &pb.Write{Kind: &pb.Write_Deposit{Deposit: deposit}})
}

// sendEvent sends a posting, an amendment, a cancellation, a transfer or a withdrawal.
func (w *writer) sendEvent(ctx context.Context, event *dayfile.Event) error {
	switch event.Action {
	case dayfile.ActionPost:
		return w.sendPost(ctx, event)
	case dayfile.ActionAmend, dayfile.ActionCancel:
		return w.sendChange(ctx, *event, 0)
	}
	return w.sendWrite(ctx, event.Ledger, w.createWrite(*event))
}

func (w *writer) sendPost(ctx context.Context, event *dayfile.Event) error {
	ledger, atMS, state := event.Ledger, event.AtMS, &w.posters[event.Ledger-1]
	post, isTimed := state.block.createPost(event), atMS >= state.nextSampleMS
	if isTimed {
		state.nextSampleMS = atMS + postingSampleIntervalMS
	}
	return w.pipelines[ledger-1].Send(ctx, state.sent.buildWrite(ledger, post), func(result *pb.WriteResult) {
		if isTimed {
			w.run.recorder.recordPostingResult(ledger, atMS)
		}
		w.observeResult(ledger, w.posters[ledger-1].answered.buildWrite(ledger, post), result)
	})
}

// createWrite takes any write but a posting.
func (w *writer) createWrite(event dayfile.Event) *pb.Write {
	switch event.Action {
	case dayfile.ActionAmend:
		return &pb.Write{Kind: &pb.Write_Amend{Amend: &pb.AmendObligationRequest{
			Ledger: event.Ledger, Debtor: event.Participant, Id: event.ID, Amount: event.Amount,
			RequestId: w.createRequestID(),
		}}}
	case dayfile.ActionCancel:
		return &pb.Write{Kind: &pb.Write_Cancel{Cancel: &pb.CancelObligationRequest{
			Ledger: event.Ledger, Debtor: event.Participant, Id: event.ID, RequestId: w.createRequestID(),
		}}}
	case dayfile.ActionWithdraw:
		return &pb.Write{Kind: &pb.Write_Withdraw{Withdraw: &pb.FundsRequest{
			Ledger: event.Ledger, Participant: event.Participant, Amount: event.Amount, RequestId: w.createRequestID(),
		}}}
	}
	return &pb.Write{Kind: &pb.Write_Transfer{Transfer: &pb.TransferRequest{
		Ledger: event.Ledger, Payer: event.Participant, Payee: event.Counterparty, Amount: event.Amount,
		RequestId: w.createRequestID(),
	}}}
}

func (w *writer) sendWrite(ctx context.Context, ledger uint32, write *pb.Write) error {
	return w.pipelines[ledger-1].Send(ctx, write,
		func(result *pb.WriteResult) { w.observeResult(ledger, write, result) })
}

// sendChange does not wait for the result of the posting that change refers to,
// which would delay it past its at_ms. If that posting is being retried, the
// change arrives first and is not found; it is then sent again with a new request ID.
func (w *writer) sendChange(ctx context.Context, change dayfile.Event, resendCount int) error {
	write, unresolved := w.createWrite(change), &w.unresolved[change.Ledger-1]
	unresolved.Add(1)
	err := w.pipelines[change.Ledger-1].Send(ctx, write, func(result *pb.WriteResult) {
		if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND || resendCount == maxResendCount ||
			!w.run.day.postsBefore(change) {
			w.observeResult(change.Ledger, write, result)
			unresolved.Done()
			return
		}
		time.AfterFunc(resendDelay, func() {
			defer unresolved.Done()
			if w.sendChange(ctx, change, resendCount+1) != nil {
				w.run.recorder.recordRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
			}
		})
	})
	if err != nil {
		unresolved.Done()
	}
	return err
}

func (w *writer) observeResult(ledger uint32, write *pb.Write, result *pb.WriteResult) {
	if result.Error != nil {
		w.run.recorder.recordRejection(result.Error.Code)
		return
	}
	if recording := w.run.recording; recording != nil {
		recording.AddAcknowledgement(ledger, result.Cursor, write)
	} else {
		w.run.auditor.ObserveWrite(ledger, write)
	}
}

// waitForResults returns when every write to ledger has its final result.
func (w *writer) waitForResults(ctx context.Context, ledger uint32) error {
	if err := w.pipelines[ledger-1].Flush(ctx); err != nil {
		return err
	}
	w.unresolved[ledger-1].Wait()
	return nil
}

// close counts each write that has no result as rejected with UNAVAILABLE.
func (w *writer) close() {
	for index, pipeline := range w.pipelines {
		pipeline.Close()
		w.unresolved[index].Wait()
	}
}
