package httpio

import (
	"fmt"
	"net/http"
	"path"
	"strings"
)

// ExplainMediaType adds a body to the empty HTTP 415 with which service refuses a Content-Type.
func ExplainMediaType(service http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		service.ServeHTTP(writer, request)
		// Only that response has this header.
		acceptedTypes := writer.Header().Get("Accept-Post")
		if acceptedTypes == "" {
			return
		}
		expected := "application/json"
		if strings.Contains(acceptedTypes, "application/connect+json") {
			expected = "application/connect+json, because it is a stream; precede each JSON message with a zero byte " +
				"and its length in four bytes, big-endian"
		}
		// A write error means that the client is gone.
		_, _ = fmt.Fprintf(writer, "%s got Content-Type=%.64q, expected %s.\n",
			path.Base(request.URL.Path), request.Header.Get("Content-Type"), expected)
	})
}
