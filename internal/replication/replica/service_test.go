package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

var errEnoughRecords = errors.New("enough records")

func TestQueryReflectsAcknowledgedCommands(t *testing.T) {
	t.Parallel()
	g := startGroup(t, func(config *Config) { config.CommitDelay = 5 * time.Millisecond })
	for index := range 20 {
		key := fmt.Sprint("key", index)
		expected := g.addKey(key)
		if index == 10 {
			leader, _ := g.waitForLeader()
			g.killMember(leader)
		}
		response, err := g.client.Query(t.Context(), []byte(key), Linearizable)
		requireNoError(t, err)
		if ordinal := binary.BigEndian.Uint64(response); ordinal != expected {
			t.Fatalf("Query(%q) = %d, expected %d", key, ordinal, expected)
		}
	}
	var rejection *pb.Error
	if _, err := g.client.Query(t.Context(), nil, Linearizable); !errors.As(err, &rejection) {
		t.Errorf("Query(nil) = %v, expected the state machine's *pb.Error", err)
	}
}

func TestOnlyStaleQueriesAreAnsweredWithoutQuorum(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("key")
	_, followers := g.waitForLeader()
	g.killMember(followers[0])
	g.killMember(followers[1])

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := g.client.Query(ctx, []byte("key"), Linearizable); !errors.Is(err, ErrUnavailable) {
		t.Errorf("linearizable Query = %v, expected ErrUnavailable", err)
	}
	waitUntil(t, "the leader to step down", func() bool { return !g.client.HasLeader() })
	response, err := g.client.Query(t.Context(), []byte("key"), Stale)
	requireNoError(t, err)
	if ordinal := binary.BigEndian.Uint64(response); ordinal != 1 {
		t.Errorf("stale Query = %d, expected 1", ordinal)
	}

	client := NewClient(ClientConfig{
		Members: g.dialMembers(Caller{Role: machine.RoleGateway}), SubmitTimeout: 50 * time.Millisecond,
	})
	defer client.Close()
	if _, err := client.Execute(t.Context(), []byte("other"), PriorityHigh); !errors.Is(err, ErrUnavailable) {
		t.Errorf("Execute = %v, expected ErrUnavailable", err)
	}
}

func TestSubscriptionDeliversEachRecordOnceAcrossFailover(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	g := startGroup(t, useSmallSnapshots)
	var keys []string
	var lastCursor uint64
	var lastTimeMS int64
	var subscriber sync.WaitGroup
	subscriber.Go(func() {
		err := g.client.Subscribe(t.Context(), machine.StreamEvents, 0,
			func(cursor uint64, timeMS int64, record []byte) error {
				if cursor < lastCursor || timeMS < lastTimeMS {
					return fmt.Errorf("cursor=%d, time_ms=%d follow cursor=%d, time_ms=%d",
						cursor, timeMS, lastCursor, lastTimeMS)
				}
				lastCursor, lastTimeMS = cursor, timeMS
				keys = append(keys, strings.Fields(string(record))...)
				if len(record) == 0 && len(keys) > 0 && keys[len(keys)-1] == "last" {
					return errEnoughRecords
				}
				return nil
			})
		if !errors.Is(err, errEnoughRecords) {
			t.Errorf("Subscribe = %v, expected the handler's error after a final heartbeat", err)
		}
	})
	load := g.startLoad()
	load.waitForProgress(500)
	leader, _ := g.waitForLeader()
	g.killMember(leader)
	load.waitForProgress(500)
	load.finishLoad()
	subscriber.Wait()
	for key, ordinal := range load.acknowledged {
		if int(ordinal) > len(keys) || keys[ordinal-1] != key {
			t.Fatalf("the stream of %d keys lacks key=%q at ordinal=%d", len(keys), key, ordinal)
		}
	}
}

func TestSubscriptionStartsAtTipAndRefusesExpiredCursor(t *testing.T) {
	t.Parallel()
	g := startGroup(t, func(config *Config) { config.Retention = 50 * time.Millisecond })
	g.addKey("old")
	stopAtFirstRecord := func(_ uint64, _ int64, record []byte) error {
		return fmt.Errorf("%w: %q", errEnoughRecords, record)
	}
	err := g.client.Subscribe(t.Context(), machine.StreamEvents, CursorTip, stopAtFirstRecord)
	if err.Error() != `enough records: ""` {
		t.Errorf("Subscribe(CursorTip) = %v, expected a heartbeat first", err)
	}
	err = g.client.Subscribe(t.Context(), machine.StreamEvents, 1<<40, stopAtFirstRecord)
	if !errors.Is(err, machine.ErrCursorExpired) {
		t.Errorf("Subscribe beyond the log = %v, expected ErrCursorExpired", err)
	}
	waitUntil(t, "the record to expire", func() bool {
		return errors.Is(g.client.Subscribe(t.Context(), machine.StreamEvents, 0, stopAtFirstRecord),
			machine.ErrCursorExpired)
	})
}

