package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxCheckBatchSize keeps a batch of rows with the longest fields within the gateway's size limit of a request.
	maxCheckBatchSize = client.MaxBatchItems / 4
	// A ledger makes up to 80 look-ups for each ID between two entries, so a small resolveBatchSize delays its writes less.
	resolveBatchSize = 500
	maxResolveCalls  = 8
	// rateLimitDelay follows the SDK's own retries.
	rateLimitDelay = 100 * time.Millisecond
)

// checkInBatches passes each batch of rows to check. It halves a batch that exceeds the size limit of a proxy, and waits
// out a rate limit.
func checkInBatches[Row any](ctx context.Context, rows []Row, check func(batch []Row) error) error {
	for batchSize := maxCheckBatchSize; len(rows) > 0; {
		batch := rows[:min(batchSize, len(rows))]
		switch err := check(batch); {
		case err == nil:
			rows = rows[len(batch):]
		case len(batch) > 1 && client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE:
			batchSize = len(batch) / 2
		case client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_RATE_LIMITED && wait.SleepUnlessDone(ctx, rateLimitDelay):
		default:
			return err
		}
	}
	return nil
}

// idResolution gives each row the spelling of its ID that its ledger already has, so that the row repeats that debt.
type idResolution struct {
	// resolved receives the batches of each ledger in their order, so that an outage delays only that ledger's rows.
	resolved chan []*dayfile.Obligation
	// isOriginal reports whether row has lost digits of id, which is no spelling of its ID.
	isOriginal func(row *dayfile.Obligation, id string) bool
	// fail ends ctx with the first error as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc
}

// startResolution works on obligations until the session ends. No two of them may be spellings of one ID unless all are
// resolved before the first is posted.
func (j *importJob) startResolution(obligations []dayfile.Obligation) *idResolution {
	rowsByLedger := map[uint32][]*dayfile.Obligation{}
	for _, row := range listRowPointers(obligations) {
		rowsByLedger[row.Ledger] = append(rowsByLedger[row.Ledger], row)
	}
	resolution := &idResolution{resolved: make(chan []*dayfile.Obligation, len(obligations)/resolveBatchSize+len(rowsByLedger))}
	resolution.ctx, resolution.fail = j.startStallTimeout()
	resolution.isOriginal = j.newOriginalFilter(obligations)
	for _, rows := range rowsByLedger {
		go j.resolveLedgerRows(resolution, rows, max(1, maxResolveCalls/len(rowsByLedger)))
	}
	return resolution
}

type debtKey struct {
	ledger     uint32
	debtor, id string
}

// newOriginalFilter returns idResolution.isOriginal. A file that has the longer ID too shows that both are genuine.
func (j *importJob) newOriginalFilter(obligations []dayfile.Obligation) func(*dayfile.Obligation, string) bool {
	// The resolution replaces the rows' IDs.
	writtenIDs := make([]string, len(obligations))
	for index := range obligations {
		writtenIDs[index] = obligations[index].ID
	}
	getWrittenKeys := sync.OnceValue(func() map[debtKey]bool {
		keys := map[debtKey]bool{}
		for index, id := range writtenIDs {
			keys[debtKey{obligations[index].Ledger, obligations[index].Debtor, lookalike.UnwrapFormula(id)}] = true
		}
		return keys
	})
	return func(row *dayfile.Obligation, id string) bool {
		isWritten := func(id string) bool { return getWrittenKeys()[debtKey{row.Ledger, row.Debtor, id}] }
		// In an ascending series, a smaller number is an ordinary predecessor. A spreadsheet would have rounded its neighbours too.
		written := lookalike.UnwrapFormula(row.ID)
		isSeries := len(id) == len(written) && id < written && slices.ContainsFunc(lookalike.ListOriginals(written), isWritten)
		return j.checksIDFormat && !isWritten(id) && !isSeries
	}
}

