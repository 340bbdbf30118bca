package recovery

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerHeaderReader stands for a ledger of which only the header, the first field of its snapshot, is read.
type ledgerHeaderReader struct {
	machine.StateMachine
	header pb.LedgerSnapshotHeader
}

func (r *ledgerHeaderReader) Restore(reader io.Reader) error {
	buffered := bufio.NewReader(reader)
	// This skips the field's tag.
	if _, err := binary.ReadUvarint(buffered); err != nil {
		return err
	}
	return protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(buffered, &r.header)
}

func readDayState(ledger *storage.Store) (*pb.DayState, error) {
	var reader ledgerHeaderReader
	_, err := loadSnapshot(ledger, &reader)
	return reader.header.Days, err
}

// findOpenBusinessDate returns the date after the last one that all of its ledgers have cut off, or 0 if there is none.
func findOpenBusinessDate(states []*pb.DayState) uint32 {
	for _, day := range slices.Backward((&closing.Calendar{States: states}).ListDays()) {
		if day.Phase >= pb.DayCutOff {
			// ListDays has formatted the date.
			date, _ := swap.ParseDate("date", day.Date)
			return date + 1
		}
	}
	return 0
}

// shardEditor stands for a coordinator whose snapshot is modified.
type shardEditor struct {
	machine.StateMachine
	snapshot pb.CoordinatorSnapshot
}

func (e *shardEditor) Restore(reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	return e.snapshot.UnmarshalVT(encoded)
}

func (e *shardEditor) Snapshot() func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(pb.Encode(&e.snapshot))
		return err
	}
}

// limitBusinessDate undoes in a shard a cut-off that a ledger's snapshot lacks, because a cycle after maxDate could fund
// a transfer of the open day. Release 0.3.0 could capture a shard after a close, and the ledgers before it.
func limitBusinessDate(shard *storage.Store, maxDate uint32) error {
	var editor shardEditor
	applier, err := loadSnapshot(shard, registry.NewHost(&editor))
	if err != nil || editor.snapshot.BusinessDate <= maxDate {
		return err
	}
	editor.snapshot.BusinessDate = maxDate
	return applier.BeginSnapshot()()
}

// limitBusinessDates applies limitBusinessDate to every shard of a backup of format 2.
func (s *replayedState) limitBusinessDates() error {
	var states []*pb.DayState
	// The ledgers precede the shards.
	for _, group := range s.groups {
		var err error
		if group.id.Role == config.RoleLedger {
			states = append(states, nil)
			states[len(states)-1], err = readDayState(group.store)
		} else {
			err = limitBusinessDate(group.store, findOpenBusinessDate(states))
		}
		if err != nil {
			return fmt.Errorf("read the business date of %s: %w", group.id.GetGroupName(), err)
		}
	}
	return nil
}

// loadSnapshot restores state from the latest snapshot in store, which must not have format 1.
func loadSnapshot(store *storage.Store, state machine.StateMachine) (*core.Applier, error) {
	return core.NewApplier(core.ApplierConfig{StateMachine: state, MaxVersion: machine.NewestVersion}, store)
}
