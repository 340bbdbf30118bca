package core

import (
	"testing"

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
