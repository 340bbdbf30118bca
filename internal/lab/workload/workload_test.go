package workload

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
)

func createGenerator(t *testing.T, adjust func(*Parameters)) *Generator {
	t.Helper()
	parameters := NewDefaultParameters()
	parameters.Duration = 10 * time.Second
	adjust(&parameters)
	generator, err := New(parameters)
	if err != nil {
		t.Fatal(err)
	}
	return generator
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s = %.3f, expected %.3f within %.3f", name, actual, expected, tolerance)
	}
}

func TestChainsHaveTheRequestedShape(t *testing.T) {
	for _, hubCycleShare := range []float64{0, 1.0 / 3} {
		draws := createGenerator(t, func(p *Parameters) { p.HubCycleShare = hubCycleShare }).newSampler(streamChains)
		const chainCount = 50_000
		var hopCount, busyCount, hubCount float64
		for range chainCount {
			chain := draws.drawChain(nil)
			hopCount += float64(len(chain))
			lowestIndex := int32(math.MaxInt32)
			for index, hop := range chain {
				lowestIndex = min(lowestIndex, hop.debtor)
				if hop.creditor != chain[(index+1)%len(chain)].debtor || hop.debtor == hop.creditor {
					t.Fatalf("chain %v is not a ring", chain)
				}
			}
			if lowestIndex < 2000 {
				busyCount++
			}
			if lowestIndex == hubIndex {
				hubCount++
			}
		}
		requireNear(t, "mean hop count", hopCount/chainCount, 4, 0.03)
		requireNear(t, "share with a busy participant", busyCount/chainCount, 0.4+0.6*hubCycleShare, 0.01)
		requireNear(t, "share with the hub", hubCount/chainCount, hubCycleShare, 0.02)
	}
}

func TestEventsAreOrderedAndRepeatable(t *testing.T) {
	generator := createGenerator(t, func(*Parameters) {})
	events := slices.Collect(generator.GenerateEvents())
	if !slices.Equal(events, slices.Collect(generator.GenerateEvents())) {
		t.Error("two iterations with one seed differ")
	}
	if slices.Equal(events, slices.Collect(createGenerator(t, func(p *Parameters) { p.Seed++ }).GenerateEvents())) {
		t.Error("two seeds give the same events")
	}
	postedIDs := map[string]bool{}
	for index, event := range events {
		if index > 0 && event.AtMS < events[index-1].AtMS {
			t.Fatalf("event %d has at_ms=%d after %d", index, event.AtMS, events[index-1].AtMS)
		}
		if event.Action == dayfile.ActionPost {
			if postedIDs[event.ID] || ParseScheduledMS(event.ID) != event.AtMS {
				t.Fatalf("id=%s is repeated or does not carry at_ms=%d", event.ID, event.AtMS)
			}
			postedIDs[event.ID] = true
		} else if event.ID != "" && !postedIDs[event.ID] {
			t.Fatalf("change %+v precedes its obligation", event)
		}
	}
	requireNear(t, "postings a second", float64(len(postedIDs))/10, generator.GetParameters().GetObligationRate(), 200)
	requireNear(t, "changes a second", float64(len(events)-len(postedIDs))/10, 30, 6)
}

func TestBacklogHasNoCycle(t *testing.T) {
	for _, mixBacklog := range []bool{false, true} {
		generator := createGenerator(t, func(p *Parameters) {
			p.ParticipantCount, p.BacklogCount, p.MixBacklog = 100, 5000, mixBacklog
		})
		creditors, debtCounts := map[string][]string{}, map[string]int{}
		for post := range generator.GenerateBacklog() {
			creditors[post.Participant] = append(creditors[post.Participant], post.Counterparty)
			debtCounts[post.Counterparty]++
		}
		// A topological sort removes every edge only if the graph is acyclic.
		removedCount := 0
		sources := slices.DeleteFunc(slices.Clone(generator.names),
			func(name string) bool { return debtCounts[name] > 0 })
		for ; len(sources) > 0; sources = sources[1:] {
			for _, creditor := range creditors[sources[0]] {
				removedCount++
				debtCounts[creditor]--
				if debtCounts[creditor] == 0 {
					sources = append(sources, creditor)
				}
			}
		}
		if removedCount != 5000 {
			t.Errorf("MixBacklog=%t: a topological sort removed %d debts, expected 5000", mixBacklog, removedCount)
		}
	}
}

func TestWrittenFilesLoadWithGrossFunding(t *testing.T) {
	directory, reader := t.TempDir(), dayfile.NewStandardFormat().NewReader(dayfile.ReadOptions{})
	generator := createGenerator(t, func(p *Parameters) { p.Rate, p.BacklogCount = 100, 500 })
	summary, err := generator.WriteFiles(t.Context(), directory)
	if err != nil {
		t.Fatal(err)
	}
	book, err := reader.LoadObligations(filepath.Join(directory, dayfile.ObligationsFile))
	if err != nil || len(book.Obligations) != summary.ObligationCount {
		t.Fatalf("LoadObligations: %v, expected %d rows", err, summary.ObligationCount)
	}
	if changes, err := reader.LoadChanges(filepath.Join(directory, dayfile.ChangesFile)); err != nil ||
		len(changes) != summary.ChangeCount {
		t.Errorf("LoadChanges = %d rows, %v; expected %d", len(changes), err, summary.ChangeCount)
	}
	accounts, err := reader.LoadAccounts(filepath.Join(directory, dayfile.AccountsFile))
	if err != nil {
		t.Fatal(err)
	}
	expected, _ := dayfile.FundGrossDebts(book.Obligations)
	isExpected := map[dayfile.Account]bool{}
	for _, account := range expected {
		isExpected[account] = true
	}
	if len(accounts) != len(expected) ||
		slices.ContainsFunc(accounts, func(account dayfile.Account) bool { return !isExpected[account] }) {
		t.Errorf("the %d accounts differ from the %d gross debts", len(accounts), len(expected))
	}
}

func TestNewRefusesADayThatExceedsTheSupply(t *testing.T) {
	parameters := NewDefaultParameters()
	parameters.MedianAmount, parameters.Duration = maxAmount, 24*time.Hour
	if _, err := New(parameters); err == nil || !strings.Contains(err.Error(), "supply") {
		t.Errorf("New = %v, expected an error about the supply", err)
	}
}

func TestCyclePoolSubmissionsPayItsBacklogExactly(t *testing.T) {
	pool := createGenerator(t, func(*Parameters) {}).NewCyclePool(20, 90)
	remainders := map[string]int64{}
	for post := range pool.GenerateBacklog() {
		remainders[post.ID] = post.Amount
	}
	for sequence := range pool.GetCycleCount() {
		submission := pool.CreateSubmission(sequence, 7)
		if err := swap.ValidateSubmission(submission, slices.Repeat([]string{"USD"}, 14)); err != nil {
			t.Fatal(err)
		}
		for _, leg := range submission.Legs {
			remainders[leg.Allocations[0].ObligationId] -= submission.Amount
		}
	}
	for id, remainder := range remainders {
		if remainder != 0 {
			t.Errorf("obligation %s has remainder=%d, expected 0", id, remainder)
		}
	}
}

func TestNewNamesInvalidParameters(t *testing.T) {
	parameters := NewDefaultParameters()
	parameters.Rate, parameters.HopWeights = math.NaN(), []float64{1}
	_, err := New(parameters)
	if err == nil || !strings.Contains(err.Error(), "rate=NaN") || !strings.Contains(err.Error(), "hop-weights=[1]") {
		t.Errorf("New = %v, expected errors for rate and hop-weights", err)
	}
}
