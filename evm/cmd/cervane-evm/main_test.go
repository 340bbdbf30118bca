package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cervane/cervane/evm/ethereum"
)

func TestErrorsOmitTheKeyInTheChainsURL(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer node.Close()
	host := node.Listener.Addr().String()
	for _, address := range []string{node.URL + "/v3/dummykey", node.URL + "?key=dummykey", "http://dummykey@" + host} {
		_, err := ethereum.Dial(t.Context(), address)
		if text := formatError(err); strings.Contains(text, "dummykey") || !strings.Contains(text, node.URL) {
			t.Errorf("error=%s, expected only the scheme and the host of %s", text, address)
		}
	}
}
