package driver

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/wire"
)

func TestSelectRevealLegs(t *testing.T) {
	t.Parallel()
	const busyCount = maxFullRevealCycleCount + 1
	delaysMS := []int64{20, 100, 240, 250}
	testCases := []struct {
		name                        string
		lacksGuard, isTrade         bool
		isSerial, isLastUnavailable bool
		cycleCount                  int
		expectedLegs                wire.LegSet
	}{
		{name: "guarded", cycleCount: 1, expectedLegs: 0b1111},
		{name: "unguarded", lacksGuard: true, cycleCount: 1, expectedLegs: 0b1000},
		{name: "unguarded with the last ledger unavailable", lacksGuard: true, isLastUnavailable: true, expectedLegs: 0b1000},
		{name: "serial", isSerial: true, cycleCount: 1, expectedLegs: 0b1000},
		{name: "serial with the last ledger unavailable", isSerial: true, isLastUnavailable: true, expectedLegs: 0b1111},
		{name: "trade", isTrade: true, cycleCount: 1, expectedLegs: 0b1111},
		{name: "trade with the last ledger unavailable", isTrade: true, isLastUnavailable: true, expectedLegs: 0b1111},
		{name: "busy", cycleCount: busyCount, expectedLegs: 0b1011},
		{name: "busy with the last ledger unavailable", cycleCount: busyCount, isLastUnavailable: true, expectedLegs: 0b1111},
	}
	for _, testCase := range testCases {
		d := &Driver{config: Config{IsRevealSerial: testCase.isSerial}, usedSlots: make([]int32, testCase.cycleCount)}
		for index, delayMS := range delaysMS {
			d.links[index+1].commitDelayMS = delayMS
		}
		d.links[1].health.isUnavailable = testCase.isLastUnavailable
		revealed := &cycle{allLegs: 0b1111}
		revealed.record.Terms.HopCount, revealed.record.Terms.RefundGuard = 4, !testCase.lacksGuard
		revealed.record.IsTrade = testCase.isTrade
		copy(revealed.record.Terms.Ledgers[:], []uint8{4, 3, 2, 1})
		if legs := d.selectRevealLegs(revealed); legs != testCase.expectedLegs {
			t.Errorf("%s: legs=%04b, expected %04b", testCase.name, legs, testCase.expectedLegs)
		}
	}
}
