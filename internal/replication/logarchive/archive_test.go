package logarchive

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const testGroup = "ledger-1"

// startArchive returns an archive in which the leader of term 2 has appended entries 1 and 2, and its last response.
func startArchive(t *testing.T) (*Archive, *pb.ArchiveResponse) {
	t.Helper()
	store, err := archivestore.Open(archivestore.Options{FS: vfs.NewMem(), Directory: "archive", Now: time.Now})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	archive := New(store, 1, 7)
	sendRequest(t, archive, 0, &pb.ArchiveRequest{Term: 2})
	first := buildAppend(2, 1, "a", "b")
	first.ChainStart = &pb.ArchiveChainStart{Base: &pb.ArchivePosition{}}
	return archive, sendRequest(t, archive, 0, first)
}

func buildAppend(term, firstIndex uint64, contents ...string) *pb.ArchiveRequest {
	request := &pb.ArchiveRequest{Term: term, Entries: &pb.ArchiveEntries{FirstIndex: firstIndex}}
	for _, content := range contents {
		request.Entries.Entries = append(request.Entries.Entries, &pb.ArchiveEntries_Entry{Term: term, Data: []byte(content)})
	}
	return request
}

func sendRequest(t *testing.T, archive *Archive, now time.Duration, request *pb.ArchiveRequest) *pb.ArchiveResponse {
	t.Helper()
	response, err := archive.HandleRequest(now, testGroup, request)
	require.NoError(t, err)
	return response
}

func readCopy(t *testing.T, archive *Archive, last *pb.ArchivePosition) (content string) {
	t.Helper()
	require.NoError(t, archive.SendCopy(testGroup, last, func(part *pb.ArchiveCopyPart) error {
		for _, entry := range part.GetEntries().GetEntries() {
			content += string(entry.Data)
		}
		return nil
	}))
	return content
}

func TestArchiveAppendsOnlyWhatExtendsTheLeadersLog(t *testing.T) {
	t.Parallel()
	repeatedStart := buildAppend(2, 1, "a")
	repeatedStart.ChainStart = &pb.ArchiveChainStart{Base: &pb.ArchivePosition{}}
	for _, testCase := range []struct {
		name            string
		requests        []*pb.ArchiveRequest
		isAppended      bool
		expectedContent string
	}{
		{name: "next entry", requests: []*pb.ArchiveRequest{buildAppend(2, 3, "c")}, isAppended: true, expectedContent: "abc"},
		{name: "repeated prefix", requests: []*pb.ArchiveRequest{buildAppend(2, 1, "a")}, isAppended: true, expectedContent: "ab"},
		{name: "gap", requests: []*pb.ArchiveRequest{buildAppend(2, 4, "d")}, expectedContent: "ab"},
		{name: "earlier term", requests: []*pb.ArchiveRequest{{Term: 1}, buildAppend(1, 1, "x")}, expectedContent: "ab"},
		{name: "later term without a probe", requests: []*pb.ArchiveRequest{buildAppend(3, 1, "x")}, expectedContent: "ab"},
		{name: "later term after an uncompared entry", requests: []*pb.ArchiveRequest{{Term: 3}, buildAppend(3, 3, "x")}, expectedContent: "ab"},
		{name: "later term", requests: []*pb.ArchiveRequest{{Term: 3}, buildAppend(3, 1, "x")}, isAppended: true, expectedContent: "x"},
		{name: "repeated start of the chain", requests: []*pb.ArchiveRequest{repeatedStart}, expectedContent: "ab"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			archive, response := startArchive(t)
			for _, request := range testCase.requests {
				response = sendRequest(t, archive, 0, request)
			}
			if content := readCopy(t, archive, nil); response.IsAppended != testCase.isAppended || content != testCase.expectedContent {
				t.Errorf("is_appended=%t and content=%q, expected %t and %q",
					response.IsAppended, content, testCase.isAppended, testCase.expectedContent)
			}
		})
	}
}

func TestArchiveSendsOnlyALaterCopy(t *testing.T) {
	t.Parallel()
	archive, _ := startArchive(t)
	for last, expected := range map[*pb.ArchivePosition]string{
		{Term: 1, Index: 9}: "ab", {Term: 2, Index: 1}: "ab", {Term: 2, Index: 2}: "", {Term: 3, Index: 1}: "",
	} {
		if actual := readCopy(t, archive, last); actual != expected {
			t.Errorf("the copy after last=%v is %q, expected %q", last, actual, expected)
		}
	}
}

