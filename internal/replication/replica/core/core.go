package core

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/succession"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// never is a deadline that does not arrive.
	never = time.Duration(math.MaxInt64)

	// A leader ticks, and sends a heartbeat, this many times per election timeout.
	ticksPerElectionTimeout = 6
	// A leader steps down after this many ticks without a quorum. It exceeds the
	// election timeout because stepping down only stops a leader from admitting
	// commands that cannot commit, whereas a false alarm costs an election.
	checkQuorumTicks = 10

	maxAppendBytes      = 1 << 20
	maxInflightMessages = 512
	maxInflightBytes    = 16 << 20
	// maxApplyingBytes bounds the committed entries in memory. They include
	// those that wait out the commit delay.
	maxApplyingBytes = 64 << 20
)

// Core is one member of a group. It is not safe for concurrent use.
type Core struct {
	config Config
	store  *storage.Store
	raft   *raft.RawNode
	random *rand.Rand
	now    Instant
	output Output
	// err is the storage failure that ended the Core.
	err error

	// These fields mirror Raft as of its last Ready. last covers entries that
	// are not durable yet.
	state      raft.SoftState
	hardState  *raftpb.HardState
	last       logPosition
	terms      termLog
	termStarts termStartLog

	// initial is the value of applied at the member's start.
	initial, applied Position
	// incoming is the snapshot that ReceiveSnapshot is offering to Raft.
	incoming *storage.StagedSnapshot

	peers      []*peer
	fence      fence
	exclusions exclusionLog
	election   election
	leadership leadership
	preference preference
	delayMeter delayMeter
	batcher    batcher
	pipeline   pipeline
	reads      reads
	progress   progress
	backlog    backlog
	settings   settingsState
	digests    digestState
	loss       lossEvidence
	voting     votingState
	restartGap restartGap
	archive    archiveLink
	lease      archiveLease
	// lateCommits are the saved commits of late witnesses that the member's log lacks.
	lateCommits []*lateCommit
	// witnessedTerms holds, by term ID, the last witnessed commit of each term that has yet to be compared.
	witnessedTerms map[uint64]CommitBound

	clock              SteadyClock
	isClockInitialized bool
}

// peer is what a member knows about another member.
type peer struct {
	id uint64
	// wallOffset estimates the peer's wall clock less this member's monotonic clock.
	wallOffset    time.Duration
	hasWallOffset bool
	// hasInitializedClock is true once wallOffset stems from a clock that the peer has set from its survey.
	hasInitializedClock bool
	// incarnation is that of the peer's latest answer.
	incarnation uint64
	// recordID is the peer's element of VotingRecord.PeerRecordIDs.
	recordID uint64
	// sealedRecordID is the last recordID that a Seal has ended.
	sealedRecordID uint64
	// confirmedRecordAt is the time of the peer's last confirmation of this member's record, or 0.
	confirmedRecordAt time.Duration
	// isRecordCovered is the result of hasRecordedLog for the peer's last question.
	isRecordCovered bool
	// answer is the peer's answer in the fence's current survey.
	answer *pb.MemberReport
	// initialSettings are those of the peer's configuration, or nil if it has applied the group's.
	initialSettings *pb.GroupSettings
	// maxVersion is the newest state-machine version that the peer supports, or 0 until it answers.
	maxVersion uint8
	digest     peerDigest
	// conflict is nil unless an append of the peer has contradicted this member's log.
	conflict *logConflict
	peerBacklog
	// confirmedAt is the time of the last question that the peer has answered after its survey, in this member's term.
	confirmedAt time.Duration

	// answeredAt is the time of the peer's last answer, or of the replica's start.
	answeredAt time.Duration
	skipState
	delay     peerDelay
	candidate succession.Candidate

	lastHeardAt  time.Duration
	lastAppendAt time.Duration
	nextProbeAt  time.Duration
	// offeredCommit is the highest commit index of an append that Raft has
	// addressed to the peer.
	offeredCommit uint64
}

