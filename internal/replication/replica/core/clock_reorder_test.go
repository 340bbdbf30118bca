package core

import (
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReorderedAnswerDoesNotInitializeTheClockFromAWrongWallClock(t *testing.T) {
	g := startGroup(t, Config{})
	m := g.startMember(3, g.members[2].disk)
	deliverAnswer := func(senderID uint64, askedAt, wallError time.Duration, isInitialized bool) {
		wallTimeNS := int64(g.getInstant().Wall + wallError)
		m.core.Receive(g.getInstant(), Message{From: senderID, To: 3, Report: &pb.MemberReport{
			IsAnswer: true, IsFenced: true, Incarnation: senderID, AskerIncarnation: m.core.fence.incarnation,
			AskedAtNs: int64(askedAt), LastTerm: m.core.last.term, LastIndex: m.core.last.index,
			WallTimeNs: wallTimeNS, MedianWallTimeNs: wallTimeNS, HasInitializedClock: isInitialized,
		}})
	}
	firstQuestionAt := g.now
	deliverAnswer(1, firstQuestionAt, time.Hour, false)
	deliverAnswer(2, firstQuestionAt, 0, false)
	g.now += testStep
	deliverAnswer(1, g.now, 0, true)
	deliverAnswer(1, firstQuestionAt, time.Hour, false)
	deliverAnswer(2, g.now, 0, false)
	if clockError := m.core.getSteadyTime() - g.getInstant().Wall; !m.core.isClockInitialized || clockError != 0 {
		t.Errorf("is_clock_initialized=%t clock_error=%s, expected true and 0", m.core.isClockInitialized, clockError)
	}
}
