package watcher_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/watcher"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func encodePollAnswer(source uint32, timeMS int64) []byte {
	return pb.Encode(&pb.LedgerQueryResult{TimeMs: timeMS, Relay: &pb.RelayCommand{SourceLedger: source}})
}

// Ledger 2 answers only from a replica that is cut off from its group. Ledger 3 has no route to it, and ledger 4 has.
func TestRouterAvoidsAStaleReplicaAndALoop(t *testing.T) {
	router, now := watcher.NewRouter(1), time.Duration(0)
	viaThird, viaFourth := watcher.Route{Ledger: 2, Via: 3}, watcher.Route{Ledger: 2, Via: 4}
	for range 5 {
		now += time.Second
		for source, timeMS := range map[uint32]int64{2: 1, 3: now.Milliseconds(), 4: now.Milliseconds()} {
			router.ObserveAnswer(watcher.NewDirectRoute(source), encodePollAnswer(source, timeMS), now, now)
		}
	}
	if routes := router.ListIndirectRoutes(2, now); !slices.Equal(routes, []watcher.Route{viaThird, viaFourth}) {
		t.Errorf("routes=%v, expected one through each other ledger", routes)
	}
	if router.ObserveAnswer(viaThird, watcher.EncodeMissingRoute(2), now, now) ||
		router.ObserveAnswer(viaThird, encodePollAnswer(3, 5000), now, now) ||
		!router.ObserveAnswer(viaFourth, encodePollAnswer(2, 5000), now, now) {
		t.Error("expected progress only from the answer of ledger=2")
	}
	for origin, expectedVia := range map[uint32]uint32{3: 4, 4: 0} {
		forwarded := &pb.ForwardedQuery{Ledger: 2, VisitedLedgers: uint64(wire.NewLedgerSet(origin))}
		if via, _ := router.ForwardQuery(forwarded, true, now); via != expectedVia {
			t.Errorf("a query from ledger=%d has via=%d, expected %d", origin, via, expectedVia)
		}
	}
	router.ObserveAnswer(watcher.NewDirectRoute(2), encodePollAnswer(2, 5000), now, now)
	if routes := router.ListIndirectRoutes(2, now); len(routes) > 0 {
		t.Errorf("routes=%v while the direct one is live, expected none", routes)
	}
}
