package sim

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerRole is a ledger with its watcher, which runs while its member leads.
type ledgerRole struct {
	*member
	id       uint32
	state    *ledger.Ledger
	watcher  *watcher.Watcher
	router   *watcher.Router
	isLeader bool
	// isPolling and isPollingIndirectly are indexed by source.
	isPolling, isPollingIndirectly map[uint32]bool
	// askedLedgerCount is the number of ledgers that the current inquiry has yet to finish with.
	askedLedgerCount int
}

func (w *world) newLedger(id uint32) *ledger.Ledger {
	return ledger.New(ledger.Config{ID: id, LedgerCount: w.settings.LedgerCount})
}

func startLedgerRole(m *member, id uint32) *ledgerRole {
	w := m.world
	r := &ledgerRole{
		member: m, id: id, state: w.newLedger(id), watcher: watcher.New(id, len(w.ledgers)),
		router: watcher.NewRouter(id), isPolling: map[uint32]bool{}, isPollingIndirectly: map[uint32]bool{},
	}
	m.runEvery(watcher.GetPollInterval(w.settings.Stagger), func() bool {
		r.pollSources()
		return true
	})
	m.runEvery(watcher.InquiryInterval, func() bool {
		r.startInquiry()
		return true
	})
	return r
}

func (r *ledgerRole) getStateMachine() machine.StateMachine { return r.state }
func (r *ledgerRole) onApplied()                            {}
func (r *ledgerRole) onLeadership(isLeader bool)            { r.isLeader = isLeader }

func (r *ledgerRole) isWatching() bool { return r.isLeader && !r.world.isWatcherPaused[r.id] }

func (r *ledgerRole) queryAnyReplica(id uint32, query []byte, done func(answer []byte)) {
	r.world.ledgers[id-1].queryStale(caller{r.process, machine.RoleLedger}, query, done)
}

func (r *ledgerRole) pollSources() {
	if !r.isWatching() {
		return
	}
	for source := uint32(1); int(source) <= len(r.world.ledgers); source++ {
		if source == r.id {
			continue
		}
		if !r.isPolling[source] {
			r.isPolling[source] = true
			r.pollUntilProgress([]watcher.Route{watcher.NewDirectRoute(source)}, func() { r.isPolling[source] = false })
		}
		if !r.isPollingIndirectly[source] {
			r.isPollingIndirectly[source] = true
			r.pollUntilProgress(r.router.ListIndirectRoutes(source, r.world.now),
				func() { r.isPollingIndirectly[source] = false })
		}
	}
}

func (r *ledgerRole) pollUntilProgress(routes []watcher.Route, done func()) {
	if len(routes) == 0 {
		done()
		return
	}
	w, route, source, startedAt := r.world, routes[0], routes[0].Ledger, r.world.now
	query := r.watcher.BuildQuery(source, r.state.GetWatermarkMS(source), w.watcherLags[r.id])
	r.queryAnyReplica(route.Via, r.router.EncodeQuery(route, query, 0, callTimeout), func(answer []byte) {
		hasProgress := r.router.ObserveAnswer(route, answer, startedAt, w.now)
		if hasProgress && !route.IsDirect() {
			w.statistics["forwarded polls"]++
		}
		if answer != nil && (hasProgress || route.IsDirect()) {
			relay, err := r.watcher.BuildRelay(source, answer, r.state.GetLossTimeMS())
			w.requireNoError(err)
			if relay != nil {
				r.filterRelay(relay, func(filtered []byte) {
					r.submitToSelf(filtered, func(response []byte) { r.watcher.HandleResponse(source, response) })
				})
			}
		}
		if hasProgress {
			done()
		} else {
			r.pollUntilProgress(routes[1:], done)
		}
	})
}

// filterRelay passes relay to done, without the secrets of ended swaps if the member passes a read barrier.
func (r *ledgerRole) filterRelay(relay []byte, done func(filtered []byte)) {
	filter, err := watcher.NewRelayFilter(relay)
	r.world.requireNoError(err)
	if filter == nil || r.group.route != nil {
		done(relay)
		return
	}
	finish := func(err error) {
		r.runAfter(0, func() {
			if err == nil {
				filter.RemoveEndedSwaps(r.state.MayHaveSwap)
			}
			done(filter.EncodeRequest())
		})
	}
	r.driveCore(func(now core.Instant) {
		if err := r.core.AddReadBarrier(now, finish); err != nil {
			finish(err)
		}
	})
}

// forwardQuery reports whether payload is a query to forward, to which it then replies.
func (r *ledgerRole) forwardQuery(payload []byte, reply func(answer []byte)) bool {
	forwarded := watcher.DecodeForwardedQuery(payload)
	if forwarded == nil {
		return false
	}
	if via, query := r.router.ForwardQuery(forwarded, r.isLeader, r.world.now); via == 0 {
		reply(watcher.EncodeMissingRoute(forwarded.Ledger))
	} else {
		r.queryAnyReplica(via, query, reply)
	}
	return true
}

func (r *ledgerRole) startInquiry() {
	if !r.isWatching() || r.askedLedgerCount > 0 {
		return
	}
	inquiry := watcher.NewInquiry(r.state.ListHeldSwaps(watcher.GetInquiryAgeMS(r.world.watcherLags[r.id])))
	for _, id := range inquiry.ListLedgers() {
		r.askedLedgerCount++
		r.askLedger(inquiry, id)
	}
}

func (r *ledgerRole) askLedger(inquiry *watcher.Inquiry, id uint32) {
	w := r.world
	route, isReachable := r.router.FindLiveRoute(id, 0, w.now)
	query := inquiry.BuildQuery(id)
	if !isReachable || query == nil {
		r.askedLedgerCount--
		return
	}
	r.queryAnyReplica(route.Via, r.router.EncodeQuery(route, query, 0, callTimeout), func(answer []byte) {
		if answer == nil || decodeMessage[pb.LedgerQueryResult](w, answer).GetError().GetRetryable() {
			r.askedLedgerCount--
			return
		}
		release, err := inquiry.BuildRelease(id, answer)
		w.requireNoError(err)
		if release != nil {
			w.rules.checkRelease(release)
			r.submitToSelf(release, func([]byte) {})
		}
		r.askLedger(inquiry, id)
	})
}

// checkRelease runs when a watcher concludes from an inquiry that swaps are claimed, or never will be.
func (r *rules) checkRelease(payload []byte) {
	w := r.world
	command := decodeMessage[pb.LedgerRequest](w, payload).GetCommands()[0].GetReleaseHeld()
	w.statistics["secrets found by an inquiry"] += len(command.GetSecrets())
	w.statistics["refunds proven by an inquiry"] += len(command.GetUnclaimableHashlocks())
	for _, hashlock := range command.GetUnclaimableHashlocks() {
		if a := r.getAttempt(hashlock); a.revealLedger != 0 {
			w.failRun("S2", "submission_id=%s is found unclaimable after its claim on ledger=%d",
				a.record.GetTerms().GetSubmissionId(), a.revealLedger)
		}
	}
}
