package live

import (
	"context"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestFindCursorAtTimeCrossesRestore(t *testing.T) {
	const backupCursor, firstCursor, tipCursor = 35, 1 << 40, 1<<40 + 30
	records := []record{
		{cursor: 10, timeMS: 100}, {cursor: 20, timeMS: 200}, {cursor: 30, timeMS: 300},
		{cursor: firstCursor + 10, timeMS: 400}, {cursor: firstCursor + 20, timeMS: 500},
	}
	testCases := []struct {
		name              string
		horizonMS, timeMS int64
		expectedCursor    uint64
	}{
		{name: "inside the backup", timeMS: 250, expectedCursor: 20},
		{name: "at the backup's expired records", horizonMS: 150, timeMS: 0, expectedCursor: 10},
		{name: "at the restore", timeMS: 350, expectedCursor: 30},
		{name: "after the restore", timeMS: 450, expectedCursor: firstCursor + 10},
		{name: "whole backup expired", horizonMS: 450, timeMS: 0, expectedCursor: firstCursor + 10},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			follow := func(_ context.Context, afterCursor uint64, fromTip bool, handle func(record) error) error {
				if backupCursor < afterCursor && afterCursor < firstCursor {
					return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, BackupCursor: backupCursor}
				}
				for _, next := range records {
					if fromTip || next.cursor <= afterCursor {
						continue
					} else if next.timeMS < testCase.horizonMS {
						return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED}
					}
					return handle(next)
				}
				return handle(record{cursor: tipCursor, isHeartbeat: true})
			}
			if cursor, err := findCursorAtTime(t.Context(), follow, testCase.timeMS); err != nil ||
				cursor != testCase.expectedCursor {
				t.Errorf("findCursorAtTime(%d) = %d, %v; expected %d", testCase.timeMS, cursor, err,
					testCase.expectedCursor)
			}
		})
	}
}
