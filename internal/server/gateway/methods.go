package gateway

import (
	"net/http"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const (
	// maxSingleRequestBytes bounds a message that is not a batch. The largest is a
	// submission of 8 legs with 64 allocations each.
	maxSingleRequestBytes = 256 << 10
	// The calls that need no token carry only the names of services, symbols and files.
	maxAnonymousMessageBytes = 4 << 10
	maxAnonymousBodyBytes    = 16 << 10
)

// itemStreamProcedures lists the bidirectional streams.
var itemStreamProcedures = []string{
	cervanev1connect.ClearingServiceWriteStreamProcedure, cervanev1connect.ClearingServiceSubmitCycleStreamProcedure,
}

func getMaxRequestBytes(procedure string) int {
	if quota.IsBatchMethod(path.Base(procedure)) {
		return contract.MaxRequestBytes
	}
	return maxSingleRequestBytes
}

func getSizeLimit(spec connect.Spec) []connect.HandlerOption {
	return []connect.HandlerOption{httpio.LimitMessages(getMaxRequestBytes(spec.Procedure))}
}

func getBodyLimits(request *http.Request) httpio.BodyLimits {
	service, method := path.Split(request.URL.Path)
	if service != "/"+cervanev1connect.ClearingServiceName+"/" {
		return httpio.BodyLimits{MaxBytes: maxAnonymousBodyBytes, StallTimeout: httpio.BodyStallTimeout}
	}
	return httpio.BodyLimits{
		MaxBytes: int64(getMaxRequestBytes(method)),
		// Connect refuses these methods over HTTP/1, whose server then discards the body.
		IsStream:     request.ProtoMajor == 2 && slices.Contains(itemStreamProcedures, request.URL.Path),
		StallTimeout: httpio.BodyStallTimeout,
	}
}
