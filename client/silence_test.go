package client

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/dnscache"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLedgerSilenceExcludesTheTransferOfABacklog(t *testing.T) {
	const startTimeMS = 1_000_000_000
	// Ledger 1 delivers one batch a second, with a time that starts at firstTimeMS and increases by timeStepMS.
	for name, testCase := range map[string]struct {
		hasInitialProgress      bool
		firstTimeMS, timeStepMS int64
		// expectedExpirySecond is 0 if ledger 2 must not expire.
		expectedExpirySecond int64
	}{
		"history after the progress":  {true, 1, 60_000, 0},
		"history before any progress": {false, 1, 60_000, 0},
		"burst of new events":         {true, startTimeMS + 50, 50, 0},
		"events without a backlog":    {true, startTimeMS + 1000, 1000, 13},
		"ledger clock that jumps":     {true, 2 * startTimeMS, 1000, 13},
	} {
		synctest.Test(t, func(t *testing.T) {
			silences := &ledgerSilences{timeout: 12 * time.Second}
			silences.beginStream(&pb.StreamParticipantEventsRequest{}, 2)
			if testCase.hasInitialProgress {
				silences.observeMessage(&pb.LedgerEventBatch{Ledger: 2, TimeMs: startTimeMS})
			}
			var expirySecond int64
			for index := int64(0); index < 100 && expirySecond == 0; index++ {
				silences.resumeWaiting()
				time.Sleep(time.Second)
				timeMS := testCase.firstTimeMS + index*testCase.timeStepMS
				if silences.observeMessage(&pb.LedgerEventBatch{Ledger: 1, TimeMs: timeMS, Events: []*pb.LedgerEvent{{}}}) {
					expirySecond = index + 1
				}
			}
			if expirySecond != testCase.expectedExpirySecond {
				t.Errorf("%s: expiry_second=%d, expected %d", name, expirySecond, testCase.expectedExpirySecond)
			}
		})
	}
}

// pausedMultiplexer answers each probe after pause.
type pausedMultiplexer struct {
	callMultiplexer
	pause time.Duration
}

func (m pausedMultiplexer) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(m.pause)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestPauseOfAGatewayWithManyStreamsStartsNoSearch(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		streamCount   int
		pause         time.Duration
		expectsSearch bool
	}{
		{streamCount: 100, pause: 1300 * time.Millisecond, expectsSearch: true},
		{streamCount: 10_000, pause: 2 * time.Second, expectsSearch: false},
		{streamCount: 10_000, pause: 4300 * time.Millisecond, expectsSearch: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, err := newGatewayPool([]string{"first.invalid:1", "second.invalid:1"}, gatewayDialer{})
			require.NoError(t, err)
			// Each dial fails at its lookup, so the test opens no socket.
			pool.names = dnscache.New(func(context.Context, string) ([]string, error) { return nil, errors.New("no such host") })
			for _, target := range pool.endpoints {
				target.proxy = nil
			}
			paused := newConnection(pool.endpoints[0].address)
			paused.endpoint, paused.http = pool.endpoints[0], pausedMultiplexer{pause: testCase.pause}
			paused.setProbeInterval(time.Duration(testCase.streamCount) * contract.ProbeIntervalPerStream)
			require.NoError(t, pool.superviseProbe(paused))
			synctest.Wait()
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			if hasSearched := pool.endpoints[1].dialError != nil; hasSearched != testCase.expectsSearch {
				t.Errorf("%+v: has_searched=%t", testCase, hasSearched)
			}
		})
	}
}
