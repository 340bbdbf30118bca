package node

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerCollector reads a ledger's status when it is scraped, so metrics add no work to commands.
type ledgerCollector struct {
	role *ledgerRole
}

// Describe sends nothing, which registers the collector as unchecked.
func (ledgerCollector) Describe(chan<- *prometheus.Desc) {}

func (c ledgerCollector) Collect(metrics chan<- prometheus.Metric) {
	var status *pb.LedgerStatus
	c.role.member.WithState(func() { status = c.role.state.GetStatus() })
	send := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		labels["ledger"] = strconv.Itoa(int(status.Ledger))
		description := prometheus.NewDesc("cervane_ledger_"+name, help, nil, labels)
		metrics <- prometheus.MustNewConstMetric(description, kind, value)
	}
	sendGauge := func(name, help string, value float64) {
		send(prometheus.GaugeValue, name, help, value, prometheus.Labels{})
	}
	sendCounter := func(name, help string, value uint64) {
		send(prometheus.CounterValue, name, help, float64(value), prometheus.Labels{})
	}
	sendGauge("time_seconds", "The ledger's clock, as Unix time.", float64(status.TimeMs)/1000)
	sendGauge("conservation_error", "Balances plus escrows minus the supply, in minor units. Always 0.",
		float64(status.BalanceTotal+status.EscrowTotal-swap.Supply))
	sendGauge("escrowed", "Funds in escrow, in minor units.", float64(status.EscrowTotal))
	sendGauge("accounts", "Open accounts.", float64(status.AccountCount))
	sendGauge("open_obligations", "Obligations that are neither settled nor cancelled.",
		float64(status.OpenObligationCount))
	sendGauge("deferred_obligations", "Open obligations on disk, which are not due or await their release.",
		float64(status.DeferredObligationCount))
	sendGauge("overdue_legs", "Escrows held past the final timeout plus 30 s.", float64(status.OverdueLegCount))
	var paused float64
	if status.Paused {
		paused = 1
	}
	sendGauge("paused", "1 while the ledger refuses new cycles.", paused)
	sendGauge("retired", "1 if an operator has retired the ledger.", float64(min(status.RetiredAtMs, 1)))
	sendGauge("pending_withdrawals", "Withdrawals that await their payout.", float64(status.PendingWithdrawalCount))
	sendGauge("pending_withdrawal_amount", "Their sum, in minor units.", float64(status.PendingWithdrawalTotal))
	sendGauge("pending_approvals", "Operators' writes that await a second operator.", float64(status.PendingApprovalCount))
	sendCounter("posted_obligations_total", "Obligations posted since genesis.", status.PostedObligationCount)
	sendCounter("discharged_obligations_total", "Obligations paid in full since genesis.",
		status.DischargedObligationCount)
	sendCounter("claimed_legs_total", "Escrows claimed since genesis.", status.ClaimedLegCount)
	sendCounter("refunded_legs_total", "Escrows refunded since genesis.", status.RefundedLegCount)
	sendCounter("intraday_payments_total", "Intraday payments and set-offs since genesis.", status.IntradayPaymentCount)
	sendCounter("missed_deadlines_total", "Obligations that were open at their deadline, since genesis.", status.MissedDeadlineCount)
	sendCounter("watcher_failures_total", "Polls and relays that failed, other than by an outage or an overload.",
		c.role.watcherFailureCount.Load())
	for state, count := range map[string]uint64{
		"queued": status.QueuedLegCount, "reserved": status.ReservedLegCount, "locked": status.LockedLegCount,
	} {
		send(prometheus.GaugeValue, "open_legs", "Legs in flight, by state.", float64(count),
			prometheus.Labels{"state": state})
	}
	settings := c.role.environment.GetSettings()
	for source, watermarkMS := range status.WatermarksMs {
		if watermarkMS == 0 {
			continue
		}
		skew := settings.GetLedger(source).ClockSkew - settings.GetLedger(status.Ledger).ClockSkew
		lag := max(0, time.Duration(status.TimeMs-watermarkMS)*time.Millisecond+skew)
		send(prometheus.GaugeValue, "watcher_lag_seconds", "Age of the watermark of a source ledger.", lag.Seconds(),
			prometheus.Labels{"source": strconv.Itoa(int(source))})
	}
}
