package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// variationStepMS is the period for which a varied parameter keeps one value.
const variationStepMS = 100

// Variation multiplies one parameter by a factor that depends on at_ms. The
// factor is linear between the points, and repeats from 0 after the last one.
type Variation struct {
	// Name is the parameter's command-line flag.
	Name   string
	Points []Point
}

// Point is the factor of a Variation at one offset into its period.
type Point struct {
	Offset time.Duration
	Factor float64
}

// NewBursts returns a variation of the rate that is factor for the last length of each period, and 1 otherwise.
func NewBursts(factor float64, length, period time.Duration) Variation {
	start := period - length
	return Variation{Name: "rate", Points: []Point{{0, 1}, {start, 1}, {start, factor}, {period, factor}}}
}

// ParseVariation reads the form NAME=OFFSET:FACTOR,OFFSET:FACTOR,... that String writes.
func ParseVariation(text string) (Variation, error) {
	name, points, _ := strings.Cut(text, "=")
	variation := Variation{Name: name}
	for point := range strings.SplitSeq(points, ",") {
		offsetText, factorText, _ := strings.Cut(point, ":")
		offset, offsetErr := time.ParseDuration(offsetText)
		factor, factorErr := strconv.ParseFloat(factorText, 64)
		if offsetErr != nil || factorErr != nil {
			return variation, fmt.Errorf("point %q, expected OFFSET:FACTOR as in rate=0s:1,30s:4", point)
		}
		variation.Points = append(variation.Points, Point{Offset: offset, Factor: factor})
	}
	return variation, nil
}

func (v Variation) String() string {
	var points []string
	for _, point := range v.Points {
		points = append(points, fmt.Sprintf("%s:%g", point.Offset, point.Factor))
	}
	return v.Name + "=" + strings.Join(points, ",")
}

func (v Variation) getFactor(atMS int64) float64 {
	offset := time.Duration(max(atMS, 0)) * time.Millisecond % v.Points[len(v.Points)-1].Offset
	index := slices.IndexFunc(v.Points, func(point Point) bool { return point.Offset > offset })
	before, after := v.Points[index-1], v.Points[index]
	return before.Factor +
		(after.Factor-before.Factor)*float64(offset-before.Offset)/float64(after.Offset-before.Offset)
}

// variableField is a parameter that a Variation can name.
type variableField struct {
	name       string
	checkValue func() error
	scaleValue func(factor float64)
}

func newVariableField[T number](name string, value *T, minimum, maximum T) variableField {
	return variableField{
		name:       name,
		checkValue: func() error { return checkRange(name, *value, minimum, maximum) },
		scaleValue: func(factor float64) { *value = T(float64(*value) * factor) },
	}
}

// listVariableFields returns every parameter but those that fix the participants, their ties and their funds.
func (p *Parameters) listVariableFields() []variableField {
	fields := []variableField{
		newVariableField("rate", &p.Rate, 0, maxRate),
		newVariableField("ledger-skew", &p.LedgerSkew, 0, 4),
		newVariableField("skew", &p.Skew, 0, 2),
		newVariableField("drift", &p.Drift, 0, maxRate),
		newVariableField("busy-share", &p.BusyShare, 0, 0.5),
		newVariableField("busy-cycle-share", &p.BusyCycleShare, 0, 1),
		newVariableField("hub-cycle-share", &p.HubCycleShare, 0, 1),
		newVariableField("median-amount", &p.MedianAmount, 1, maxAmount),
		newVariableField("amount-sigma", &p.AmountSigma, 0, 5),
		newVariableField("amount-variation", &p.AmountVariation, 0, 100),
		newVariableField("spread", &p.Spread, 0, maxSpread),
		newVariableField("unequal-share", &p.UnequalShare, 0, 1),
		newVariableField("unmatched-share", &p.UnmatchedShare, 0, 0.99),
		newVariableField("dealer-dealer-share", &p.Market.DealerDealerShare, 0, 1),
		newVariableField("broker-dealer-share", &p.Market.BrokerDealerShare, 0, 1),
		newVariableField("broker-broker-share", &p.Market.BrokerBrokerShare, 0, 1),
		newVariableField("usual-side-share", &p.Market.UsualSideShare, 0, 1),
		newVariableField("changes", &p.ChangesPerSecond, 0, maxRate),
		newVariableField("withdrawal-share", &p.WithdrawalShare, 0, 1),
	}
	for index := range p.HopWeights {
		name := fmt.Sprintf("hop-weights/%d", swap.MinHops+index)
		fields = append(fields, newVariableField(name, &p.HopWeights[index], 0, 1e9))
	}
	return fields
}

// applyFactors returns the parameters with the factor that getFactor selects from each variation.
func (p Parameters) applyFactors(getFactor func(Variation) float64) Parameters {
	p.HopWeights = slices.Clone(p.HopWeights)
	for _, field := range p.listVariableFields() {
		for _, variation := range p.Variations {
			if variation.Name == field.name {
				field.scaleValue(getFactor(variation))
			}
		}
	}
	return p
}

// getValuesAt returns the parameters that hold at atMS.
func (p Parameters) getValuesAt(atMS int64) Parameters {
	return p.applyFactors(func(variation Variation) float64 { return variation.getFactor(atMS) })
}

// getExtremeValues returns the parameters with the factor of each variation that selectFactor keeps.
func (p Parameters) getExtremeValues(selectFactor func(a, b float64) float64) Parameters {
	return p.applyFactors(func(variation Variation) float64 {
		factor := variation.Points[0].Factor
		for _, point := range variation.Points {
			factor = selectFactor(factor, point.Factor)
		}
		return factor
	})
}

func selectLarger(a, b float64) float64  { return max(a, b) }
func selectSmaller(a, b float64) float64 { return min(a, b) }

// validateVariations checks the parameters with all the smallest and with all the largest factors.
func (p Parameters) validateVariations() error {
	var names []string
	for _, field := range p.listVariableFields() {
		names = append(names, field.name)
	}
	for _, variation := range p.Variations {
		if !slices.Contains(names, variation.Name) {
			return fmt.Errorf("vary=%s names no variable parameter, expected one of %s", variation,
				strings.Join(names, ", "))
		}
		points := variation.Points
		isSorted := slices.IsSortedFunc(points, func(a, b Point) int { return int(a.Offset - b.Offset) })
		if len(points) == 0 || !isSorted || points[0].Offset != 0 || points[len(points)-1].Offset <= 0 ||
			points[len(points)-1].Offset > dayfile.MaxAtMS*time.Millisecond {
			return fmt.Errorf("vary=%s, expected offsets that start at 0s and ascend to at most 31 days", variation)
		}
	}
	for _, selectFactor := range []func(a, b float64) float64{selectSmaller, selectLarger} {
		if err := p.getExtremeValues(selectFactor).validateValues(); err != nil {
			return fmt.Errorf("vary=%v reaches %w", p.Variations, err)
		}
	}
	return nil
}
