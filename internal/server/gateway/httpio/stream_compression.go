package httpio

import (
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
)

// minCompressedBytes leaves heartbeats and the batches of a quiet ledger as they are.
const minCompressedBytes = 4 << 10

// OfferCompression serves a client that accepts contract.StreamCompression with a handler that uses it. Most
// clients accept gzip unasked, which costs more than all other handling, so that must not select compression.
func OfferCompression(
	plain http.Handler, newHandler func(...connect.HandlerOption) http.Handler, maxRequestBytes int,
) http.Handler {
	newDecompressor := func() connect.Decompressor {
		return limitDecompressor(contract.NewStreamDecompressor(), maxRequestBytes)
	}
	compressing := newHandler(connect.WithCompressMinBytes(minCompressedBytes),
		connect.WithCompression(contract.StreamCompression, newDecompressor, contract.NewStreamCompressor))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler := plain
		for _, name := range [...]string{"Grpc-Accept-Encoding", "Connect-Accept-Encoding"} {
			if strings.Contains(request.Header.Get(name), contract.StreamCompression) {
				request.Header.Set(name, contract.StreamCompression)
				handler = compressing
			}
		}
		handler.ServeHTTP(writer, request)
	})
}
