package replica

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A route is probed once it has been idle for routeIdleTimeout, which exceeds the interval of a subscription's
	// heartbeats. The last minTransferWindow of that time also shows whether it is sending a backlog.
	routeIdleTimeout  = 250 * time.Millisecond
	minTransferWindow = 50 * time.Millisecond
	// probeGracePeriod is how much later than another route the current one may answer a probe.
	probeGracePeriod = 50 * time.Millisecond
	// A client leaves a relay once the leader has answered directProbeCount direct probes in a row. A link that flaps
	// within that time causes one switch, and not one for each of its failures.
	directProbeInterval = 500 * time.Millisecond
	directProbeCount    = 10
)

// TransferMonitor is implemented by a connection that can tell a slow link from a cut one. On any other connection, a
// transfer that delays a probe counts as a failure of the route.
type TransferMonitor interface {
	// GetReadTime returns when bytes have last arrived, or the zero time.
	GetReadTime() time.Time
	// CountTransferredBytes returns a number that changes while bytes arrive, or while a backlog is being sent.
	CountTransferredBytes() uint64
}

// noTransfers is the TransferMonitor of any other connection, and of no route.
type noTransfers struct{}

func (noTransfers) GetReadTime() time.Time        { return time.Time{} }
func (noTransfers) CountTransferredBytes() uint64 { return 0 }

// route is a way to a leader: a replica that leads itself, or one that relays calls to its leader.
type route struct {
	client       pb.GroupServiceClient
	connection   grpc.ClientConnInterface
	replicaIndex int
	isRelayed    bool
}

// listRoutes returns the direct route to each replica, by member ID - 1, and then the relayed ones.
func listRoutes(connections []grpc.ClientConnInterface) []*route {
	routes := make([]*route, 2*len(connections))
	for index, connection := range connections {
		routes[index] = &route{client: pb.NewGroupServiceClient(connection), connection: connection, replicaIndex: index}
		routes[len(connections)+index] = &route{
			client: pb.NewGroupServiceClient(relayConnection{connection}), connection: connection,
			replicaIndex: index, isRelayed: true,
		}
	}
	return routes
}

// getMonitor may be called on a nil route.
func (r *route) getMonitor() TransferMonitor {
	if r != nil {
		if monitor, isMonitored := r.connection.(TransferMonitor); isMonitored {
			return monitor
		}
	}
	return noTransfers{}
}

// routedClaim is a claim, or nil, and the route on which it has arrived.
type routedClaim struct {
	route *route
	claim *pb.GroupLeadership
}

// monitorRoute probes the routes while there is no leader, or while calls wait on a route that transfers nothing. A
// route that works is therefore not probed.
func (t *leaderTracker) monitorRoute() {
	for t.ctx.Err() == nil {
		if choice := t.getLeader(); t.waitForIdleRoute(choice) {
			t.selectRoute(choice)
		}
	}
}

// waitForIdleRoute returns false if choice ends first. While bytes arrive, it wakes only when its process does anyway.
func (t *leaderTracker) waitForIdleRoute(choice leaderChoice) bool {
	monitor := choice.route.getMonitor()
	isAwaited := func() bool { return choice.route == nil || t.hasOpenCalls() }
	for wait.SleepUntilMultiple(choice.ctx, wait.SharedPeriod) {
		idleDuration := time.Since(monitor.GetReadTime())
		if idleDuration <= routeIdleTimeout-wait.SharedPeriod || !isAwaited() {
			continue
		}
		// After a longer idle time, the calls may have only just begun.
		window := routeIdleTimeout
		if idleDuration <= routeIdleTimeout+minTransferWindow {
			window = max(routeIdleTimeout-idleDuration, minTransferWindow)
		}
		byteCount := monitor.CountTransferredBytes()
		if wait.SleepUnlessDone(choice.ctx, window) && isAwaited() && monitor.CountTransferredBytes() == byteCount {
			return true
		}
	}
	return false
}

