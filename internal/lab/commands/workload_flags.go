package commands

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cervane/cervane/internal/lab/workload"
)

// addWorkloadFlags defines a flag for each parameter but the ledger count, with its present value as the default.
func addWorkloadFlags(command *cobra.Command, p *workload.Parameters) {
	flags, defaults := command.Flags(), *p
	flags.StringVar((*string)(&p.Shape), "shape", string(p.Shape),
		"chains, tiered or sparse; each has its own defaults")
	flags.Uint64Var(&p.Seed, "seed", p.Seed, "random seed")
	flags.IntVar(&p.ParticipantCount, "participants", p.ParticipantCount, "number of participants")
	flags.DurationVar(&p.Duration, "duration", p.Duration, "length of the traffic")
	flags.Float64Var(&p.Rate, "rate", p.Rate, "postings per second; with --shape chains, chains per second")
	flags.Var(variationsValue{&p.Variations}, "vary",
		"multiply a parameter by a repeating, piecewise linear factor, as in rate=0s:1,15s:1,15s:4,20s:4 (repeatable)")
	flags.Float64SliceVar(&p.HopWeights, "hop-weights", p.HopWeights, "relative `frequencies` of chains of 2 to 8 hops")
	flags.Lookup("hop-weights").DefValue = fmt.Sprint(p.HopWeights)
	flags.Int64Var(&p.MedianAmount, "median-amount", p.MedianAmount, "median of the log-normal amounts, in minor units")
	flags.DurationVar(&p.Spread, "spread", p.Spread, "period over which one chain's debts are posted")
	flags.IntVar(&p.BacklogCount, "backlog", p.BacklogCount,
		"obligations that are open from the start and hold no cycle")
	flags.BoolVar(&p.MixBacklog, "mix-backlog", p.MixBacklog, "let the day's debts close cycles through the backlog")
	market := &p.Market
	flags.IntVar(&market.DealerCount, "dealers", market.DealerCount, "tiered: number of dealers")
	flags.IntVar(&market.MaxTieCount, "ties", market.MaxTieCount, "tiered: most sponsors, dealers or peers of one firm")
	for _, flag := range []struct {
		name  string
		value *float64
		usage string
	}{
		{"ledger-skew", &p.LedgerSkew, "Zipf exponent of the ledgers' shares of the debts"},
		{"skew", &p.Skew, "tiered, sparse: Zipf exponent of the activity of dealers or busy participants"},
		{"drift", &p.Drift, "tiered, sparse: ranks per second by which their ranking rotates"},
		{"busy-share", &p.BusyShare, "share of the participants that are busy; 0 gives even traffic"},
		{"busy-cycle-share", &p.BusyCycleShare, "share of the chains with a busy participant"},
		{"hub-cycle-share", &p.HubCycleShare, "share of the chains through one single participant"},
		{"amount-sigma", &p.AmountSigma, "standard deviation of the amounts' natural logarithm"},
		{"amount-variation", &p.AmountVariation, "sparse: largest relative difference between the amounts of a chain"},
		{"unequal-share", &p.UnequalShare, "chains: share of the chains with a different amount on each hop"},
		{"unmatched-share", &p.UnmatchedShare, "chains, sparse: share of the obligations that belong to no chain"},
		{"broker-share", &market.BrokerShare, "tiered: share of the participants that are brokers"},
		{"dealer-dealer-share", &market.DealerDealerShare, "tiered: share of the postings between two dealers"},
		{
			"broker-dealer-share", &market.BrokerDealerShare,
			"tiered: share of the postings between a broker and a dealer",
		},
		{"broker-broker-share", &market.BrokerBrokerShare, "tiered: share of the postings between two brokers"},
		{"dealer-sponsor-share", &market.DealerSponsorShare, "tiered: share of the clients' sponsors that are dealers"},
		{"one-sided-share", &market.OneSidedShare, "tiered: share of the clients that mostly owe, or are mostly owed"},
		{"usual-side-share", &market.UsualSideShare, "tiered: share of such a client's postings on its usual side"},
		{"client-sigma", &market.ClientSigma, "tiered: standard deviation of the logarithm of a client's activity"},
		{"liquidity", &p.Liquidity, "each account's opening balance, as a multiple of its gross debts"},
		{"liquidity-range", &p.LiquidityRange, "adds to each account's liquidity a uniform draw from 0 to this"},
		{"changes", &p.ChangesPerSecond, "amendments, cancellations and payments per second"},
		{"withdrawal-share", &p.WithdrawalShare, "share of those payments that are withdrawals instead of transfers"},
	} {
		flags.Float64Var(flag.value, flag.name, *flag.value, flag.usage)
	}
	command.PreRun = func(*cobra.Command, []string) { applyShapeDefaults(flags, p, defaults) }
}

// applyShapeDefaults gives the flags that the user did not set the defaults of the
// shape that the user chose. It keeps a default that the command itself has replaced.
func applyShapeDefaults(flags *pflag.FlagSet, p *workload.Parameters, commandDefaults workload.Parameters) {
	before, after := workload.NewShapeParameters(commandDefaults.Shape), workload.NewShapeParameters(p.Shape)
	replaceDefault(flags, "participants", &p.ParticipantCount, before.ParticipantCount, after.ParticipantCount)
	replaceDefault(flags, "ledger-skew", &p.LedgerSkew, before.LedgerSkew, after.LedgerSkew)
	replaceDefault(flags, "median-amount", &p.MedianAmount, before.MedianAmount, after.MedianAmount)
	replaceDefault(flags, "spread", &p.Spread, before.Spread, after.Spread)
	replaceDefault(flags, "unmatched-share", &p.UnmatchedShare, before.UnmatchedShare, after.UnmatchedShare)
	replaceDefault(flags, "changes", &p.ChangesPerSecond, before.ChangesPerSecond, after.ChangesPerSecond)
	if !flags.Changed("rate") && p.Shape != commandDefaults.Shape {
		// The command's number of postings a second stays, in the unit of the new shape.
		p.Rate *= commandDefaults.GetObligationRate() / p.GetObligationRate()
	}
}

func replaceDefault[T comparable](flags *pflag.FlagSet, name string, value *T, before, after T) {
	if !flags.Changed(name) && *value == before {
		*value = after
	}
}

// variationsValue is the value of the repeatable flag --vary.
type variationsValue struct{ variations *[]workload.Variation }

func (v variationsValue) Type() string   { return "NAME=POINTS" }
func (v variationsValue) String() string { return strings.Join(v.GetSlice(), " ") }

func (v variationsValue) GetSlice() (texts []string) {
	for _, variation := range *v.variations {
		texts = append(texts, variation.String())
	}
	return texts
}

func (v variationsValue) Set(text string) error {
	variation, err := workload.ParseVariation(text)
	*v.variations = append(*v.variations, variation)
	return err
}
