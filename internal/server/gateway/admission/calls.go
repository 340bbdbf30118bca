package admission

import (
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// Each thread admits referenceCallsPerSecond at referenceLag. The rate falls with the square of the lag, so it settles at
	// what the other work leaves room for.
	referenceCallsPerSecond, referenceLag = 5000, 25 * time.Millisecond
	// The lag shows a call's work only later. These limits for each thread keep what is admitted meanwhile near referenceLag.
	maxCallsPerSecond, maxCallBurst = 7000, 64
	// maxStreamLag admits event streams and connections beyond that rate, so that members get their streams back before
	// others post.
	maxStreamLag = 200 * time.Millisecond
	// This many calls for each thread are admitted at any lag, which other processes or bulk traffic may cause.
	guaranteedCallsPerSecond, guaranteedCallBurst = 100, 2048

	// holdDuration outlasts a garbage collection, and slows down a client that does not back off.
	holdDuration = 600 * time.Millisecond
	// releaseInterval separates the checks of the held calls.
	releaseInterval = 5 * time.Millisecond
	// maxHeldCalls, for each priority, bounds the memory of calls over HTTP to about 200 MiB.
	maxHeldCalls = 10_000
	// A participant with maxPreferredCalls held or in progress has priorityManyCalls. An event stream has it only at
	// maxCallsBesideStream, because it arrives after a gateway's failure together with the calls that failed there.
	maxPreferredCalls, maxCallsBesideStream = 4, 32

	// No call of the backlog is admitted for backlogDelay after another call has waited for maxWaitBesideBacklog. The events
	// of a post follow it by up to a second, so the lag shows too late that the backlog has taken the others' capacity.
	maxWaitBesideBacklog, backlogDelay = 100 * time.Millisecond, time.Second

	// A refusal asks for a pause that grows from minPause to maxPause while those of its kind exceed these rates for each
	// thread. They then take about 5% of its time. One over HTTP costs half as much as a post.
	framedRefusalsPerSecond, httpRefusalsPerSecond = 750, 150
	minPause, maxPause                             = time.Second, 6 * time.Second
	// IsOverloaded is true until the pause has fallen to overloadedPause.
	overloadedPause = 250 * time.Millisecond
)

// The priorities of held calls, from the highest.
const (
	priorityEventStream = iota
	priorityFewCalls
	priorityManyCalls
	priorityBacklog
	priorityCount
)

// CallKind selects a call's priority. Each kind has its own pause, so the refusals of one do not delay another.
type CallKind int

// The kinds of call.
const (
	KindOrdinary CallKind = iota
	KindEventStream
	// KindBacklog is a call that its client has marked as overtaken by a newer one; see contract.BacklogHeader. It gets only
	// the capacity that is left, so new calls are served as soon as their own rate allows.
	KindBacklog
	callKindCount
)

// Call is a participant's call that TryAdmitCall has not admitted.
type Call struct {
	Participant string
	// RunningCount is the number of the participant's calls in progress.
	RunningCount int
	Kind         CallKind
	IsFramed     bool
	// Resume is called once, with nil if the call is admitted. It must not block.
	Resume func(refusal *pb.Error)
}

type heldCall struct {
	Call
	expiresAt time.Time
}

// TryAdmitCall reports whether a call may start at once. Otherwise the caller passes it to HoldCall, unless it is exempt.
// A call of KindBacklog goes to HoldCall directly.
func (c *Controller) TryAdmitCall() bool {
	if c.guaranteedCalls.takeToken() {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.heldCounts) == 0 && c.spendBudgetLocked(c.getLag())
}

// spendBudgetLocked reports whether the rate for lag has room for one more call.
func (c *Controller) spendBudgetLocked(lag time.Duration) bool {
	now, ratio := time.Now(), float64(referenceLag)/float64(max(lag, time.Millisecond))
	earned := min(referenceCallsPerSecond*ratio*ratio, maxCallsPerSecond) * now.Sub(c.budgetUpdatedAt).Seconds()
	c.callBudget, c.budgetUpdatedAt = min(c.callBudget+earned*float64(c.threadCount), float64(maxCallBurst*c.threadCount)), now
	if c.callBudget < 1 {
		return false
	}
	c.callBudget--
	return true
}