// resolveLedgerRows keeps up to callCount look-ups in flight.
func (j *importJob) resolveLedgerRows(resolution *idResolution, rows []*dayfile.Obligation, callCount int) {
	resolveBatch := func(batch []*dayfile.Obligation) error {
		ids, err := j.lookUpSpellings(resolution.ctx, batch)
		for index, id := range ids {
			row := batch[index]
			if !lookalike.IsSameID(id, row.ID) && !resolution.isOriginal(row, id) {
				id = lookalike.UnwrapFormula(row.ID)
			}
			if id != row.ID {
				j.writtenIDs.Store(row.Row, row.ID)
				row.ID = id
			}
		}
		return err
	}
	batches := slices.Collect(slices.Chunk(rows, resolveBatchSize))
	results := make([]chan error, len(batches))
	for index, startedCount := 0, 0; index < len(batches); index++ {
		for ; startedCount < min(index+callCount, len(batches)); startedCount++ {
			batch, result := batches[startedCount], make(chan error, 1)
			results[startedCount] = result
			go func() { result <- checkInBatches(resolution.ctx, batch, resolveBatch) }()
		}
		if err := <-results[index]; err != nil {
			resolution.fail(err)
			return
		}
		resolution.resolved <- batches[index]
	}
}

// visitRows passes each of rows to visit once it is resolved, and stops at the first error. rows must be all rows of the
// resolution, unless r is nil.
func (r *idResolution) visitRows(rows []*dayfile.Obligation, visit func(*dayfile.Obligation) error) error {
	if r != nil {
		defer r.fail(nil)
	}
	for batch, remainingCount := rows, len(rows); remainingCount > 0; remainingCount -= len(batch) {
		if r != nil {
			select {
			case batch = <-r.resolved:
			case <-r.ctx.Done():
				return context.Cause(r.ctx)
			}
		}
		for _, row := range batch {
			if err := visit(row); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishResolution waits for all of obligations.
func (j *importJob) finishResolution(obligations []dayfile.Obligation) error {
	if err := j.resolution.visitRows(listRowPointers(obligations), func(*dayfile.Obligation) error { return nil }); err != nil {
		return fmt.Errorf("%w; nothing was posted", err)
	}
	j.resolution = nil
	return nil
}

// checkObligations repeats request during an outage, until ctx ends. It leaves a rate limit to checkInBatches.
func (j *importJob) checkObligations(ctx context.Context, request *pb.PostObligationsRequest) (*pb.WriteBatchResponse, error) {
	for {
		response, err := j.api.CheckObligations(ctx, request)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		cause := client.GetError(err)
		if cause.GetRetryable() {
			j.recordRetryCause(cause)
		}
		if !cause.GetRetryable() || cause.Code == pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
			j.answerCount.Add(1)
			return response, err
		}
		wait.SleepUnlessDone(ctx, rateLimitDelay)
	}
}

// getWrittenID returns the file's spelling of the ID of row, which is resolved.
func (j *importJob) getWrittenID(row *dayfile.Obligation) string {
	if written, isReplaced := j.writtenIDs.Load(row.Row); isReplaced {
		return written.(string)
	}
	return row.ID
}

func (j *importJob) lookUpSpellings(ctx context.Context, rows []*dayfile.Obligation) ([]string, error) {
	request := &pb.PostObligationsRequest{ResolvesIds: true}
	for _, row := range rows {
		request.Obligations = append(request.Obligations, buildPost(row))
	}
	response, err := j.checkObligations(ctx, request)
	if err == nil && (len(response.ResolvedIds) != len(rows) || slices.Contains(response.ResolvedIds, "")) {
		// Release 0.5.0 resolves no ID. Its import posts plain text as written.
		if !slices.ContainsFunc(rows, func(row *dayfile.Obligation) bool { return lookalike.HasOtherSpellings(row.ID) }) {
			return nil, nil
		}
		err = errors.New("a node of the cluster has an earlier release; repeat the import after its upgrade")
	}
	if err != nil {
		return nil, fmt.Errorf("look up other spellings of the IDs from row %d: %w", rows[0].Row, err)
	}
	return response.ResolvedIds, nil
}

// hasOtherPadding reports whether the resolution has changed the leading zeros of row's ID.
func (j *importJob) hasOtherPadding(row *dayfile.Obligation) bool {
	return lookalike.UnwrapFormula(j.getWrittenID(row)) != lookalike.UnwrapFormula(row.ID)
}

// hasLostDigits reports whether the resolution has given row the ID of an equal debt that is no spelling of its own.
// The import lists it as an error and must not send it, because that debt may only await an approval.
func (j *importJob) hasLostDigits(row *dayfile.Obligation) bool {
	return !lookalike.IsSameID(j.getWrittenID(row), row.ID)
}

// separatePaddedIDs follows finishResolution if dayfile.CheckIDFormat is disabled. It restores the leading zeros of the rows that
// this check refuses: those that differ from the debt with their resolved ID, or share that ID with another row.
func (j *importJob) separatePaddedIDs(obligations []dayfile.Obligation) error {
	var rows []*dayfile.Obligation
	isAssigned := map[debtKey]bool{}
	for index := range obligations {
		if row := &obligations[index]; j.hasOtherPadding(row) {
			rows = append(rows, row)
		} else {
			isAssigned[debtKey{row.Ledger, row.Debtor, row.ID}] = true
		}
	}
	return j.checkPosts(rows, func(row *dayfile.Obligation, result *pb.WriteResult) {
		key := debtKey{row.Ledger, row.Debtor, row.ID}
		if isAssigned[key] || result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
			row.ID = lookalike.UnwrapFormula(j.getWrittenID(row))
		} else {
			isAssigned[key] = true
		}
	})
}

// checkPosts passes each of rows to onResult, with the result that its last attempt would have.
func (j *importJob) checkPosts(rows []*dayfile.Obligation, onResult func(*dayfile.Obligation, *pb.WriteResult)) error {
	ctx, cancel := j.startStallTimeout()
	defer cancel(nil)
	return checkInBatches(ctx, rows, func(batch []*dayfile.Obligation) error {
		request := &pb.PostObligationsRequest{}
		for _, row := range batch {
			request.Obligations = append(request.Obligations, buildPost(row))
		}
		response, err := j.checkObligations(ctx, request)
		hasNextAttempt := false
		for _, result := range response.GetResults() {
			if next := j.buildNextAttempt(request.Obligations[result.Index], result.Error); next != nil {
				request.Obligations[result.Index], hasNextAttempt = next, true
			}
		}
		if hasNextAttempt {
			response, err = j.checkObligations(ctx, request)
		}
		if err != nil {
			return fmt.Errorf("check the rows from row %d: %w", batch[0].Row, err)
		}
		for _, result := range response.Results {
			onResult(batch[result.Index], result)
		}
		return nil
	})
}

func listRowPointers(obligations []dayfile.Obligation) []*dayfile.Obligation {
	rows := make([]*dayfile.Obligation, len(obligations))
	for index := range obligations {
		rows[index] = &obligations[index]
	}
	return rows
}

// checkAll is the dry run of postAll: the cluster says which rows it would reject, and which it already has.
func (j *importJob) checkAll(obligations []dayfile.Obligation) error {
	if err := j.finishResolution(obligations); err != nil {
		return err
	}
	bar := newProgressBar(j.command.ErrOrStderr(), len(obligations))
	defer bar.Close()
	err := j.checkPosts(listRowPointers(obligations), func(row *dayfile.Obligation, result *pb.WriteResult) {
		switch {
		case j.hasLostDigits(row):
			j.addLostDigits(row)
		case result.Error == nil && result.Duplicate:
			j.summary.AlreadyPostedCount++
		case result.Error == nil:
		case result.Error.Code == pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING:
			j.summary.PendingApprovalCount++
		default:
			j.addRejection(row, result.Error)
		}
		_ = bar.Add(1) // A failure to draw does not concern the import.
	})
	if err == nil && j.summary.ErrorCount > 0 {
		return fmt.Errorf("%s: rejected_row_count=%d; an import would post the other rows",
			j.path, j.summary.ErrorCount)
	}
	return err
}