func newPeer(id uint64, memberCount int, now time.Duration) *peer {
	other := &peer{id: id, answeredAt: now}
	if memberCount >= minSkippingMemberCount {
		// An earlier process may have been skipping it. Every question of this one counts.
		other.startSkipping(now - 1)
	}
	return other
}

// New returns a fenced member. applied is the position of a new Applier on store.
func New(config Config, store *storage.Store, applied Position, now Instant) (*Core, error) {
	var seed [24]byte
	if _, err := io.ReadFull(config.Entropy, seed[:]); err != nil {
		return nil, fmt.Errorf("read entropy: %w", err)
	}
	raftStorage := &raftStorage{store: store, memberCount: config.MemberCount}
	last, err := raftStorage.getLastPosition()
	if err != nil {
		return nil, err
	}
	c := &Core{
		config:    config,
		store:     store,
		random:    rand.New(rand.NewPCG(binary.LittleEndian.Uint64(seed[:]), binary.LittleEndian.Uint64(seed[8:]))),
		now:       now,
		hardState: raftStorage.getHardState(),
		last:      last,
		terms:     termLog{{term: applied.Term, index: applied.Index}},
		initial:   applied,
		applied:   applied,
		progress:  newProgress(now.Monotonic),
		settings:  newSettingsState(config),
		loss:      lossEvidence{saved: config.SavedCommit, acceptedTimeMS: config.AcceptedTimeMS},

		witnessedTerms: map[uint64]CommitBound{},
		clock:          NewSteadyClock(Instant{now.Monotonic, cmp.Or(config.SteadyTime, now.Wall)}),
	}
	c.loss.addCommitBound(config.Committed.dropIfSuperseded(last.term))
	c.restartGap = restartGap{
		index: applied.Index, startTerm: applied.Term, startMS: applied.TimeMS, memberStartedAt: now.Monotonic,
	}
	for id := uint64(1); id <= uint64(config.MemberCount); id++ {
		if id != config.MemberID {
			c.peers = append(c.peers, newPeer(id, config.MemberCount, now.Monotonic))
		}
	}
	if err := c.loadExclusions(); err != nil {
		return nil, err
	}
	incarnation := binary.LittleEndian.Uint64(seed[16:]) | 1
	c.restoreVotingRecord(incarnation)
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        config.MemberID,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage,
		Applied:                   applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{config.Logger},
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft: %w", err)
	}
	c.pipeline.earliestDueAt = now.Monotonic + c.getCommitDelay()
	c.startArchiveLease()
	c.restoreLeaseHolder()
	c.postponeElection()
	c.startFence(incarnation)
	return c, nil
}

// Receive handles a message from a peer.
func (c *Core) Receive(now Instant, message Message) {
	c.now = now
	sender := c.getPeer(message.From)
	if sender == nil {
		return
	}
	switch {
	case message.Report != nil:
		c.receiveReport(sender, message.Report)
	case message.Raft.GetFrom() == sender.id && isPeerMessageType(message.Raft.GetType()):
		c.receiveRaft(sender, message.Raft)
	}
}

// isPeerMessageType excludes local types, forwarded requests, which no member
// sends, and MsgSnap, which is meaningless without its data.
func isPeerMessageType(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}

func (c *Core) receiveRaft(sender *peer, message *raftpb.Message) {
	if !c.passesFence(message) || c.detectClosedTerm(sender, message) || c.detectReplacedCommit(message) ||
		c.detectLogConflict(sender, message) || c.isAcknowledgementBeyondLog(message) {
		return
	}
	sender.lastHeardAt = c.now.Monotonic
	if message.GetType() == raftpb.MsgApp {
		c.backlog.observeAppend(c.now.Monotonic, message)
	}
	c.lease.observeCommitIndex(message)
	c.observeForElection(message)
	if !c.isRepeatedProbeRequest(sender, message) && !c.isCrossingPreVote(sender, message) {
		c.stepRaft(message)
	}
}

