package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/succession"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxSuccessorWait bounds the backlog of a candidate. A follower releases the entries of up to maxProposalWait at once.
const maxSuccessorWait = 2 * maxProposalWait

// preference is the member's part in package succession.
type preference struct {
	succession.Preference
	holdDown   succession.HoldDown
	starvation succession.StarvationDetector
	// reason is that of the transfer that started at transferredAt. It explains a loss within one round.
	reason        succession.Reason
	transferredAt time.Duration
}

func (p *preference) observeLeadership(now time.Duration, isLeading bool) {
	switch {
	case isLeading:
		p.holdDown.ObserveGain(now)
	case now-p.transferredAt < unfencedQuestionInterval:
		p.holdDown.ObserveLoss(now, p.reason)
	default:
		p.holdDown.ObserveLoss(now, succession.ReasonNone)
	}
}

func (c *Core) describeCandidacy() *pb.Candidacy {
	if !c.preference.IsEnabled {
		return nil
	}
	m, holdDown := &c.delayMeter, &c.preference.holdDown
	candidacy := &pb.Candidacy{
		Rank: uint32(c.preference.Rank), DelayNs: int64(m.delay), ReachedCount: uint32(m.reachedCount),
		BacklogNs: int64(m.applyWait), BusyShare: float32(m.busyShare),
	}
	if c.config.Driver != nil {
		candidacy.DriverBusyShare, candidacy.ProbeShare = float32(m.driverBusyShare), c.config.Driver.GetProbeShare()
	}
	if !c.IsFenced() && !c.leadership.isResigning && c.GetApplyWait(c.now) < maxSuccessorWait && c.CheckProgress(c.now) == nil {
		candidacy.IsEligible = !holdDown.IsRunning(c.now.Monotonic)
		candidacy.TakeoverRoundCount = holdDown.GetTakeoverRoundCount(c.now.Monotonic)
	}
	return candidacy
}

func (c *Core) observeCandidacy(sender *peer, answer *pb.MemberReport) {
	sender.delay.observeAnswer(c.now.Monotonic, time.Duration(answer.GetAskedAtNs()), c.delayMeter.startedAt)
	sender.candidate.Candidacy = answer.GetCandidacy()
}

// updatePreference follows each question.
func (c *Core) updatePreference() {
	roundStartedAt := c.delayMeter.startedAt
	if !c.startDelayRound() || c.config.GetPreference == nil {
		return
	}
	p := &c.preference
	p.Preference = c.config.GetPreference()
	own := c.describeCandidacy()
	if c.needsProbe(own) {
		c.config.Driver.StartProbe()
	}
	if leader := c.getPeer(c.state.Lead); leader != nil {
		p.holdDown.ObserveRound(c.now.Monotonic, own, leader.candidate.Candidacy)
	}
	if c.state.RaftState != raft.StateLeader {
		own = nil
	}
	for _, other := range c.peers {
		other.candidate.IsCurrent = other.answeredAt >= roundStartedAt
		if c.isAbsent(other) {
			other.candidate.Candidacy = nil
		}
	}
	c.transferToCandidate(succession.CountRound(own, c.listCandidates()))
}

func (c *Core) needsProbe(own *pb.Candidacy) bool {
	return c.config.Driver != nil && own != nil && slices.ContainsFunc(c.peers, func(other *peer) bool {
		return succession.NeedsProbe(own, other.candidate.Candidacy) || succession.NeedsProbe(other.candidate.Candidacy, own)
	})
}

func (c *Core) listCandidates() []*succession.Candidate {
	candidates := make([]*succession.Candidate, len(c.peers))
	for index, other := range c.peers {
		candidates[index] = &other.candidate
	}
	return candidates
}

// handOverIfStarved precedes updateProgress. A leader advances at each tick.
func (c *Core) handOverIfStarved() {
	if c.state.RaftState == raft.StateLeader && c.preference.IsEnabled && c.getTickInterval() < succession.MinStall &&
		c.preference.starvation.ObserveInterval(c.progress.advancedAt, c.now.Monotonic) {
		c.transferToCandidate(succession.FindUnstarvedCandidate(c.listCandidates()))
		// Raft would wait for the successor's acknowledgement, and so for the end of another stall. The order of the
		// messages already gives it the whole log.
		c.drainRaft()
		status := c.raft.Status()
		if progress := status.Progress[status.LeadTransferee]; progress.Match < c.last.index && progress.Next > c.last.index {
			c.sendTimeoutNow(status.LeadTransferee)
		}
	}
}

func (c *Core) transferToCandidate(index int, reason succession.Reason) {
	if reason != succession.ReasonNone && c.isResponsive(c.peers[index].id) {
		successor := c.peers[index]
		c.preference.reason, c.preference.transferredAt = reason, c.now.Monotonic
		c.config.Logger.Info("transferring the leadership", "member_id", successor.id, "reason", reason,
			"delay_ms", c.delayMeter.delay.Milliseconds(), "apply_wait_ms", c.delayMeter.applyWait.Milliseconds(),
			"driver_busy_share", c.delayMeter.driverBusyShare)
		// A leader proposes nothing during a transfer, so one that fails is not repeated at once.
		successor.candidate = succession.Candidate{Candidacy: successor.candidate.Candidacy}
		c.callRaft(func() { c.raft.TransferLeader(successor.id) })
	}
}

// getCampaignStagger returns the time by which the member lets others campaign first. They lose their leader at the
// same moment, so random delays would have to be ten times longer to make a tie as rare.
//
// On separate machines, members of preferred sites go first. Each one that may be running is given a round trip,
// because a pre-vote that starts sooner can pass too, and the two candidates then split the votes.
func (c *Core) getCampaignStagger() (stagger time.Duration) {
	if !c.preference.IsEnabled {
		return time.Duration(c.getCampaignRank(c.config.MemberID)) * campaignStagger
	}
	for _, other := range c.peers {
		if other.id != c.election.leaderID && !c.isAbsent(other) && c.campaignsEarlier(other) {
			stagger += c.getPreVoteDuration(other)
		}
	}
	return stagger
}

// campaignsEarlier reports whether other precedes this member.
func (c *Core) campaignsEarlier(other *peer) bool {
	rankOrder := 0
	if candidacy := other.candidate.Candidacy; candidacy != nil {
		rankOrder = cmp.Compare(int(candidacy.GetRank()), c.preference.Rank)
	}
	return cmp.Or(rankOrder, cmp.Compare(c.getCampaignRank(other.id), c.getCampaignRank(c.config.MemberID))) < 0
}

func (c *Core) getPreVoteDuration(other *peer) time.Duration {
	return campaignStagger + min(other.delay.minRoundTrip, c.config.ElectionTimeout/4)
}

// isCrossingPreVote selects a pre-vote that has crossed this member's own, from a sender that should yield. Granting
// it would make both candidates. The sender's repetition gets an answer if this member's pre-vote fails.
func (c *Core) isCrossingPreVote(sender *peer, message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote && c.preference.IsEnabled && c.state.RaftState == raft.StatePreCandidate &&
		c.now.Monotonic-c.election.preVoteStartedAt < c.getPreVoteDuration(sender) && !c.campaignsEarlier(sender) &&
		c.last.coversLog(logPosition{term: message.GetLogTerm(), index: message.GetIndex()})
}

func (c *Core) isAbsent(other *peer) bool { return c.now.Monotonic-other.answeredAt >= maxProgressAge }

func (c *Core) getCampaignRank(id uint64) uint64 {
	return (id + c.config.CampaignOffset) % uint64(c.config.MemberCount)
}
