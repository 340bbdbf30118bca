package core

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

// The digests differ as if some members had ordered the writes of one entry differently. Their states are equal.
func TestDigestsThatDifferBeforeVersion4AgreeAfterTheUpgrade(t *testing.T) {
	for name, differences := range map[string][3]uint64{"one member": {1}, "every member": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{MaxVersion: machine.VersionDigestRestart - 1})
			g.runFor(5 * time.Second)
			for index, m := range g.members {
				m.applier.position.Digest += differences[index]
				g.requireNoError(m.applier.BeginSnapshot()())
			}
			countMismatches := func() (count uint64) {
				for _, m := range g.members {
					count += m.core.GetStatus(g.getInstant()).DigestMismatchCount
				}
				return count
			}
			// The group fails the test if a member stops.
			for id := range uint64(3) {
				g.runFor(15 * time.Second)
				if countMismatches() == 0 {
					t.Fatalf("no mismatch is reported after %d upgrades, expected some", id)
				}
				g.restartWithVersion(id+1, machine.VersionDigestRestart)
			}
			g.runFor(15 * time.Second)
			earlierCount := countMismatches()
			g.runFor(20 * time.Second)
			if count := countMismatches(); count != earlierCount {
				t.Errorf("digest_mismatch_count rose from %d to %d after the upgrade", earlierCount, count)
			}
			for _, m := range g.members {
				if m.core.getConfirmedIndex() == 0 {
					t.Errorf("member has confirmed_index=0, expected a checkpoint that a majority shares")
				}
			}
		})
	}
}