// ReportUnreachable tells Raft that messages to the peer were discarded.
func (c *Core) ReportUnreachable(now Instant, peerID uint64) {
	c.now = now
	c.callRaft(func() { c.raft.ReportUnreachable(peerID) })
}

// Advance runs what is due at now and returns the work that has accumulated.
// After an error the member must stop.
func (c *Core) Advance(now Instant) (Output, error) {
	c.now = now
	c.updateClock()
	c.drainRaft()
	c.observeLeaderPause()
	c.handOverIfStarved()
	c.updateProgress()
	c.updateThrottling()
	c.askPeers()
	if c.fence.startDelay == delayForTimeSource {
		c.evaluateSurvey()
	}
	c.runElectionTimer()
	c.drainRaft()
	c.proposeReadmission()
	c.observeLag()
	c.proposeBatches()
	// An idle entry that is due with the tick makes its heartbeats redundant.
	c.drainRaft()
	c.runLeaderTimer()
	c.issueReads()
	c.drainRaft()
	c.advanceArchive()
	c.releaseEntries()
	c.releaseReads()
	output := c.output
	c.output = Output{}
	return output, c.err
}

// GetDeadline returns the monotonic time of the next Advance if no input comes first.
func (c *Core) GetDeadline() time.Duration {
	return min(c.fence.nextQuestionAt, c.getElectionDeadline(), c.getLeaderDeadline(),
		c.getBatchDeadline(), c.getReleaseDeadline())
}

// GetStatus returns the member's view of itself.
func (c *Core) GetStatus(now Instant) *pb.MemberStatus {
	c.now = now
	role := pb.MemberRole_MEMBER_ROLE_CANDIDATE
	switch {
	case c.leadership.isReady:
		role = pb.MemberRole_MEMBER_ROLE_LEADER
	case c.leadership.isLeading:
		role = pb.MemberRole_MEMBER_ROLE_LEADER_ELECT
	case c.state.RaftState == raft.StateFollower:
		role = pb.MemberRole_MEMBER_ROLE_FOLLOWER
	}
	return &pb.MemberStatus{
		MemberId:            c.config.MemberID,
		Role:                role,
		Term:                c.hardState.GetTerm(),
		LeaderId:            c.state.Lead,
		Fenced:              c.IsFenced(),
		AwaitedMemberIds:    c.selectAwaited().listIDs(),
		ReplacedMemberIds:   (c.selectAwaited() & c.selectReplaced()).listIDs(),
		AwaitedWrites:       c.getAwaitedWrites(),
		AwaitsPredecessor:   c.awaitsPredecessor(),
		AwaitsArchive:       c.AwaitsArchive(),
		AwaitsTimeSource:    c.AwaitsTimeSource(),
		DependsOnProvenCopy: c.IsFenced() && c.dependsOnProvenCopy(),
		LastTerm:            c.last.term,
		LastIndex:           c.last.index,
		CommitIndex:         c.hardState.GetCommit(),
		AppliedIndex:        c.applied.Index,
		SnapshotIndex:       c.store.GetSnapshotMetadata().GetIndex(),
		TimeMs:              c.applied.TimeMS,
		ClockErrorMs:        (now.Wall - c.getMedianWallTime()).Milliseconds(),
		DelayNs:             int64(c.delayMeter.delay),
		PendingBytes:        uint64(c.batcher.costs.total.pendingBytes),
		Settings:            c.applied.Settings,
		Version:             uint32(c.applied.Version),
		DigestMismatchCount: c.digests.mismatchCount,
		DataLoss:            c.getDataLoss(),
		Archive:             c.getArchiveStatus(),
		AcceptedLosses:      c.listAcceptedLosses(),
	}
}

func (c *Core) getPeer(id uint64) *peer {
	for _, candidate := range c.peers {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

// Close returns the tasks of every unanswered command and read that is not in
// an Output yet. The driver calls their Fail method, and the Core no further.
func (c *Core) Close() []Task {
	c.failCommands()
	c.failReads()
	return c.output.Tasks
}
