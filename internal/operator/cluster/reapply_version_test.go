package cluster

import (
	"strings"
	"testing"
)

func TestReapplyNamesTheUpgradeOfAnEarlierRelease(t *testing.T) {
	for version, isRefused := range map[uint8]bool{2: true, 3: true, 4: false, 5: false} {
		err := checkReapplicationVersion("ledger-1", version)
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), `run "cervane cluster restart"`) {
			t.Errorf("version=%d has error=%v, expected is_refused=%t with the upgrade step", version, err, isRefused)
		}
	}
}
