package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

// storeTestRecord returns the configuration of a member that has stored record.
func storeTestRecord(t *testing.T, path string, record core.VotingRecord) Config {
	config := Config{Directory: t.TempDir(), RecordPath: path, Logger: slog.New(slog.DiscardHandler)}
	records := config.openRecordFile()
	requireNoError(t, records.writeRecord(record))
	requireNoError(t, records.closeFile())
	return config
}

func TestRecordIsKeptOnlyIfItIsIntactAndOfThisGroup(t *testing.T) {
	record := core.VotingRecord{ID: 7, Term: 3, LogTerm: 2, LogIndex: 9, Committed: core.CommitBound{TimeMS: 5, Term: 2}}
	for name, testCase := range map[string]struct {
		change   func(config *Config)
		expected core.VotingRecord
	}{
		"unchanged":         {change: func(*Config) {}, expected: record},
		"another directory": {change: func(config *Config) { config.Directory += "-copy" }},
		"restored group":    {change: func(config *Config) { config.Permit = PermitRestore }},
		"wrong bit": {change: func(config *Config) {
			data, err := os.ReadFile(config.RecordPath)
			requireNoError(t, err)
			data[8] ^= 1
			requireNoError(t, os.WriteFile(config.RecordPath, data, 0o600))
		}},
	} {
		config := storeTestRecord(t, filepath.Join(t.TempDir(), RecordPrefix+"1"), record)
		testCase.change(&config)
		records := config.openRecordFile()
		if records.stored != testCase.expected {
			t.Errorf("%s: record = %+v, expected %+v", name, records.stored, testCase.expected)
		}
		requireNoError(t, records.closeFile())
	}
}

func TestRecordKeepsTheIndexOfItsCommitOnlyForItsTerm(t *testing.T) {
	config := storeTestRecord(t, filepath.Join(t.TempDir(), RecordPrefix+"1"), core.VotingRecord{})
	records := config.openRecordFile()
	committed := core.CommitBound{TimeMS: 5, Term: 2, Index: 9}
	requireNoError(t, errors.Join(records.writeReplicaRecord(core.VotingRecord{Committed: committed}), records.closeFile()))
	for _, expected := range []core.CommitBound{committed, {TimeMS: 6, Term: 3}} {
		records = config.openRecordFile()
		if records.stored.Committed != expected {
			t.Errorf("committed=%+v, expected %+v", records.stored.Committed, expected)
		}
		// Release 0.5.0 leaves the payload as it is.
		requireNoError(t, errors.Join(records.writeRecord(core.VotingRecord{Committed: core.CommitBound{TimeMS: 6, Term: 3}}), records.closeFile()))
	}
	if size := binary.Size(recordHeader{}); size != 144 {
		t.Errorf("the header has size=%d, expected the 144 bytes of release 0.5.0", size)
	}
}

func TestOnlyOldRecordsOfDeletedDirectoriesAreRemoved(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		for _, isDeleted := range []bool{false, true} {
			path := filepath.Join(t.TempDir(), RecordPrefix+"1")
			config := storeTestRecord(t, path, core.VotingRecord{ID: 7})
			if isOld {
				requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*abandonedRecordAge)))
			}
			if isDeleted {
				requireNoError(t, os.Remove(config.Directory))
			}
			(&Node{config: config}).removeAbandonedRecords()
			if _, err := os.Stat(path); (err != nil) != (isOld && isDeleted) {
				t.Errorf("is_old=%t and is_deleted=%t: Stat = %v", isOld, isDeleted, err)
			}
		}
	}
}

func TestRecordFileKeepsTheServedTermStart(t *testing.T) {
	recordDirectory := t.TempDir()
	g := startGroup(t, func(config *Config) {
		config.RecordPath = filepath.Join(recordDirectory, fmt.Sprint(RecordPrefix, config.MemberID))
	})
	g.addKey("key")
	node := g.members[0].node
	waitUntil(t, "a term start in the record", func() bool {
		node.coreMutex.Lock()
		defer node.coreMutex.Unlock()
		return node.records.served.ID != 0
	})
	g.killMember(g.members[0])
	config, expected := node.config, node.records.served
	config.Permit = PermitNone
	for range 2 {
		records := config.openRecordFile()
		requireNoError(t, records.closeFile())
		if records.served != expected || records.stored != node.records.stored {
			t.Errorf("served=%v and stored=%v, expected %v and %v", records.served, records.stored, expected, node.records.stored)
		}
	}
}
