package gateway

import (
	"context"
	"net/http"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/fairshare"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// caller is the authenticated client of a call.
type caller struct {
	claims auth.Claims
	// keyContext is that of the key that verified claims.
	keyContext context.Context
	// quota is nil for an operator or an auditor.
	quota *quota
	// readGateway is the gateway of a read-only call, and else nil. See recheckReader.
	readGateway *Gateway
}

type callerKey struct{}

func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// seesEverything is true for an operator and an auditor. An auditor is admitted to no method that writes.
func (c *caller) seesEverything() bool { return c.isOperator() || c.claims.Scope == auth.ScopeAuditor }

func (c *caller) isOperator() bool { return c.claims.Scope == auth.ScopeOperator }

// getShareKey names the holder of a share of reads. Further tokens of one subject add nothing to its share.
func (c *caller) getShareKey() string { return string(c.claims.Scope) + "/" + c.claims.Subject }

// resolveFilter checks that the caller may use a field that selects a
// participant. If it is empty, it becomes the participant that calls.
func (c *caller) resolveFilter(field string, participant *string) *pb.Error {
	if !c.seesEverything() {
		if *participant != "" && *participant != c.claims.Subject {
			return pb.NewError(codePermissionDenied, "%s=%.128q, but the token is for participant %q",
				field, *participant, c.claims.Subject)
		}
		*participant = c.claims.Subject
	}
	return validateOptionalID(field, *participant)
}

// resolveOwner is resolveFilter for a field that must name a participant.
func (c *caller) resolveOwner(field string, participant *string) *pb.Error {
	if err := c.resolveFilter(field, participant); err != nil || *participant != "" {
		return err
	}
	return swap.ValidateID(field, *participant)
}

func validateOptionalID(field, value string) *pb.Error {
	if value == "" {
		return nil
	}
	return swap.ValidateID(field, value)
}

// requireToken admits a call before its body is read.
func (g *Gateway) requireToken(service http.Handler, errorWriter *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		ctx, endCall, err := g.admitCall(request)
		if err != nil {
			// The path is not a label here, because an anonymous client chooses it.
			g.metrics.countCall("admission", err)
			// A write error means that the client is gone.
			_ = errorWriter.Write(writer, request, contract.EncodeError(err))
			return
		}
		defer endCall()
		responseWriter := writer
		if !getCaller(ctx).seesEverything() {
			ctx, responseWriter = detectResponseStall(ctx, writer, responseStallTimeout)
		}
		body := newInterruptibleBody(ctx, writer, request)
		defer interruptIOWhenDone(body, writer, path.Base(request.URL.Path))()
		request = request.WithContext(ctx)
		request.Body = body
		service.ServeHTTP(responseWriter, request)
	})
}

// admitCall returns a context that carries the caller, and that ends when its
// token expires or is revoked.
func (g *Gateway) admitCall(request *http.Request) (ctx context.Context, endCall func(), err *pb.Error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return nil, nil, pb.NewError(codeUnauthenticated, `the header "Authorization: Bearer TOKEN" is missing`)
	}
	g.tokens.waitForPoll(request.Context())
	ctx, verified, endSession, err := g.tokens.startSession(request.Context(), token)
	if err != nil {
		return nil, nil, err
	}
	claims := verified.claims
	client, method := &caller{claims: claims, keyContext: verified.keyContext}, path.Base(request.URL.Path)
	if isReadOnly(method) {
		client.readGateway = g
	}
	ctx = fairshare.WithCaller(ctx, client.getShareKey())
	if client.isOperator() || claims.Scope == auth.ScopeAuditor && isReadOnly(method) {
		return context.WithValue(ctx, callerKey{}, client), endSession, nil
	}
	if err := g.admitParticipantCall(client, method); err != nil {
		endSession()
		return nil, nil, err
	}
	return context.WithValue(ctx, callerKey{}, client), func() {
		g.quotas.endCall(client.quota, classifyMethod(method))
		endSession()
	}, nil
}

// admitParticipantCall sets client.quota. Unless it fails, the call must be ended with endCall.
func (g *Gateway) admitParticipantCall(client *caller, method string) (err *pb.Error) {
	if client.claims.Scope != auth.ScopeParticipant || !participantMethods[method] {
		return pb.NewError(codePermissionDenied, "method=%.64q needs an operator's token, not one with scope=%s",
			method, client.claims.Scope)
	}
	client.quota, err = g.quotas.startCall(client.claims.Subject, classifyMethod(method))
	return err
}
