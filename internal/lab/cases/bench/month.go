package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// An invoice is due 1 to monthTermDayCount days after its post.
	monthTermDayCount = 10
	// A backup follows each backupDayCount days, and the last one. Figures are given for each reportDayCount.
	backupDayCount = 15
	reportDayCount = 5
	// monthBalance lets each close pay what the netting has left.
	monthBalance        = 1e12
	backupAttachTimeout = time.Minute
	// A closed day moves to the continuous backup's location at movedDayAge, which is also the real time between two moves.
	movedDayAge              = 10 * time.Second
	continuousBackupInterval = 5 * time.Second
)

// monthRun is the state of one execution of the month case.
type monthRun struct {
	*invoiceCluster
	// dueCounts has the number of invoices of each value date that has not begun, and deferredCount their sum.
	dueCounts     map[string]int
	deferredCount int
	// The remaining fields describe the days since the last figures.
	postCost, settlementCost float64
	closeTime                time.Duration
	dayCount                 int
}

// executeMonth moves the cluster's time from each close to the next midnight. No node restarts.
func executeMonth(ctx context.Context, s *session) error {
	return s.withInvoiceCluster(ctx, monthBalance, func(c *invoiceCluster) error {
		r := &monthRun{invoiceCluster: c, dueCounts: map[string]int{}}
		if err := recovery.EnableBackup(ctx, c.local.Access, config.Backup{
			Location: objectstore.Location{Address: r.getPath("continuous-backup")},
			Interval: continuousBackupInterval, Retention: time.Minute, MoveDaysAfter: movedDayAge,
		}); err != nil {
			return err
		}
		firstDate, err := c.startNextDate(ctx)
		for day := 1; err == nil && day <= s.load.DayCount; day++ {
			isLast := day == s.load.DayCount
			if err = r.runDay(ctx, day, firstDate+uint32(day)-1); err == nil && (day%reportDayCount == 0 || isLast) {
				err = r.addPeriodFigures(ctx, day)
			}
			if err == nil && (day%backupDayCount == 0 || isLast) {
				err = r.measureBackup(ctx, day)
			}
		}
		if err != nil {
			return err
		}
		return c.runAudit(ctx, int64(firstDate+uint32(s.load.DayCount)-1)*swap.DayMS-1)
	})
}

func (r *monthRun) runDay(ctx context.Context, day int, date uint32) error {
	count, startMS := r.load.InvoiceCount, int64(date)*swap.DayMS
	// The last step is short, so that no step follows the first cycles of the date.
	if err := r.advanceTime(ctx, startMS-midnightLead.Milliseconds()/4, maxTimeStep); err != nil {
		return err
	}
	r.deferredCount -= r.dueCounts[swap.FormatDate(date)]
	var closeTime time.Duration
	settlementCost, err := r.measureLedgerCPU(ctx, count, func() (err error) {
		if _, err = r.waitUntilNetted(ctx, r.deferredCount); err == nil {
			closeTime, err = r.closeDay(ctx, date)
		}
		return err
	})
	if err != nil {
		return err
	}
	invoices := make([]*pb.PostObligationRequest, count)
	for offset := range invoices {
		invoices[offset] = r.createInvoice(day*count+offset, date+1, monthTermDayCount)
		r.dueCounts[invoices[offset].ValueDate]++
	}
	r.deferredCount += count
	postCost, err := r.measureLedgerCPU(ctx, count, func() error {
		return getError(r.sendWrites(ctx, 0, count, func(offset int) *pb.Write { return wrapPost(invoices[offset]) }))
	})
	if err != nil {
		return err
	}
	r.postCost, r.settlementCost, r.closeTime, r.dayCount = r.postCost+postCost, r.settlementCost+settlementCost, r.closeTime+closeTime, r.dayCount+1
	status, err := r.readLedgerStatus(ctx)
	r.AddCheck(status.GetOpenObligationCount() == uint64(r.deferredCount), "after a close, exactly the invoices that are not due are open",
		"day=%d has open_obligation_count=%d, and not_due_count=%d", day, status.GetOpenObligationCount(), r.deferredCount)
	return err
}

func (r *monthRun) addPeriodFigures(ctx context.Context, day int) error {
	usage, err := r.readFootprint(ctx)
	subject, dayCount := fmt.Sprintf("day %d: ", day), float64(r.dayCount)
	r.AddFigure(subject+"open invoices", float64(r.deferredCount), "")
	r.AddFigure(subject+"ledger's live heap", usage.heapBytes/bytesPerMiB, "MiB")
	r.AddFigure(subject+"finder's live heap", usage.finderHeapBytes/bytesPerMiB, "MiB")
	r.AddFigure(subject+"ledger's disk", usage.diskBytes/bytesPerMiB, "MiB")
	r.AddFigure(subject+"ledger's CPU for a post", r.postCost/dayCount, "us")
	r.AddFigure(subject+"for the netting and the close, by post", r.settlementCost/dayCount, "us")
	r.AddFigure(subject+"close", r.closeTime.Seconds()/dayCount, "s")
	r.postCost, r.settlementCost, r.closeTime, r.dayCount = 0, 0, 0, 0
	return err
}

func (r *monthRun) getPath(name string) string {
	return filepath.Join(filepath.Dir(r.local.ClusterFile), name)
}

func (r *monthRun) measureBackup(ctx context.Context, day int) error {
	directory, startTime := r.getPath("month-backup"), time.Now()
	if _, err := recovery.CreateBackup(ctx, r.local.Access, directory, backupAttachTimeout); err != nil {
		return fmt.Errorf("back up day=%d: %w", day, err)
	}
	r.AddFigure(fmt.Sprintf("day %d: backup", day), time.Since(startTime).Seconds(), "s")
	return os.RemoveAll(directory)
}
