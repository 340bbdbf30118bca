package config

import (
	"slices"
	"strings"
	"testing"
)

func TestArchiveCountIsOmittedWithoutAnArchive(t *testing.T) {
	t.Parallel()
	for _, archiveCount := range []int{0, 1, 2} {
		settings := NewStandardSettings()
		settings.ArchiveCount = archiveCount
		values := settings.ListStoredValues()
		isStored := slices.ContainsFunc(values, func(value string) bool { return strings.HasPrefix(value, "archive_count=") })
		_, isInFile := settings.buildTable()["archive_count"]
		if expected := archiveCount > 0; isStored != expected || isInFile != expected {
			t.Errorf("archive_count=%d: isStored=%t and isInFile=%t, expected %t", archiveCount, isStored, isInFile, expected)
		}
		stored, err := NewStandardSettings().WithStoredValues(values)
		if err != nil || stored.ArchiveCount != archiveCount {
			t.Errorf("WithStoredValues returned archive_count=%d and err=%v, expected %d", stored.ArchiveCount, err, archiveCount)
		}
	}
}

func TestGroupsAreDividedAmongArchives(t *testing.T) {
	t.Parallel()
	settings, err := NewSettings("ledger_count=3", "replica_count=1", "archive_count=2")
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, id := range settings.ListNodeIDs() {
		if archiveID, hasArchive := settings.GetArchiveID(id); hasArchive {
			actual = append(actual, id.GetGroupName()+":"+archiveID.String())
		}
	}
	expected := []string{"ledger-1:archive-1", "ledger-2:archive-2", "ledger-3:archive-1", "coordinator-1:archive-2"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the assignment is %v, expected %v", actual, expected)
	}
}
