package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/api/framed"
	"github.com/cervane/cervane/internal/base/version"
	"github.com/cervane/cervane/internal/server/gateway/admission"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	"github.com/cervane/cervane/internal/server/gateway/openapi"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const (
	headerTimeout  = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 16 << 10
	// maxConnectionStreams is the number of calls at which a client opens another connection.
	maxConnectionStreams = 1024
	// A connection that is silent for pingInterval is probed, and closed if the
	// probe has no answer within pingTimeout. Pings every 15 s would cost 0.4 cores for 40,000 idle clients.
	pingInterval = 2 * time.Minute
	pingTimeout  = 15 * time.Second
	// receiveWindowBytes lets one stream carry 100,000 items/s at a round trip of 100 ms.
	receiveWindowBytes = 4<<20 - 1
)

// Serve serves the API on listener until ctx ends. Calls in progress then fail
// with UNAVAILABLE, which clients retry on another gateway.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = slices.Concat([]string{framed.Protocol}, tlsConfig.NextProtos)
	callCtx, cancelCalls := context.WithCancelCause(context.WithoutCancel(ctx))
	server := &http.Server{
		Handler:           g.NewHandler(),
		TLSConfig:         tlsConfig,
		BaseContext:       func(net.Listener) context.Context { return callCtx },
		ConnContext:       httpio.WithConnection,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(g.config.Logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxConnectionStreams,
			MaxReceiveBufferPerConnection: receiveWindowBytes,
			// One stalled stream leaves half of the window to the other calls. httpio.LimitStalledStreams ends a second one.
			MaxReceiveBufferPerStream: receiveWindowBytes / 2,
			// Nothing is sent until a frame is complete, which on a slow link would look like a failure.
			MaxReadFrameSize: 16 << 10,
			SendPingTimeout:  pingInterval,
			PingTimeout:      pingTimeout,
		},
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancelCalls(nil)
	tasks.Go(func() { g.runBackgroundTasks(callCtx) })
	failure := make(chan error, 1)
	secured := admission.NewTLSListener(g.admission.PaceListener(listener), tlsConfig, headerTimeout)
	tasks.Go(func() {
		framedServer := g.newFramedServer()
		failure <- server.Serve(framedServer.DivertConnections(callCtx, secured))
		framedServer.WaitForConnections()
	})
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	cancelCalls(pb.NewError(apierror.Unavailable, "the gateway is shutting down"))
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), httpio.ShutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}

// NewHandler returns the handler that Serve uses. Only ClearingService needs a token: the other
// paths serve the schema, the gateway's readiness and the console's static files.
func (g *Gateway) NewHandler() http.Handler {
	options := connect.WithHandlerOptions(
		httpio.WithCodecs(),
		// Compressing a response costs more CPU time than all its other handling.
		connect.WithCompressMinBytes(math.MaxInt32),
	)
	mux := http.NewServeMux()
	newService := func(extraOptions ...connect.HandlerOption) http.Handler {
		_, service := cervanev1connect.NewClearingServiceHandler(g, options,
			connect.WithConditionalHandlerOptions(getSizeLimit),
			connect.WithInterceptors(resultInterceptor{metrics: g.metrics}),
			connect.WithHandlerOptions(extraOptions...))
		return httpio.ExplainMediaType(service)
	}
	service, errorWriter := newService(), connect.NewErrorWriter(options)
	bulkService := httpio.OfferCompression(service, newService, maxSingleRequestBytes)
	mux.Handle("/"+cervanev1connect.ClearingServiceName+"/", g.requireToken(service, errorWriter))
	for _, procedure := range itemStreamProcedures {
		mux.Handle(procedure, httpio.LimitStalledStreams(g.requireToken(service, errorWriter)))
	}
	mux.Handle(cervanev1connect.ClearingServiceStreamCyclesProcedure, g.requireToken(bulkService, errorWriter))
	mux.Handle(cervanev1connect.ClearingServiceStreamLedgerEventsProcedure,
		g.requireToken(httpio.CoalesceWrites(bulkService, httpio.LedgerFlushDelay), errorWriter))
	mux.Handle(cervanev1connect.ClearingServiceStreamParticipantEventsProcedure,
		g.requireToken(httpio.DeferFlushes(service), errorWriter))
	mux.Handle("/", httpio.LimitAnonymousResponse(g.newAnonymousHandler(options)))
	return httpio.LimitBody(g.readiness.TrackStreams(mux), getBodyLimits)
}

func (g *Gateway) newAnonymousHandler(options connect.HandlerOption) http.Handler {
	options = connect.WithHandlerOptions(options, httpio.LimitMessages(maxAnonymousMessageBytes))
	mux := http.NewServeMux()
	reflector := grpcreflect.NewStaticReflector(cervanev1connect.ClearingServiceName, grpchealth.HealthV1ServiceName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	mux.Handle(grpchealth.NewHandler(healthChecker{g}, options))
	mux.Handle("GET "+contract.ProbePath, g.readiness.NewProbeHandler(g.CheckReadiness))
	mux.Handle("GET /openapi.json", newOpenAPIHandler())
	if g.config.Console != nil {
		mux.Handle("/", g.config.Console)
	}
	return mux
}

// CheckReadiness returns nil while the gateway can authenticate clients, reaches a ledger, has the
// stored settings in its cluster file, and has tried to reach the registry.
func (g *Gateway) CheckReadiness() error {
	return cmp.Or(g.CheckLoaded(), g.readiness.CheckLedgers(), g.config.CheckSettings(), g.members.CheckStarted())
}

type healthChecker struct{ gateway *Gateway }

func (c healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != cervanev1connect.ClearingServiceName {
		return nil, contract.EncodeError(pb.NewError(apierror.NotFound, "service=%.128q is unknown", request.Service))
	}
	status := grpchealth.StatusNotServing
	if c.gateway.CheckReadiness() == nil {
		status = grpchealth.StatusServing
	}
	return &grpchealth.CheckResponse{Status: status}, nil
}

// newOpenAPIHandler generates the document on first use.
func newOpenAPIHandler() http.HandlerFunc {
	getDocument := sync.OnceValues(func() ([]byte, error) {
		return openapi.Generate(pb.File_cervane_v1_api_proto.Services().Get(0), pb.Sources, version.Get())
	})
	return func(writer http.ResponseWriter, _ *http.Request) {
		document, err := getDocument()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		// A write error means that the client is gone.
		_, _ = writer.Write(document)
	}
}