func TestLeaseCountsFromTheIssueOfItsToken(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                  string
		incarnationOffset     uint64
		returnedAt, checkedAt time.Duration
		isAttached            bool
	}{
		{name: "before the end", returnedAt: leaseDuration / 2, checkedAt: leaseDuration - 1, isAttached: true},
		{name: "at the end", returnedAt: leaseDuration / 2, checkedAt: leaseDuration},
		{name: "returned late", returnedAt: leaseDuration, checkedAt: leaseDuration},
		{name: "token of another process", incarnationOffset: 1},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			archive, response := startArchive(t)
			renewal := buildAppend(2, 3, "c")
			renewal.LeaseToken = response.LeaseToken
			renewal.LeaseToken.Incarnation += testCase.incarnationOffset
			sendRequest(t, archive, testCase.returnedAt, renewal)
			_, err := archive.HandleRequest(testCase.checkedAt, "ledger-2", &pb.ArchiveRequest{Term: 1})
			require.NoError(t, err)
			if actual := archive.store.GetGroup(testGroup).IsAttached; actual != testCase.isAttached {
				t.Errorf("is_attached=%t, expected %t", actual, testCase.isAttached)
			}
		})
	}
}

func TestLeaseIsConfirmedByALaterTokenOrEndsWithoutARequest(t *testing.T) {
	t.Parallel()
	const since = leaseDuration / 4
	for _, isRenewed := range []bool{true, false} {
		archive, response := startArchive(t)
		requireCheck := func(now time.Duration, expected bool) {
			t.Helper()
			if actual, err := archive.CheckLeases(now, since); err != nil || actual != expected {
				t.Fatalf("is_renewed=%t: CheckLeases at now=%s = %t, %v; expected %t", isRenewed, now, actual, err, expected)
			}
		}
		renewal := buildAppend(2, 3, "c")
		renewal.LeaseToken = response.LeaseToken
		response = sendRequest(t, archive, since, renewal)
		requireCheck(since, false)
		if isRenewed {
			renewal = buildAppend(2, 4, "d")
			renewal.LeaseToken = response.LeaseToken
			sendRequest(t, archive, since+1, renewal)
		}
		requireCheck(leaseDuration-1, isRenewed)
		requireCheck(leaseDuration, true)
		if actual := archive.store.GetGroup(testGroup).IsAttached; actual != isRenewed {
			t.Errorf("is_renewed=%t: is_attached=%t", isRenewed, actual)
		}
	}
}

func TestCopyReportsWhetherTheGroupWasAttachedUntilItsLastRequest(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                             string
		isNeverAttached                  bool
		probedAppliedIndex               uint64
		isReattached, isExpectedAttached bool
	}{
		{name: "silent group", isExpectedAttached: true},
		{name: "leader without a quorum", probedAppliedIndex: 3, isExpectedAttached: true},
		{name: "never attached", isNeverAttached: true},
		{name: "detached leader", probedAppliedIndex: 4},
		{name: "attached again", probedAppliedIndex: 4, isReattached: true, isExpectedAttached: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			const endTime = 3 * leaseDuration
			archive, response := startArchive(t)
			renewal := buildAppend(2, 3, "c")
			if !testCase.isNeverAttached {
				renewal.LeaseToken = response.LeaseToken
			}
			sendRequest(t, archive, 0, renewal)
			if testCase.probedAppliedIndex != 0 {
				response = sendRequest(t, archive, endTime, &pb.ArchiveRequest{Term: 2, AppliedIndex: testCase.probedAppliedIndex})
			}
			if testCase.isReattached {
				renewal = buildAppend(2, 1, "a", "b", "c", "d")
				renewal.LeaseToken = response.LeaseToken
				sendRequest(t, archive, endTime, renewal)
			}
			wasAttached := false
			require.NoError(t, archive.SendCopy(testGroup, nil, func(part *pb.ArchiveCopyPart) error {
				wasAttached = wasAttached || part.GetHeader().GetWasAttached()
				return nil
			}))
			if wasAttached != testCase.isExpectedAttached {
				t.Errorf("was_attached=%t, expected %t", wasAttached, testCase.isExpectedAttached)
			}
		})
	}
}

func TestStoppedArchiveAppendsNothing(t *testing.T) {
	t.Parallel()
	archive, _ := startArchive(t)
	archive.Stop()
	if _, err := archive.HandleRequest(0, testGroup, buildAppend(2, 3, "c")); !errors.Is(err, ErrStopped) {
		t.Errorf("HandleRequest returned err=%v, expected %v", err, ErrStopped)
	}
}
