package gateway

import (
	"context"
	"path"
	"reflect"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/framedserver"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// framedMethod is a method of ClearingService that has one request.
type framedMethod struct {
	spec connect.Spec
	// serve returns the error of resultInterceptor.finishCall.
	serve connect.StreamingHandlerFunc
}

// framedService passes the calls of the framed protocol through the admission and the checks of HTTP's calls.
type framedService struct {
	gateway *Gateway
	// methods is indexed by name.
	methods map[string]*framedMethod
}

func (g *Gateway) newFramedServer() *framedserver.Server {
	service := &framedService{gateway: g, methods: map[string]*framedMethod{}}
	// The generated constructor enumerates the methods. Its HTTP handler is not used.
	cervanev1connect.NewClearingServiceHandler(g, connect.WithConditionalHandlerOptions(service.addMethod))
	return &framedserver.Server{
		ScheduleCall: func(call *framedserver.Call, resume func(*pb.Error)) {
			g.scheduleCall(call.Token, call.Method, true, call.IsBacklog, resume)
		},
		ServeCall: service.serveCall, CheckReadiness: g.CheckReadiness, IsStarved: g.readiness.IsStarved,
		GetProbeInterval: g.readiness.GetProbeInterval,
		IdleTimeout:      idleTimeout, StallTimeout: httpio.ResponseStallTimeout, ShutdownTimeout: httpio.ShutdownTimeout,
		Logger: g.config.Logger,
	}
}

func (s *framedService) addMethod(spec connect.Spec) []connect.HandlerOption {
	name, results := path.Base(spec.Procedure), resultInterceptor{metrics: s.gateway.metrics}
	method := &framedMethod{spec: spec}
	switch spec.StreamType {
	case connect.StreamTypeUnary:
		s.methods[name], method.serve = method, newUnaryHandler(results, name, reflect.ValueOf(s.gateway).MethodByName(name))
	case connect.StreamTypeServer:
		s.methods[name] = method
		// Only Connect can construct the connect.ServerStream that the method takes.
		return []connect.HandlerOption{connect.WithInterceptors(handlerCapture(func(handle connect.StreamingHandlerFunc) {
			method.serve = func(ctx context.Context, connection connect.StreamingHandlerConn) error {
				return results.runStream(ctx, connection, handle)
			}
		}))}
	}
	return nil
}

// newUnaryHandler takes a method of type func(context.Context, *Request) (*Response, error).
func newUnaryHandler(results resultInterceptor, name string, method reflect.Value) connect.StreamingHandlerFunc {
	requestType := method.Type().In(1).Elem()
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		request := reflect.New(requestType)
		if err := connection.Receive(request.Interface()); err != nil {
			return err
		}
		var response any
		err := results.runUnaryCall(ctx, name, func() error {
			values := method.Call([]reflect.Value{reflect.ValueOf(&ctx).Elem(), request})
			response = values[0].Interface()
			err, _ := values[1].Interface().(error)
			return err
		})
		if err != nil {
			return err
		}
		return connection.Send(response)
	}
}

func (s *framedService) serveCall(ctx context.Context, call *framedserver.Call) error {
	method := s.methods[call.Method]
	if method == nil {
		// As for HTTP status 404, INVALID_ARGUMENT would pass for the verdict of a write.
		return pb.NewError(apierror.Internal, "method=%.64q, expected a method that this gateway serves", call.Method)
	}
	isStream := method.spec.StreamType == connect.StreamTypeServer
	if isStream {
		var endStream func()
		ctx, endStream = s.gateway.readiness.StartStream(ctx, false)
		defer endStream()
	}
	ctx, endCall, err := s.gateway.admitCall(ctx, call.Token, call.Method)
	if err != nil {
		return err
	}
	defer endCall()
	defersFlushes := method.spec.Procedure == cervanev1connect.ClearingServiceStreamParticipantEventsProcedure
	call.PrepareResponse(ctx, framedserver.ResponseOptions{
		Spec: method.spec, FlushesEachMessage: isStream && !defersFlushes, DetectsStall: !access.GetCaller(ctx).SeesEverything(),
	})
	if defersFlushes {
		ctx = httpio.WithFlusher(ctx, call)
	}
	return method.serve(ctx, call)
}

// handlerCapture is an interceptor that gets the handler of a streaming method at its construction.
type handlerCapture func(connect.StreamingHandlerFunc)

func (handlerCapture) WrapUnary(call connect.UnaryFunc) connect.UnaryFunc { return call }

func (handlerCapture) WrapStreamingClient(open connect.StreamingClientFunc) connect.StreamingClientFunc {
	return open
}

func (c handlerCapture) WrapStreamingHandler(handle connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	c(handle)
	return handle
}
