package cli

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/checkpoint"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/audit/live"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// auditCheckpoint is the --checkpoint of one audit. Without that flag it is zero.
type auditCheckpoint struct {
	path      string
	directory *checkpoint.Directory
	// position starts as the stored one, if any.
	position checkpoint.Position
}

func openAuditCheckpoint(path string) (c *auditCheckpoint, err error) {
	if c = (&auditCheckpoint{path: path}); path == "" {
		return c, nil
	}
	if c.directory, err = checkpoint.Open(path); err != nil {
		return nil, fmt.Errorf("--checkpoint %q: %w", path, err)
	}
	if c.isResumed() {
		c.position = *c.directory.Position
	}
	return c, nil
}

func (c *auditCheckpoint) closeDirectory() {
	if c.directory != nil {
		c.directory.Close()
	}
}

func (c *auditCheckpoint) isResumed() bool { return c.directory != nil && c.directory.Position != nil }

func (c *auditCheckpoint) newUnusableError(cause error) error {
	return fmt.Errorf("--checkpoint %q cannot be continued: %w; with an empty directory, the audit reads all retained history",
		c.path, cause)
}

// createAuditor takes the configuration of an audit without a checkpoint, and the isFallback of its SinceMS.
func (c *auditCheckpoint) createAuditor(s *session, config audit.Config, hasSinceFlag, isFallback bool) (*audit.Auditor, error) {
	if !c.isResumed() {
		return audit.New(config), nil
	}
	if hasSinceFlag {
		return nil, fmt.Errorf("--since applies only to the first audit of --checkpoint %q", c.path)
	}
	// The checkpoint remembers all that the audit without it would read.
	horizonMS := live.GetHistoryStartMS(s.network, config.SinceMS)
	if isFallback {
		horizonMS = 0
	}
	auditor, err := c.directory.Resume(config, horizonMS)
	if err != nil {
		return nil, c.newUnusableError(err)
	}
	return auditor, nil
}

// explainReadError takes the result of reading the history, which may be nil.
func (c *auditCheckpoint) explainReadError(err error) error {
	if !c.isResumed() {
		return err
	}
	if rowError := c.directory.GetReadError(); rowError != nil {
		return c.newUnusableError(rowError)
	}
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		return c.newUnusableError(err)
	}
	return err
}

// saveAudit takes an audit that has passed.
func (c *auditCheckpoint) saveAudit(s *session, auditor *audit.Auditor, result *live.Result) error {
	if c.directory == nil {
		return nil
	}
	if unread := result.Report.UnreadLedgers; len(unread) > 0 {
		s.command.PrintErrf("The checkpoint is unchanged, because ledgers=%v could not be read.\n", unread)
		return nil
	}
	c.position.Cursors, c.position.TimeMS = result.Cursors, result.EndMS
	if err := c.directory.Save(auditor, c.position); err != nil {
		return fmt.Errorf("the audit has passed, but --checkpoint %q is unchanged: %w", c.path, err)
	}
	return nil
}

// verifyRecentDays checks the days that were closed during the period of report, and the day that they continue. It starts
// at the last day of position, which it advances, or with isReread at rereadSinceMS if that is earlier. It returns nil if
// there is no such day, or if the report lacks a ledger, which the archive needs too.
func verifyRecentDays(
	s *session, report *audit.Report, position *checkpoint.Position, isReread bool, rereadSinceMS int64,
) (*audit.DayReport, error) {
	if len(report.UnreadLedgers) > 0 {
		return nil, nil
	}
	var closedDays []*pb.BusinessDay
	hasVerifiedDay := position.LastDate == ""
	for day, err := range s.api.IterateDays(s.ctx, "") {
		if err != nil {
			return nil, err
		}
		if day.Phase != pb.DayClosed {
			break
		}
		// A ledger's digest covers its earlier days.
		hasVerifiedDay = hasVerifiedDay || slices.Equal(listDayDigests(day), position.DayDigests)
		cutOffAtMS := day.Ledgers[0].CutOffAtMs
		if cutOffAtMS < report.SinceMS || day.Date <= position.LastDate && (!isReread || cutOffAtMS < rereadSinceMS) {
			closedDays = closedDays[:0]
		}
		closedDays = append(closedDays, day)
	}
	if !hasVerifiedDay {
		return nil, fmt.Errorf("the statements of date=%s are not those that the checkpoint has verified", position.LastDate)
	}
	if len(closedDays) == 0 {
		return nil, nil
	}
	last := closedDays[len(closedDays)-1]
	if last.Date == position.LastDate && !isReread {
		return nil, nil
	}
	position.LastDate, position.DayDigests = last.Date, listDayDigests(last)
	dayReport, err := days.AuditDays(s.ctx, s.api.ReadArchive, s.api.FollowLedger, closedDays, report.SinceMS)
	return &dayReport, err
}

func listDayDigests(day *pb.BusinessDay) (digests []string) {
	for _, ledger := range day.Ledgers {
		digests = append(digests, ledger.IndexSha256)
	}
	return digests
}
