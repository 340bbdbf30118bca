package gateway_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// BenchmarkCloseDay closes the stored day, reads and verifies it, and then closes another that pays
// the million open debts. Run it with -benchtime 1x.
func BenchmarkCloseDay(b *testing.B) {
	c, ctx := startStoredDay(b), b.Context()
	measure := func(name string, run func() error) {
		meter := c.StartUsageMeter(ctx)
		defer meter.Stop()
		if err := run(); err != nil {
			b.Fatal(err)
		}
		report, cpuSeconds := meter.GetUsage(ctx), 0.0
		for _, usage := range report.ByRole {
			cpuSeconds += usage.CPUSeconds
		}
		gateway := report.ByRole[config.RoleGateway]
		fmt.Printf("%s: %s; CPU: %.1f s in all, %.1f s in the gateway, which has %d MiB\n",
			name, report.Elapsed.Round(time.Millisecond), cpuSeconds, gateway.CPUSeconds, gateway.PeakMemoryBytes>>20)
	}
	measure("idle", func() error { time.Sleep(5 * time.Second); return nil })
	dates := []string{"2026-03-02", "2026-03-03"}
	for index, date := range dates {
		request := &pb.CloseDayRequest{Date: date, PayDue: index == 1}
		measure("close of "+request.String(), func() error {
			return getError(c.operator.CloseDayAndWait(ctx, request))
		})
		indexes, err := archive.Source(c.operator.ReadArchive).ReadIndexes(ctx, date)
		if err != nil {
			b.Fatal(err)
		}
		var byteCount, entryCount, paidCount, unpaidCount uint64
		for _, index := range indexes {
			entryCount, paidCount = entryCount+index.Totals.EntryCount, paidCount+index.Totals.PaidCount
			unpaidCount += index.Totals.UnpaidCount
			for _, block := range index.Blocks {
				byteCount += uint64(block.Location.Size)
			}
		}
		fmt.Printf("%d entries, %d payments, %d unpaid debts, %d MB\n", entryCount, paidCount, unpaidCount,
			byteCount/1e6)
	}
	for _, number := range []int{7, 20_000, 0} {
		request := &pb.GetDayStatementRequest{
			Participant: formatParticipant(number), FromDate: dates[0],
			Format: pb.StatementFormat_STATEMENT_FORMAT_CAMT053,
		}
		measure("camt.053 of "+request.Participant, func() error {
			return c.operator.WriteDayStatement(ctx, request, io.Discard)
		})
	}
	measure("verification of both days", func() error {
		return getError(days.VerifyDays(ctx, c.operator.ReadArchive, dates))
	})
}
