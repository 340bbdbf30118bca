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
)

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
