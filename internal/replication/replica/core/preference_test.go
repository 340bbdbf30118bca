package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cervane/cervane/internal/replication/succession"
)

// siteRoundTrips are those between the sites 0, 1 and 2.
var siteRoundTrips = [3][3]time.Duration{
	{0, 20 * time.Millisecond, 70 * time.Millisecond},
	{20 * time.Millisecond, 0, 80 * time.Millisecond},
	{70 * time.Millisecond, 80 * time.Millisecond, 0},
}

// siteGroup is a testGroup in three sites, which are preferred in ascending order.
type siteGroup struct {
	*testGroup
	// sites has the site of each member.
	sites []int
	// getStall returns the time that a message needs besides half of the round trip, or never to lose it.
	getStall func(fromSite, toSite int) time.Duration
	// links holds the messages from one member to another, which arrive in order.
	links map[[2]uint64][]delayedMessage
	// leaderSites has an element for each change of the leader.
	leaderSites []int
	leader      *testMember
}

type delayedMessage struct {
	Message
	arrivesAt time.Duration
}

func getNoStall(int, int) time.Duration { return 0 }

// startSiteGroup returns a group whose leader is in site 0, and has first been in site 2.
func startSiteGroup(t *testing.T, memberCount int) *siteGroup {
	t.Helper()
	g := &siteGroup{testGroup: startGroup(t, Config{MemberCount: memberCount}), getStall: getNoStall, links: map[[2]uint64][]delayedMessage{}}
	g.leader, _ = g.getRoles()
	otherSites := []int{1, 0, 1, 0}
	for index, m := range g.members {
		site := 2
		if m != g.leader {
			site, otherSites = otherSites[0], otherSites[1:]
		}
		g.sites = append(g.sites, site)
		m.core.config.GetPreference = func() succession.Preference { return succession.Preference{IsEnabled: true, Rank: g.sites[index]} }
	}
	g.observe = g.delayMessage
	// The members forget the round trips that they have measured without delays, also those of answers in flight.
	g.runWithSites(idleInterval, nil)
	for _, m := range g.members {
		for _, other := range m.core.peers {
			other.delay = peerDelay{}
		}
	}
	g.runWithSites(10*time.Second, nil)
	g.expectLeaderSites(0)
	return g
}

func (g *siteGroup) delayMessage(message Message) bool {
	from, to := g.sites[message.From-1], g.sites[message.To-1]
	if stall := g.getStall(from, to); stall != never {
		link := [2]uint64{message.From, message.To}
		g.links[link] = append(g.links[link], delayedMessage{message, g.now + siteRoundTrips[from][to]/2 + stall})
	}
	return false
}

// runWithSites calls beforeStep, unless it is nil, for each member of site 0 before each step.
func (g *siteGroup) runWithSites(duration time.Duration, beforeStep func(m *testMember)) {
	for end := g.now + duration; g.now < end; {
		for index, m := range g.members {
			if beforeStep != nil && g.sites[index] == 0 {
				beforeStep(m)
			}
			for _, sender := range g.members {
				link := [2]uint64{sender.getID(), m.getID()}
				for queue := g.links[link]; len(queue) > 0 && queue[0].arrivesAt <= g.now; queue = g.links[link] {
					m.inbox, g.links[link] = append(m.inbox, queue[0].Message), queue[1:]
				}
			}
		}
		g.runFor(testStep)
		for index, m := range g.members {
			if m != g.leader && m.core.leadership.isReady && m.core.leadership.electedTerm > g.leader.core.leadership.electedTerm {
				g.leader, g.leaderSites = m, append(g.leaderSites, g.sites[index])
			}
		}
	}
}

// expectLeaderSites checks the changes of the leader since its last call.
func (g *siteGroup) expectLeaderSites(expected ...int) {
	g.t.Helper()
	if !slices.Equal(g.leaderSites, expected) {
		g.t.Fatalf("at %s, the leadership has moved to the sites %v, expected %v", g.now, g.leaderSites, expected)
	}
	g.leaderSites = nil
}

// cutLinks returns a getStall that loses the messages between site and each of peerSites while isCut returns true.
func cutLinks(isCut func() bool, site int, peerSites ...int) func(int, int) time.Duration {
	return func(from, to int) time.Duration {
		if isCut() && (from == site && slices.Contains(peerSites, to) || to == site && slices.Contains(peerSites, from)) {
			return never
		}
		return 0
	}
}

func isAlwaysCut() bool { return true }

func runWithEachMemberCount(t *testing.T, test func(g *siteGroup)) {
	t.Parallel()
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			test(startSiteGroup(t, memberCount))
		})
	}
}

func TestSecondSiteWinsTheFirstElectionAndYieldsLater(t *testing.T) {
	// The silence of an idle leader, the stagger behind a member of the lost site, and four round trips of 80 ms.
	const failoverLimit = 2*idleInterval + 60*time.Millisecond + 4*85*time.Millisecond
	runWithEachMemberCount(t, func(g *siteGroup) {
		term, _ := g.leader.core.GetLeadership()
		g.runWithSites(30*time.Second, nil)
		g.getStall = cutLinks(isAlwaysCut, 0, 1, 2)
		g.runWithSites(failoverLimit, nil)
		g.expectLeaderSites(1)
		if actual, _ := g.leader.core.GetLeadership(); actual != term+1 {
			g.t.Errorf("the new leader has term=%d, expected %d", actual, term+1)
		}
		g.runWithSites(5*time.Second, nil)
		g.getStall = getNoStall
		g.runWithSites(succession.MinHoldDown+10*time.Second, nil)
		g.expectLeaderSites(0)
	})
}

