package replica

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
)

func newFilledHistory() machine.HistoryReader {
	history := memory.NewHistory()
	for index := range byte(10) {
		history.BeginEntry(uint64(index)+1, 1, 0)
		history.Put([]byte{index}, []byte{1})
		history.Append(machine.StreamEvents, []byte{1})
	}
	return history.GetReader()
}

func TestCancellationStopsScan(t *testing.T) {
	for name, scan := range map[string]func(machine.HistoryReader, func() bool) error{
		"keys": func(history machine.HistoryReader, visit func() bool) error {
			return history.Scan(nil, nil, func(_, _ []byte) bool { return visit() })
		},
		"records": func(history machine.HistoryReader, visit func() bool) error {
			return history.ReadRecords(machine.StreamEvents, 0, func(uint64, []byte) bool { return visit() })
		},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		visitCount := 0
		_, err := runContinuation(ctx, "owner", func(history machine.HistoryReader) ([]byte, error) {
			return nil, scan(history, func() bool { visitCount++; cancel(); return true })
		}, newFilledHistory(), nil)
		if !errors.Is(err, context.Canceled) || visitCount != 1 {
			t.Errorf("scan of %s returned %v after %d visits, expected cancellation after 1", name, err, visitCount)
		}
	}
}

func TestOnlyScansWaitForSlot(t *testing.T) {
	for index := range scanSlotCount {
		holder := &boundedReader{ctx: t.Context(), owner: strconv.Itoa(index)}
		if err := holder.AdmitScan(); err != nil {
			t.Fatal(err)
		}
		defer holder.releaseSlot()
	}
	ctx, cancel := context.WithCancel(t.Context())
	_, err := runContinuation(ctx, "owner", func(history machine.HistoryReader) ([]byte, error) {
		if value, err := history.Get([]byte{1}); value == nil {
			t.Errorf("Get returned no value and %v while every slot was taken", err)
		}
		go cancel()
		return nil, machine.AdmitScan(history)
	}, newFilledHistory(), nil)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("AdmitScan returned %v while every slot was taken, expected it to wait until cancellation", err)
	}
}
