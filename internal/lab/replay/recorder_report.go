package replay

import (
	"maps"
	"slices"

	"github.com/shopspring/decimal"

	"github.com/cervane/cervane/internal/base/money"
)

// createReport returns everything but the use of resources and the audit.
func (r *recorder) createReport() *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.series[len(r.series)-1].Latency.raiseTo(r.secondLatency.summarizeLatency())
	decimalPlaces := int32(slices.Max(r.format.DecimalPlaces))
	total := sumSeconds(r.series)
	report := &Report{
		Rates:             computeRates(total, float64(r.activeUntilMS+1)/1000, r.latency),
		ValuePosted:       r.sumValues(r.valuePosted).Add(r.otherValuePosted).StringFixed(decimalPlaces),
		ValueCleared:      r.sumValues(r.valueCleared).Add(r.otherValueCleared).StringFixed(decimalPlaces),
		ObligationsPosted: total.ObligationsPosted, ObligationsDischarged: total.ObligationsDischarged,
		Outcomes: maps.Clone(r.outcomes), Refusals: maps.Clone(r.refusals), Rejections: maps.Clone(r.rejections),
		SupersededAttempts: r.supersededCount, RefusalLatency: r.refusalLatency.summarizeLatency(),
		SendLateness: r.lateness.summarizeLatency(), PostingLatency: r.postingLatency.summarizeLatency(),
		FindingLatency: r.findingLatency.summarizeLatency(), SettlingLatency: r.settlingLatency.summarizeLatency(),
		EventLag: r.eventLag.summarizeLatency(), StartedAtMS: r.startTime.UnixMilli(), Series: slices.Clone(r.series),
	}
	if untilSecond := min(r.steadyUntilSecond, len(r.series)); untilSecond >= r.steadyFromSecond+minSteadySeconds {
		steadySeconds := r.series[r.steadyFromSecond:untilSecond]
		report.SteadyState = new(computeRates(sumSeconds(steadySeconds), float64(len(steadySeconds)), r.steadyLatency))
		report.SteadyState.StartSecond = r.steadyFromSecond
	}
	if r.fundedLatency.histogram.TotalCount() > 0 {
		report.FundedLatency = new(r.fundedLatency.summarizeLatency())
	}
	return report
}

func sumSeconds(seconds []Second) (total Second) {
	for _, second := range seconds {
		total.addSecond(second)
	}
	return total
}

func computeRates(total Second, durationSeconds float64, latency *distribution) Rates {
	return Rates{
		ObligationsDischargedPerSecond: roundToHundredths(float64(total.ObligationsDischarged) / durationSeconds),
		CyclesSettledPerSecond:         roundToHundredths(float64(total.CyclesSettled) / durationSeconds),
		ObligationsPostedPerSecond:     roundToHundredths(float64(total.ObligationsPosted) / durationSeconds),
		Latency:                        latency.summarizeLatency(),
		DurationSeconds:                durationSeconds,
	}
}

// sumValues adds the ledgers' totals in currency units.
func (r *recorder) sumValues(totals []money.Total) (sum decimal.Decimal) {
	for index, total := range totals {
		sum = sum.Add(decimal.NewFromBigInt(total.ToBigInt(), -int32(r.format.DecimalPlaces[index])))
	}
	return sum
}