// selectRoute replaces the route of choice if only another one reaches a leader.
func (t *leaderTracker) selectRoute(choice leaderChoice) {
	ctx, cancel := context.WithTimeout(choice.ctx, memberTimeout)
	defer cancel()
	byteCount, isCurrentAnswered := choice.route.getMonitor().CountTransferredBytes(), false
	// A probe also reveals a connection that the replica dropped during a partition, and that hides its claim.
	answers := t.probeRoutes(ctx, func(probed *route) bool {
		// Another answer on the current connection would count as a transfer.
		return choice.route == nil || probed == choice.route || probed.replicaIndex != choice.route.replicaIndex
	})
	var best routedClaim
	var graceEnd <-chan time.Time
	for pendingCount := cap(answers); pendingCount > 0 || best.route != nil; {
		select {
		case answer := <-answers:
			pendingCount--
			isCurrentAnswered = isCurrentAnswered || answer.route == choice.route
			switch term := answer.claim.GetTerm(); {
			case !answer.claim.GetIsLeader() || term < choice.term:
			case answer.route == choice.route && term == choice.term:
				return
			case best.route == nil:
				best, graceEnd = answer, time.After(probeGracePeriod)
			case term > best.claim.GetTerm() || term == best.claim.GetTerm() && !answer.route.isRelayed:
				best = answer
			}
		case <-graceEnd:
			if isCurrentAnswered || choice.route.getMonitor().CountTransferredBytes() == byteCount {
				t.switchRoute(choice, best)
			}
			return
		case <-choice.ctx.Done():
			return
		}
	}
}

// probeRoutes asks for a claim on each selected route. The channel's capacity is the number of its answers, of which
// the last arrives when ctx ends.
func (t *leaderTracker) probeRoutes(ctx context.Context, isSelected func(*route) bool) <-chan routedClaim {
	var selected []*route
	for _, candidate := range t.routes {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	answers := make(chan routedClaim, len(selected))
	for _, probed := range selected {
		go func() {
			answer := routedClaim{route: probed}
			// A route that fails has no claim.
			if stream, err := probed.client.WatchLeadership(ctx, &pb.GroupEmpty{}); err == nil {
				answer.claim, _ = stream.Recv()
			}
			answers <- answer
		}()
	}
	return answers
}

// switchRoute does nothing if previous is no longer the choice. A direct route has a stream of claims already.
func (t *leaderTracker) switchRoute(previous leaderChoice, next routedClaim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous.ctx.Err() != nil {
		return
	}
	t.relayed = routedClaim{}
	if next.route.isRelayed {
		t.relayed = next
		t.versions.observeClaim(next.claim)
	}
	t.updateChoiceLocked()
	if t.choice.route != nil && t.choice.route.isRelayed && t.choice.ctx != previous.ctx {
		go t.watchRelayedClaims(t.choice)
		go t.waitForDirectRoute(t.choice)
	}
}

// watchRelayedClaims ends choice when its relay fails, or its leader ceases to lead.
func (t *leaderTracker) watchRelayedClaims(choice leaderChoice) {
	defer t.leaveRelay(choice)
	stream, err := choice.route.client.WatchLeadership(choice.ctx, &pb.GroupEmpty{})
	if err != nil {
		return
	}
	for claim, _ := stream.Recv(); claim.GetIsLeader() && claim.GetTerm() == choice.term; claim, _ = stream.Recv() {
		t.versions.observeClaim(claim)
	}
}

// waitForDirectRoute ends choice when the link to its leader has healed.
func (t *leaderTracker) waitForDirectRoute(choice leaderChoice) {
	defer t.leaveRelay(choice)
	for answerCount := 0; answerCount < directProbeCount && wait.SleepUnlessDone(choice.ctx, directProbeInterval); {
		answerCount++
		if !t.probeLeaderDirectly(choice) {
			answerCount = 0
		}
	}
}

func (t *leaderTracker) probeLeaderDirectly(choice leaderChoice) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(choice.ctx, memberTimeout)
	defer cancel()
	answers := t.probeRoutes(ctx, func(probed *route) bool {
		return !probed.isRelayed && probed.replicaIndex != choice.route.replicaIndex
	})
	for range cap(answers) {
		if answer := <-answers; answer.claim.GetIsLeader() && answer.claim.GetTerm() >= choice.term {
			return true
		}
	}
	return false
}

// leaveRelay does nothing if choice has ended already.
func (t *leaderTracker) leaveRelay(choice leaderChoice) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if choice.ctx.Err() == nil {
		t.relayed = routedClaim{}
		t.updateChoiceLocked()
	}
}
