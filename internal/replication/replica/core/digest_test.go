package core

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
)

func computeIDDigest(version uint8, ids ...string) uint64 {
	var history digestingHistory
	history.beginEntry(memory.NewHistory(), 1, version)
	for _, id := range ids {
		history.PutID(machine.NewIDKey('k', "owner", id), machine.IDRecord{})
	}
	return history.getDigest()
}

func TestDigestCoversTheOrderOfUsedIDsOnlyBeforeVersion3(t *testing.T) {
	for version, isOrdered := range map[uint8]bool{2: true, 3: false} {
		digest := computeIDDigest(version, "a", "b")
		if differs := digest != computeIDDigest(version, "b", "a"); differs != isOrdered {
			t.Errorf("version=%d has depends_on_order=%t, expected %t", version, differs, isOrdered)
		}
		if digest == computeIDDigest(version, "a", "c") || digest == computeIDDigest(version, "a") {
			t.Errorf("version=%d has the same digest for other IDs", version)
		}
	}
}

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