// HoldCall queues call for up to holdDuration. It never blocks, and a held call has no goroutine or timer of its own.
func (c *Controller) HoldCall(call Call) {
	c.mutex.Lock()
	priority := selectPriority(call.Kind, call.RunningCount+c.heldCounts[call.Participant])
	isHeld := len(c.heldCalls[priority]) < maxHeldCalls
	if isHeld {
		c.heldCalls[priority] = append(c.heldCalls[priority], heldCall{Call: call, expiresAt: time.Now().Add(holdDuration)})
		c.heldCounts[call.Participant]++
		if !c.isReleasing {
			c.isReleasing = true
			go c.releaseHeldCalls()
		}
	}
	c.mutex.Unlock()
	if !isHeld {
		call.Resume(c.newRefusal(call))
	}
}

// selectPriority takes the number of the participant's other calls.
func selectPriority(kind CallKind, otherCount int) int {
	switch {
	case kind == KindBacklog:
		return priorityBacklog
	case kind == KindEventStream && otherCount < maxCallsBesideStream:
		return priorityEventStream
	case otherCount < maxPreferredCalls:
		return priorityFewCalls
	}
	return priorityManyCalls
}

// releaseHeldCalls returns when no call is held.
func (c *Controller) releaseHeldCalls() {
	for hasMore := true; hasMore; {
		time.Sleep(releaseInterval)
		var admitted, expired []Call
		admitted, expired, hasMore = c.takeDecidedCalls()
		for _, call := range admitted {
			call.Resume(nil)
		}
		for _, call := range expired {
			call.Resume(c.newRefusal(call))
		}
	}
}

func (c *Controller) takeDecidedCalls() (admitted, expired []Call, hasMore bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, lag := time.Now(), c.getLag()
	for priority, queue := range c.heldCalls {
		for ; len(queue) > 0; queue[0], queue = (heldCall{}), queue[1:] {
			oldest := queue[0]
			hasPrecedence := priority == priorityEventStream && lag < maxStreamLag && len(admitted) < maxCallBurst*c.threadCount
			if priority != priorityBacklog && oldest.expiresAt.Sub(now) < holdDuration-maxWaitBesideBacklog {
				c.backlogResumeAt = now.Add(backlogDelay)
			}
			if hasPrecedence || (priority != priorityBacklog || now.After(c.backlogResumeAt)) && c.spendBudgetLocked(lag) {
				admitted = append(admitted, oldest.Call)
			} else if !now.Before(oldest.expiresAt) {
				expired = append(expired, oldest.Call)
			} else {
				break
			}
			if c.heldCounts[oldest.Participant]--; c.heldCounts[oldest.Participant] == 0 {
				delete(c.heldCounts, oldest.Participant)
			}
		}
		c.heldCalls[priority] = queue
	}
	c.isReleasing = len(c.heldCounts) > 0
	return admitted, expired, c.isReleasing
}

func (c *Controller) newRefusal(call Call) *pb.Error {
	c.refusedCalls.Inc()
	refusalsPerSecond := httpRefusalsPerSecond
	if call.IsFramed {
		refusalsPerSecond = framedRefusalsPerSecond
	}
	c.mutex.Lock()
	now, paidAt := time.Now(), &c.refusalsPaidAt[call.Kind]
	debt := min(max(paidAt.Sub(now), 0)+time.Second/time.Duration(refusalsPerSecond*c.threadCount), maxPause)
	*paidAt = now.Add(debt)
	c.mutex.Unlock()
	pause := max(debt, minPause).Round(time.Millisecond)
	refusal := pb.NewError(apierror.Overloaded, "the gateway is overloaded; retry in %s", pause)
	refusal.RetryAfterMs = pause.Milliseconds()
	return refusal
}

// IsOverloaded reports whether many ordinary calls have been refused within the last seconds.
func (c *Controller) IsOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Until(c.refusalsPaidAt[KindOrdinary]) > overloadedPause
}