func TestFaultyLinkMovesNoLeader(t *testing.T) {
	runWithEachMemberCount(t, func(g *siteGroup) {
		isFlapping := func() bool { return g.now/(2*time.Second)%2 == 0 }
		for _, isCut := range []func() bool{isAlwaysCut, isFlapping} {
			for site := range 3 {
				g.getStall = cutLinks(isCut, site, (site+1)%3)
				g.runWithSites(20*time.Second, nil)
				g.getStall = getNoStall
				g.runWithSites(2*time.Second, nil)
			}
		}
		g.expectLeaderSites()
	})
}

func TestPreferredSiteAtACutLinkGetsNoLeadership(t *testing.T) {
	runWithEachMemberCount(t, func(g *siteGroup) {
		g.getStall = cutLinks(isAlwaysCut, 0, 1, 2)
		g.runWithSites(2*time.Second, nil)
		g.getStall = cutLinks(isAlwaysCut, 0, 2)
		g.runWithSites(30*time.Second, nil)
		g.expectLeaderSites(1)
	})
}

func TestLeadershipLeavesASlowSiteUntilItRecovers(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(g *siteGroup) func(m *testMember){
		"cpu": func(g *siteGroup) func(m *testMember) {
			return func(m *testMember) { m.isPaused = g.now%(203*time.Millisecond) > 10*time.Millisecond }
		},
		"disk": func(g *siteGroup) func(m *testMember) {
			return func(m *testMember) { m.isDiskStalled = g.now%(310*time.Millisecond) > 0 }
		},
		"links": func(g *siteGroup) func(m *testMember) {
			random := rand.New(rand.NewPCG(1, 1))
			g.getStall = func(from, to int) time.Duration {
				if (from == 0) != (to == 0) && random.IntN(100) < 40 {
					return 220 * time.Millisecond
				}
				return 0
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startSiteGroup(t, 3)
			g.runWithSites(90*time.Second, slowDown(g))
			g.expectLeaderSites(1)
			g.getStall = getNoStall
			g.runWithSites(succession.MinSlowHoldDown+10*time.Second, func(m *testMember) { m.isPaused, m.isDiskStalled = false, false })
			g.expectLeaderSites(0)
		})
	}
}

func TestStarvedLeaderMovesWithinThreeStalls(t *testing.T) {
	t.Parallel()
	const period, runTime = 210 * time.Millisecond, 5 * time.Millisecond
	g := startSiteGroup(t, 3)
	startedAt := g.now
	// The election takes two round trips of 80 ms.
	g.runWithSites(3*period+200*time.Millisecond, func(m *testMember) { m.isPaused = (g.now-startedAt)%period < period-runTime })
	g.expectLeaderSites(1)
}

// The leader's first message after a stall arrives during the pre-vote that the stall has caused.
func TestFollowersReplaceALeaderThatResumesOnlyBriefly(t *testing.T) {
	t.Parallel()
	g := startSiteGroup(t, 3)
	isStalled := true
	g.getStall = cutLinks(func() bool { return isStalled }, 0, 1, 2)
	for !slices.ContainsFunc(g.members, func(m *testMember) bool { return m.core.state.RaftState == raft.StatePreCandidate }) {
		g.runWithSites(testStep, nil)
	}
	isStalled = false
	g.leader.core.callRaft(g.leader.core.raft.Tick)
	g.runWithSites(20*time.Millisecond, nil)
	isStalled = true
	// This is less than another timeout and an election.
	g.runWithSites(testElectionTimeout*2/3, nil)
	g.expectLeaderSites(1)
}

func TestSingleStallsMoveNoLeader(t *testing.T) {
	t.Parallel()
	g := startSiteGroup(t, 3)
	g.runWithSites(20*time.Second, func(m *testMember) { m.isPaused = g.now%(1300*time.Millisecond) < 160*time.Millisecond })
	g.expectLeaderSites()
}

func TestSiteThatKeepsFailingIsHeldDown(t *testing.T) {
	t.Parallel()
	g := startSiteGroup(t, 3)
	// Without a hold-down, each of the 20 periods would have two changes.
	const periodCount, period = 20, 15 * time.Second
	g.getStall = cutLinks(func() bool { return g.now%period < 3*time.Second }, 0, 1, 2)
	g.runWithSites(periodCount*period, nil)
	if len(g.leaderSites) > 10 || slices.Contains(g.leaderSites, 2) {
		t.Errorf("the leadership has moved to the sites %v, expected at most 10 moves, and none to site 2", g.leaderSites)
	}
}

// Members have different silence timeouts after a fault, which can cancel their stagger.
func TestCrossingCampaignsDoNotSplitTheVotes(t *testing.T) {
	t.Parallel()
	for offset := -60 * time.Millisecond; offset <= 60*time.Millisecond; offset += 15 * time.Millisecond {
		g := startSiteGroup(t, 3)
		term, _ := g.leader.core.GetLeadership()
		g.getStall = cutLinks(isAlwaysCut, 0, 1, 2)
		g.runWithSites(100*time.Millisecond, nil)
		for index, m := range g.members {
			m.core.election.campaignAt = g.now + testElectionTimeout + offset*time.Duration(g.sites[index]-1)
		}
		g.runWithSites(2*time.Second, nil)
		if actual, _ := g.leader.core.GetLeadership(); actual != term+1 {
			t.Errorf("with offset=%s, the leader has term=%d, expected %d", offset, actual, term+1)
		}
	}
}
