package watcher

import (
	"slices"
	"time"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// routeTimeout is how long a route counts as live after it has shown its ledger's clock advancing. It covers a
	// failover, and an idle ledger commits several entries a second.
	routeTimeout = 3 * time.Second
	// minQueryTimeout lets a paused replica of the source delay the watcher only briefly.
	minQueryTimeout = 2 * time.Second
)

// Route is a way to query Ledger. The query is sent to Via, which forwards it unless it is Ledger itself.
type Route struct{ Ledger, Via uint32 }

// NewDirectRoute returns the route to ledger that passes no other.
func NewDirectRoute(ledger uint32) Route { return Route{Ledger: ledger, Via: ledger} }

// IsDirect reports whether no other ledger forwards the query.
func (r Route) IsDirect() bool { return r.Ledger == r.Via }

type routeState struct {
	// ledgerTimeMS is the latest time in an answer. A replica that is cut off from its group repeats one for ever.
	ledgerTimeMS int64
	liveUntil    time.Duration
	// queryDuration is that of the last query, answered or not.
	queryDuration time.Duration
}

// Router finds routes around failed links from the answers to the watcher's polls. A ledger forwards a query along its
// own route, so a route may pass several. A wrong one costs only time, because an answer names its ledger.
// Each now is a reading of one monotonic clock. A Router is not safe for concurrent use.
type Router struct {
	ledger uint32
	routes map[Route]routeState
}

// NewRouter returns the router of ledger.
func NewRouter(ledger uint32) *Router { return &Router{ledger: ledger, routes: map[Route]routeState{}} }

// ObserveAnswer takes the answer to a poll that was sent at startedAt, or nil.
// It reports whether the answer shows progress of the route's ledger.
func (r *Router) ObserveAnswer(route Route, answer []byte, startedAt, now time.Duration) (hasProgress bool) {
	var result pb.LedgerQueryResult
	state := r.routes[route]
	state.queryDuration = now - startedAt
	hasProgress = result.UnmarshalVT(answer) == nil && result.Relay.GetSourceLedger() == route.Ledger &&
		result.TimeMs > state.ledgerTimeMS
	if hasProgress {
		state.ledgerTimeMS, state.liveUntil = result.TimeMs, now+routeTimeout
	}
	r.routes[route] = state
	return hasProgress
}

// GetQueryTimeout returns the timeout of the next poll along route. It doubles with each
// poll that reaches it, so an answer of any size arrives over a link of any speed.
func (r *Router) GetQueryTimeout(route Route) time.Duration {
	return max(minQueryTimeout, 2*r.routes[route].queryDuration)
}

func (r *Router) isLive(route Route, now time.Duration) bool {
	return route == NewDirectRoute(r.ledger) || now < r.routes[route].liveUntil
}

// ListIndirectRoutes returns the routes along which to poll source, until one shows progress.
// It returns none while the direct route is live.
func (r *Router) ListIndirectRoutes(source uint32, now time.Duration) (routes []Route) {
	if r.isLive(NewDirectRoute(source), now) {
		return nil
	}
	for via := uint32(1); via <= wire.MaxLedgers; via++ {
		switch route := (Route{Ledger: source, Via: via}); {
		case via == r.ledger || !r.isLive(NewDirectRoute(via), now):
		case r.isLive(route, now):
			routes = slices.Insert(routes, 0, route)
		default:
			routes = append(routes, route)
		}
	}
	return routes
}

// FindLiveRoute returns a live route to ledger that does not start at one of avoided.
func (r *Router) FindLiveRoute(ledger uint32, avoided wire.LedgerSet, now time.Duration) (route Route, isFound bool) {
	for _, route := range append(r.ListIndirectRoutes(ledger, now), NewDirectRoute(ledger)) {
		if r.isLive(route, now) && avoided&wire.NewLedgerSet(route.Via) == 0 {
			return route, true
		}
	}
	return Route{}, false
}

// EncodeQuery returns what to send to route.Via for query, which has passed the visited ledgers before this one.
// It is safe for concurrent use.
func (r *Router) EncodeQuery(route Route, query []byte, visited wire.LedgerSet, timeout time.Duration) []byte {
	if route.IsDirect() {
		return query
	}
	return pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Forwarded{Forwarded: &pb.ForwardedQuery{
		Ledger: route.Ledger, Query: query, VisitedLedgers: uint64(visited | wire.NewLedgerSet(r.ledger)),
		TimeoutMs: timeout.Milliseconds(),
	}}})
}

// DecodeForwardedQuery returns nil unless payload is a query that the receiving node is to forward.
func DecodeForwardedQuery(payload []byte) *pb.ForwardedQuery {
	var query pb.LedgerQuery
	if query.UnmarshalVT(payload) != nil {
		return nil
	}
	return query.GetForwarded()
}

// ForwardQuery returns the ledger to which to send payload in place of forwarded, or 0 if it has no route. Only a
// leader polls, so any other member tries the direct route.
func (r *Router) ForwardQuery(
	forwarded *pb.ForwardedQuery, isLeader bool, now time.Duration,
) (via uint32, payload []byte) {
	visited := wire.LedgerSet(forwarded.VisitedLedgers)
	route, isFound := NewDirectRoute(forwarded.Ledger), true
	if isLeader {
		route, isFound = r.FindLiveRoute(forwarded.Ledger, visited, now)
	}
	if !isFound {
		return 0, nil
	}
	timeout := time.Duration(forwarded.TimeoutMs) * time.Millisecond
	return route.Via, r.EncodeQuery(route, forwarded.Query, visited, timeout)
}

// EncodeMissingRoute returns the answer to a query that could not be forwarded to ledger.
func EncodeMissingRoute(ledger uint32) []byte {
	return pb.Encode(&pb.LedgerQueryResult{
		Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no route reaches ledger=%d", ledger),
	})
}
