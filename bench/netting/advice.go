package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// busiestCount is the number of firms with the most debts that ask for advice.
const busiestCount = 5

// adviceTrial is one request for advice, and the deposit that follows its first option.
type adviceTrial struct {
	duration time.Duration
	result   advice.Result
	// actualCleared is what the finder then cleared of the firm's debts.
	actualCleared int64
}

// measureAdvice follows the advice of quoteCount random firms, and then that of the busiest, on an idle finder.
func (s *stream) measureAdvice(loaded *day, quoteCount int) error {
	postingCounts := make([]int, loaded.names.GetCount())
	firms := rand.New(rand.NewPCG(1, 1)).Perm(loaded.names.GetCount())
	for _, posted := range loaded.postings {
		postingCounts[posted.debtor]++
	}
	var durations []time.Duration
	var ratios, quoteShares []float64
	var truncatedCount int
	book := s.copyBook(true)
	for _, firm := range firms {
		if len(ratios) == quoteCount {
			break
		}
		trial, err := s.followAdvice(book, loaded, int32(firm))
		if err != nil {
			return err
		}
		durations = append(durations, trial.duration)
		if trial.result.IsTruncated {
			truncatedCount++
		}
		if len(trial.result.Options) > 0 {
			option := trial.result.Options[0]
			ratios = append(ratios, float64(trial.actualCleared)/float64(option.Estimated))
			quoteShares = append(quoteShares, float64(option.Cleared)/float64(trial.actualCleared))
			book = s.copyBook(false)
		}
	}
	printAdviceSummary(durations, ratios, truncatedCount)
	if slices.Sort(quoteShares); len(quoteShares) > 0 {
		fmt.Printf("  quote/actual: p5=%.2f p50=%.2f max=%.2f\n", quoteShares[len(quoteShares)/20],
			quoteShares[len(quoteShares)/2], slices.Max(quoteShares))
	}
	slices.SortFunc(firms, func(left, right int) int { return cmp.Compare(postingCounts[right], postingCounts[left]) })
	for _, firm := range firms[:min(busiestCount, len(firms))] {
		trial, err := s.followAdvice(s.copyBook(false), loaded, int32(firm))
		if err != nil {
			return err
		}
		fmt.Printf("  busy firm: postings=%d time=%s truncated=%t options=%d first=%+v actual_cleared=%d\n",
			postingCounts[firm], trial.duration, trial.result.IsTruncated, len(trial.result.Options),
			trial.result.Options[:min(1, len(trial.result.Options))], trial.actualCleared)
	}
	return nil
}

func printAdviceSummary(durations []time.Duration, ratios []float64, truncatedCount int) {
	slices.Sort(durations)
	fmt.Printf("  advice: requests=%d truncated=%d time: p50=%s p99=%s max=%s\n", len(durations), truncatedCount,
		durations[len(durations)/2], durations[len(durations)*99/100], durations[len(durations)-1])
	slices.Sort(ratios)
	if len(ratios) == 0 {
		return
	}
	countWithin := func(tolerance float64) int {
		return len(slices.DeleteFunc(slices.Clone(ratios), func(ratio float64) bool {
			return math.Abs(ratio-1) > tolerance
		}))
	}
	fmt.Printf("  options=%d within_10%%=%d within_25%%=%d "+
		"actual/estimate: min=%.2f p5=%.2f p50=%.2f p95=%.2f max=%.2f\n",
		len(ratios), countWithin(0.1), countWithin(0.25), ratios[0], ratios[len(ratios)/20], ratios[len(ratios)/2],
		ratios[len(ratios)*19/20], ratios[len(ratios)-1])
}

func (s *stream) copyBook(printsTimes bool) *advice.Book {
	copier := s.finder.NewCopier(s.finder.GetGraphSize())
	var partTimes []time.Duration
	var copyTime time.Duration
	for isComplete := false; !isComplete; {
		startTime := time.Now()
		isComplete = copier.CopyPart()
		partTimes = append(partTimes, time.Since(startTime))
		copyTime += partTimes[len(partTimes)-1]
	}
	startTime := time.Now()
	book := advice.NewBook(&copier.Snapshot)
	if printsTimes {
		fmt.Printf("  book: debts=%d copy=%s parts=%d longest_part=%s build=%s\n", len(copier.Snapshot.Problem.Edges),
			copyTime, len(partTimes), slices.Max(partTimes), time.Since(startTime))
	}
	return book
}

// followAdvice makes the deposit of the first option, if there is one, and runs the finder until it is idle.
func (s *stream) followAdvice(book *advice.Book, loaded *day, firm int32) (trial adviceTrial, err error) {
	request, startTime := s.finder.BuildAdviceRequest(loaded.names.GetString(firm)), time.Now()
	trial.result = book.ComputeAdvice(request)
	trial.duration = time.Since(startTime)
	if len(trial.result.Options) == 0 {
		return trial, nil
	}
	if err := s.commitEvents(); err != nil {
		return trial, err
	}
	option := trial.result.Options[0]
	ledger, issuer := &s.ledgers[option.Ledger], uint32(loaded.names.GetCount())
	ledger.balances[firm] += option.Deposit
	if !ledger.hasIssuer {
		ledger.encoder.AddAccountOpened(issuer, swap.Issuer)
		ledger.hasIssuer = true
	}
	ledger.encoder.AddTransfer(&journal.Transfer{Payer: issuer, Payee: uint32(firm), Amount: option.Deposit})
	if err := s.decodeEvents(); err != nil {
		return trial, err
	}
	s.applyInputs()
	s.watchedPayer, s.watchedAmount = firm, 0
	err = s.runUntilIdle(nil)
	trial.actualCleared = s.watchedAmount
	return trial, err
}
