package cli

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkBatchSize keeps a batch of rows with the longest fields within the size limit of a request.
const checkBatchSize = client.MaxBatchItems / 4

// checkAll is the dry run of postAll: the cluster says which rows it would reject, and which it already has.
func (j *importJob) checkAll(obligations []dayfile.Obligation) error {
	bar := newProgressBar(j.command.ErrOrStderr(), len(obligations))
	defer bar.Close()
	for rows := range slices.Chunk(obligations, checkBatchSize) {
		request := &pb.PostObligationsRequest{}
		for index := range rows {
			request.Obligations = append(request.Obligations, buildPost(&rows[index]))
		}
		response, err := j.api.CheckObligations(j.ctx, request)
		if err != nil {
			return fmt.Errorf("check the rows from row %d: %w", rows[0].Row, err)
		}
		for _, result := range response.Results {
			if result.Error != nil {
				j.addRejection(&rows[result.Index], result.Error)
			} else if result.Duplicate {
				j.summary.AlreadyPostedCount++
			}
		}
		_ = bar.Add(len(rows)) // A failure to draw does not concern the import.
	}
	if j.summary.ErrorCount > 0 {
		return fmt.Errorf("%s: rejected_row_count=%d; an import would post the other rows",
			j.path, j.summary.ErrorCount)
	}
	return nil
}
