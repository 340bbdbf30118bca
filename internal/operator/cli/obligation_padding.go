package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A spreadsheet drops the leading zeros of a whole column, so a sample of the rows shows it.
	// The sample's variants fit in one batch of checkBatchSize.
	maxPaddingSampleCount = 150
	// maxPaddedIDLength is the number of digits that a spreadsheet keeps.
	maxPaddedIDLength = 15
)

// checkIDPadding lists the rows whose debts are on their ledger under the same number with other
// leading zeros. The file alone cannot show that, and the import would post those debts again.
func (j *importJob) checkIDPadding(obligations []dayfile.Obligation) error {
	request := &pb.PostObligationsRequest{}
	var rows []*dayfile.Obligation
	for _, row := range sampleNumericIDs(obligations) {
		number := strings.TrimLeft(row.ID, "0")
		for length := len(number); length <= maxPaddedIDLength; length++ {
			post := buildPost(row)
			post.Id = strings.Repeat("0", length-len(number)) + number
			request.Obligations, rows = append(request.Obligations, post), append(rows, row)
		}
	}
	if len(rows) == 0 {
		return nil
	}
	response, err := j.api.CheckObligations(j.ctx, request)
	if err != nil {
		return fmt.Errorf("look up the numeric IDs with other leading zeros: %w; nothing was posted", err)
	}
	postedIDs := map[*dayfile.Obligation][]string{}
	for _, result := range response.Results {
		if row := rows[result.Index]; result.Duplicate && result.Error == nil {
			postedIDs[row] = append(postedIDs[row], request.Obligations[result.Index].Id)
		}
	}
	for row, ids := range postedIDs {
		if !slices.Contains(ids, row.ID) {
			cause := fmt.Errorf("ledger %d has an equal debt with id=%q, so a program may have changed "+
				"the leading zeros; export the column as text", row.Ledger, ids[0])
			j.summary.addError(&dayfile.RowError{
				File: j.path, Row: row.Row, Column: "id", Value: row.ID, Cause: dayfile.CheckIDFormat.Wrap(cause),
			})
		}
	}
	return nil
}

// sampleNumericIDs returns evenly spaced rows, with the first and the last, of those whose ID is a positive integer.
func sampleNumericIDs(obligations []dayfile.Obligation) []*dayfile.Obligation {
	var rows []*dayfile.Obligation
	for index := range obligations {
		if id := obligations[index].ID; strings.Trim(id, "0123456789") == "" && strings.Trim(id, "0") != "" {
			rows = append(rows, &obligations[index])
		}
	}
	if len(rows) <= maxPaddingSampleCount {
		return rows
	}
	sample := make([]*dayfile.Obligation, maxPaddingSampleCount)
	for index := range sample {
		sample[index] = rows[index*(len(rows)-1)/(len(sample)-1)]
	}
	return sample
}
