package cli

import (
	"bytes"
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestImportPrintsEachKindOfRetryCauseOnce(t *testing.T) {
	var errorOutput bytes.Buffer
	job := &importJob{session: &session{command: newRootCommand(Extension{})}}
	job.command.SetErr(&errorOutput)
	for _, message := range []string{
		`participant "alice" exceeds participant_rate_limit=10 per second; retry in 250ms`,
		`participant "bob" exceeds participant_rate_limit=10 per second; retry in 1.5s`,
		`participant "alice" exceeds 500 posts a day (participant_id_limit=500); retry in 2m52s`,
		`participant "alice" exceeds 500 posts a day (participant_id_limit=500); retry in 9s`,
	} {
		job.recordRetryCause(pb.NewError(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "%s", message))
	}
	for _, limitName := range []string{"participant_rate_limit", "participant_id_limit"} {
		if strings.Count(errorOutput.String(), limitName) != 1 {
			t.Errorf("stderr=%q, expected %s once", &errorOutput, limitName)
		}
	}
}