func TestConfidentialCallsAreRefusedToOtherRoles(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	calls := map[string]func(member pb.GroupServiceClient) error{
		"Exchange": func(member pb.GroupServiceClient) error {
			stream, err := member.Exchange(t.Context())
			requireNoError(t, err)
			_, err = stream.CloseAndRecv()
			return err
		},
		"InstallSnapshot": func(member pb.GroupServiceClient) error {
			stream, err := member.InstallSnapshot(t.Context())
			requireNoError(t, err)
			_, err = stream.CloseAndRecv()
			return err
		},
		"ExportSnapshot": func(member pb.GroupServiceClient) error {
			stream, err := member.ExportSnapshot(t.Context(), &pb.GroupEmpty{})
			requireNoError(t, err)
			return copyChunks(io.Discard, stream)
		},
	}
	for _, caller := range []Caller{
		{Role: machine.RoleGateway}, {Role: machine.RoleLedger, Group: "group-2"}, {Group: testGroupName},
	} {
		for name, call := range calls {
			err := call(pb.NewGroupServiceClient(g.dialMembers(caller)[0]))
			if status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s by %+v = %v, expected PermissionDenied", name, caller, err)
			}
		}
	}
}

func TestExportedSnapshotRestoresEveryAcknowledgedCommand(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("saved")
	var backup bytes.Buffer
	requireNoError(t, g.newClient(Caller{Role: machine.RoleAdmin}).ExportSnapshot(t.Context(), &backup))
	g.addKey("after the backup")

	for index, member := range g.members {
		g.killMember(member)
		options := storage.Options{Directory: member.directory, Group: testGroupName, Member: uint64(index + 1)}
		requireNoError(t, storage.Quarantine(options))
		store, err := storage.Open(options)
		requireNoError(t, err)
		staged, err := store.ImportSnapshot(bytes.NewReader(backup.Bytes()))
		requireNoError(t, err)
		requireNoError(t, errors.Join(store.InstallSnapshot(staged), store.Close()))
	}
	for _, member := range g.members {
		g.startMember(member)
	}
	if newOrdinal, savedOrdinal := g.addKey("new"), g.addKey("saved"); newOrdinal != 2 || savedOrdinal != 1 {
		t.Errorf("ordinals = %d and %d, expected 2 and 1", newOrdinal, savedOrdinal)
	}
}

func TestPayloadSizeLimit(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	checkPayloadSizeLimit(t, startGroup(t, nil))
}

// Under the race detector, copies of the largest payload stall the whole process for longer than
// defaultElectionTimeout. This test is therefore not parallel, and its leader does not change.
func TestPayloadSizeLimitWithAStableLeader(t *testing.T) {
	checkPayloadSizeLimit(t, startGroup(t, configureStableLeader))
}

func configureStableLeader(config *Config) { config.ElectionTimeout = 20 * time.Second }

func checkPayloadSizeLimit(t *testing.T, g *testGroup) {
	if ordinal := g.addKey(strings.Repeat("x", MaxPayloadBytes)); ordinal != 1 {
		t.Errorf("ordinal = %d, expected 1", ordinal)
	}
	_, err := g.client.Execute(t.Context(), make([]byte, MaxPayloadBytes+1), PriorityNormal)
	if !errors.Is(err, ErrTooLarge) {
		t.Errorf("Execute = %v, expected ErrTooLarge", err)
	}
}

func TestOneWrongWallClockDoesNotMoveTheGroupClock(t *testing.T) {
	t.Parallel()
	const skew = 2 * time.Hour
	g := startGroup(t, func(config *Config) { config.ClockSkew = skew })
	leader, _ := g.waitForLeader()
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		leader.clockOffset.Store(int64(offset))
		earliest := time.Now().Add(skew - time.Second)
		g.addKey(offset.String())
		status := leader.node.GetStatus()
		groupTime := time.UnixMilli(status.GetTimeMs())
		if groupTime.Before(earliest) || groupTime.After(time.Now().Add(skew+time.Second)) {
			t.Errorf("with offset=%s, group time = %s, expected about %s", offset, groupTime, time.Now().Add(skew))
		}
		clockError := time.Duration(status.GetClockErrorMs()) * time.Millisecond
		if clockError.Round(time.Minute) != offset {
			t.Errorf("clock error = %s, expected %s", clockError, offset)
		}
	}
}
