package storage_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAttachmentIsKeptOnlyForTheSameCopyAndData(t *testing.T) {
	t.Parallel()
	type header = pb.ArchiveCopyPart_Header
	for _, testCase := range []struct {
		name         string
		changeHeader func(*header)
		changeData   func(storage.Options) error
		isExpected   bool
	}{
		{name: "same copy", isExpected: true},
		{name: "later snapshot", changeHeader: func(h *header) { h.SnapshotIndex++ }, isExpected: true},
		{name: "later entry", changeHeader: func(h *header) { h.Last.Index++ }},
		{name: "later append", changeHeader: func(h *header) { h.LastAppendTimeMs++ }},
		{name: "other history", changeHeader: func(h *header) { h.Committed.TermId++ }},
		{name: "quarantined data", changeData: storage.Quarantine},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			options := createOptions(vfs.NewMem())
			mergeAttachment := func(wasAttached bool, changeHeader func(*header)) bool {
				received := &header{
					Committed: &pb.ArchivePosition{Index: 4, Term: 2, TermId: 7}, Last: &pb.ArchivePosition{Index: 5, Term: 2},
					LastAppendTimeMs: 1000, WasAttached: wasAttached,
				}
				if changeHeader != nil {
					changeHeader(received)
				}
				store, err := storage.Open(options)
				requireNoError(t, err)
				requireNoError(t, store.MergeAttachment(received))
				requireNoError(t, store.Close())
				return received.WasAttached
			}
			mergeAttachment(false, nil)
			if mergeAttachment(false, nil) {
				t.Fatal("was_attached=true before any header had it, expected false")
			}
			mergeAttachment(true, nil)
			if testCase.changeData != nil {
				requireNoError(t, testCase.changeData(options))
			}
			if actual := mergeAttachment(false, testCase.changeHeader); actual != testCase.isExpected {
				t.Errorf("was_attached=%t, expected %t", actual, testCase.isExpected)
			}
		})
	}
}
