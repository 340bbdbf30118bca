package finder

import "testing"

// The figures are those of 20 minutes of tiered traffic that is funded at 2-5%.
const (
	testPreparationScanCount, testSweepScanCount = 18_000_000, 280_000_000
	testHubScanCount                             = 82_000
)

func TestCostlySweepWaitsForMoreChangesOrTime(t *testing.T) {
	testCases := []struct {
		name                   string
		scanCount, searchCount int
		intervalMS             int64
		isExpected             bool
	}{
		{name: "cheap", scanCount: testPreparationScanCount, searchCount: 1, intervalMS: sweepIntervalMS},
		{name: "few changes", scanCount: testSweepScanCount, searchCount: 7000, intervalMS: 590, isExpected: true},
		{name: "many changes", scanCount: testSweepScanCount, searchCount: 20_000, intervalMS: sweepIntervalMS},
		{name: "longest interval", scanCount: testSweepScanCount, searchCount: 1, intervalMS: maxSweepIntervalMS},
	}
	for _, testCase := range testCases {
		state := sweepState{scanCount: testCase.scanCount}
		actual := state.isOverBudget(testCase.intervalMS, testCase.searchCount)
		if actual != testCase.isExpected {
			t.Errorf("%s: isOverBudget = %t, expected %t", testCase.name, actual, testCase.isExpected)
		}
	}
}

func TestRequiredSweepTakesOverTheSearchesAtHubs(t *testing.T) {
	testCases := []struct {
		name                   string
		hubScanCount           int
		isRequired, isExpected bool
	}{
		{name: "optional and dearer", hubScanCount: testHubScanCount},
		{name: "required", hubScanCount: testHubScanCount, isRequired: true, isExpected: true},
		{name: "required without hubs", hubScanCount: 100, isRequired: true},
	}
	for _, testCase := range testCases {
		state := sweepState{
			costRatio: float64(testSweepScanCount) / testPreparationScanCount, isRequired: testCase.isRequired,
			meanHubScanCount: testCase.hubScanCount,
		}
		actual := state.isCheaperThanSearches(1500, testPreparationScanCount)
		if actual != testCase.isExpected {
			t.Errorf("%s: isCheaperThanSearches = %t, expected %t", testCase.name, actual, testCase.isExpected)
		}
	}
}
