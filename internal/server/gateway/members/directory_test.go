package members

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func TestImportOfNamesAboveTheCommandLimitFinishes(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	directory := &Directory{Host: grouptest.StartRegistryGroup(t)}
	// NFKD expands U+FDFA from 3 bytes to 33. No later name has smaller keys than the first.
	newName := func(index int) string { return fmt.Sprint(index, strings.Repeat("\ufdfa", 40)) }
	names := make([]string, replica.MaxPayloadBytes/newMemberName(newName(0)).SizeVT()+1)
	for index := range names {
		names[index] = newName(index)
	}
	if err := directory.importNames(t.Context(), new(Cache), names); err != nil {
		t.Fatal(err)
	}
	lookup := &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: uint32(len(names))}
	result, err := directory.ExecuteQuery(t.Context(), &pb.RegistryQuery{Kind: lookup})
	if err != nil || int(result.MemberCount) != len(names) {
		t.Errorf("member_count=%d and error=%v, expected %d and none", result.GetMemberCount(), err, len(names))
	}
}

func TestLookalikeKeysWaitForTheCallersSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &Directory{Host: &groupclient.NewShard(0, nil).Group, keySlots: concurrent.NewKeyedSemaphore(1)}
		busy, other := &access.Caller{Claims: auth.Claims{Subject: "busy"}}, &access.Caller{Claims: auth.Claims{Subject: "other"}}
		_, err := directory.keySlots.AcquireSlot(t.Context(), busy.GetShareKey())
		require.NoError(t, err)
		for _, client := range []*access.Caller{busy, other} {
			ctx, cancel := context.WithTimeout(access.WithCaller(t.Context(), client), time.Second)
			defer cancel()
			if _, err := directory.buildMemberNames(ctx, []string{"name"}); (err != nil) != (client == busy) {
				t.Errorf("subject=%q has error=%v, expected one only without a free slot", client.Claims.Subject, err)
			}
		}
	})
}

func TestFullRegistryIsAFinalErrorThatNamesTheLimit(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		isFull, expectsRetry bool
		version              uint8
	}{
		{isFull: true, version: machine.VersionFinalLimits},
		{isFull: true, version: machine.VersionFinalLimits - 1, expectsRetry: true},
		{version: machine.VersionFinalLimits, expectsRetry: true},
	} {
		err := newMemberLimitError(newAddition("alice"), Match{isFull: testCase.isFull}, testCase.version)
		if err.Retryable != testCase.expectsRetry || !strings.Contains(err.Message, "maximum of 5000000 members") {
			t.Errorf("%+v has error={%v}", testCase, err)
		}
	}
}
