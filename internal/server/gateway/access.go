package gateway

import (
	"context"
	"net/http"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/admission"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// requireToken admits a call before its body is read.
func (g *Gateway) requireToken(service http.Handler, errorWriter *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") {
			token = ""
		}
		ctx, endCall, err := g.waitForAdmission(request, token)
		if err != nil {
			// A write error means that the client is gone.
			_ = errorWriter.Write(writer, request, contract.EncodeError(err))
			return
		}
		defer endCall()
		httpio.ServeInterruptibly(service, writer, request.WithContext(ctx), !access.GetCaller(ctx).SeesEverything())
	})
}

// admitCall returns a context that carries the caller, and that ends when its
// token expires or is revoked.
func (g *Gateway) admitCall(parent context.Context, token, method string) (ctx context.Context, endCall func(), err *pb.Error) {
	defer func() {
		if err != nil {
			// The method is not a label here, because an anonymous client chooses it.
			g.metrics.countCall("admission", err)
		}
	}()
	if token == "" {
		return nil, nil, pb.NewError(apierror.Unauthenticated, `the header "Authorization: Bearer TOKEN" is missing`)
	}
	ctx, endSession, err := g.StartSession(parent, token, method)
	if err != nil {
		return nil, nil, err
	}
	client, endQuota := access.GetCaller(ctx), func() {}
	if err = client.AuthorizeMethod(method); err == nil && !client.SeesEverything() {
		ctx, endQuota, err = g.quotas.StartCall(ctx, client.Claims.Subject, method)
	}
	if err != nil {
		endSession()
		return nil, nil, err
	}
	return ctx, func() { endQuota(); endSession() }, nil
}

// scheduleCall precedes admitCall. It calls resume, which must not block, when the gateway has capacity for the call, or with
// its refusal. It never blocks, so an overload creates no session, context or goroutine.
func (g *Gateway) scheduleCall(token, method string, isFramed, isBacklog bool, resume func(refusal *pb.Error)) {
	if quota.IsUrgentMethod(method) || !isBacklog && g.admission.TryAdmitCall() {
		resume(nil)
		return
	}
	// admitCall refuses a token that has no caller.
	caller := g.PeekCaller(token)
	if caller == nil || caller.SeesEverything() {
		resume(nil)
		return
	}
	kind := admission.KindOrdinary
	if isBacklog {
		kind = admission.KindBacklog
	} else if method == "StreamParticipantEvents" || method == "StreamFlatEvents" {
		kind = admission.KindEventStream
	}
	g.admission.HoldCall(admission.Call{
		Participant: caller.Claims.Subject, RunningCount: g.quotas.CountCalls(caller.Claims.Subject),
		Kind: kind, IsFramed: isFramed,
		Resume: func(refusal *pb.Error) {
			if refusal != nil {
				g.metrics.countCall("admission", refusal)
			}
			resume(refusal)
		},
	})
}

// waitForAdmission is scheduleCall and admitCall for a call over HTTP.
func (g *Gateway) waitForAdmission(request *http.Request, token string) (_ context.Context, endCall func(), _ *pb.Error) {
	method, isBacklog := path.Base(request.URL.Path), request.Header.Get(contract.BacklogHeader) != ""
	refusals := make(chan *pb.Error, 1)
	g.scheduleCall(token, method, false, isBacklog, func(refusal *pb.Error) { refusals <- refusal })
	if refusal := <-refusals; refusal != nil {
		return nil, nil, refusal
	}
	return g.admitCall(request.Context(), token, method)
}
