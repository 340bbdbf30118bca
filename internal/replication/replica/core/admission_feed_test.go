package core

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

func admitToFeed(g *testGroup, leader *testMember, feed *AdmissionFeed, payloadBytes int) {
	request := machine.Request{Caller: machine.RoleGateway, Payload: make([]byte, payloadBytes)}
	g.requireNoError(leader.core.Submit(g.getInstant(), Command{Request: request, Done: func([]byte, error) {}}))
	feed.AddRequest(request)
}

func TestAdmissionFeedCoversEveryPendingRequest(t *testing.T) {
	t.Parallel()
	testCases := map[string]struct {
		admit               func(g *testGroup, leader *testMember, feed *AdmissionFeed)
		expectedListedCount int
	}{
		"small request": {func(g *testGroup, leader *testMember, feed *AdmissionFeed) { admitToFeed(g, leader, feed, 1) }, 1},
		"large request": {func(g *testGroup, leader *testMember, feed *AdmissionFeed) {
			admitToFeed(g, leader, feed, maxFeedBytes)
		}, 0},
		// Another leader may have applied the same request meanwhile.
		"after a pause": {func(g *testGroup, leader *testMember, feed *AdmissionFeed) {
			g.now += 400 * time.Millisecond
			admitToFeed(g, leader, feed, 1)
		}, 0},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{CommitDelay: 250 * time.Millisecond})
			g.runFor(time.Second)
			leader, followers := g.getRoles()
			if followers[0].core.NewAdmissionFeed(g.getInstant()) != nil {
				t.Error("a follower has opened a feed")
			}
			g.requireNoError(g.submitCommand(leader, []byte("earlier"), false))
			earlierCursor := leader.core.getLastAdmittedCursor()
			feed := leader.core.NewAdmissionFeed(g.getInstant())
			g.runFor(50 * time.Millisecond)
			testCase.admit(g, leader, feed)
			expectedCursor := leader.core.getLastAdmittedCursor()
			if testCase.expectedListedCount > 0 {
				expectedCursor = earlierCursor
			}
			admissions, _ := feed.TakeAdmissions(g.getInstant())
			if len(admissions.Requests) != testCase.expectedListedCount || admissions.UnlistedCursor != expectedCursor {
				t.Errorf("listed_count=%d and unlisted_cursor=%d, expected %d and %d",
					len(admissions.Requests), admissions.UnlistedCursor, testCase.expectedListedCount, expectedCursor)
			}
		})
	}
}
