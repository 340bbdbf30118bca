// Package client is the Go SDK of Cervane.
//
// A Client has a method for every RPC of ClearingService. Calls that are safe
// to repeat are retried, with the same IDs, while their error is retryable.
// On top of those it offers pipelines for high rates (NewWriter, NewSubmitter),
// streams that resume by themselves (FollowLedger, FollowCycles,
// FollowParticipant), iterators over paged lists, and the participant Agent.
//
// A unary call fails with a *pb.Error, or with the context's error; see GetError.
package client

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const (
	// MaxBatchItems is the maximum number of writes or submissions in one call.
	MaxBatchItems = contract.MaxBatchItems
	// DefaultRetryTimeout covers a leader election and a gateway restart several times over.
	DefaultRetryTimeout = 15 * time.Second
)

// Config describes how to reach a cluster.
type Config struct {
	// Addresses lists gateways as host:port. A name stands for all its IP addresses. The client uses
	// one at random, and moves to another when it cannot be reached, or cannot reach the cluster.
	// $HTTPS_PROXY and $NO_PROXY apply.
	Addresses []string
	// KeepAddressOrder tries Addresses in their order, for example to prefer the gateway of the client's site.
	// It is off so that clients spread over the gateways; see journal/decisions/sdk-connections.md.
	KeepAddressOrder bool
	// Token is a participant's or an operator's bearer token.
	Token string
	// CAFile is the PEM file of the authority that signed the gateways'
	// certificates. It is read again for each connection. If it is empty, the
	// system's authorities are used.
	CAFile string
	// RetryTimeout is how long after its first failure a call or a pipelined
	// item is still retried. Waiting for an overloaded gateway counts as a failure. Zero selects DefaultRetryTimeout, and a negative
	// value disables retries.
	RetryTimeout time.Duration
	// CompressStreams asks for compressed streams of ledgers and shards, at under half their size.
	// It is off because it costs both ends CPU time. Turn it on if the network limits a
	// stream; see journal/measurements/stream-scaling.md.
	CompressStreams bool
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	cervanev1connect.ClearingServiceClient
	transport    *failoverTransport
	retryTimeout time.Duration
	// These are the arguments of ClearingServiceClient's constructor.
	httpClient *authorizingClient
	baseURL    string
	options    connect.ClientOption
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("client: Addresses is empty, expected at least one host:port")
	}
	transport, err := newFailoverTransport(config)
	if err != nil {
		return nil, err
	}
	return newClient(transport, config.Token, cmp.Or(config.RetryTimeout, DefaultRetryTimeout)), nil
}

func newClient(transport *failoverTransport, token string, retryTimeout time.Duration) *Client {
	httpClient := &authorizingClient{transport: transport}
	httpClient.token.Store(&token)
	baseURL := "https://" + transport.addresses[0]
	options := connect.WithClientOptions(
		connect.WithGRPC(),
		connect.WithCodec(contract.BinaryCodec{}),
		connect.WithInterceptors(newRetryInterceptor(httpClient, retryTimeout), watchInterceptor{transport}),
	)
	if transport.compressStreams {
		options = connect.WithClientOptions(options,
			connect.WithAcceptCompression(contract.StreamCompression, contract.NewStreamDecompressor,
				contract.NewStreamCompressor))
	}
	return &Client{
		ClearingServiceClient: cervanev1connect.NewClearingServiceClient(httpClient, baseURL, options),
		transport:             transport, retryTimeout: retryTimeout,
		httpClient: httpClient, baseURL: baseURL, options: options,
	}
}

// WithToken returns a client that shares c's connections and sends another token.
func (c *Client) WithToken(token string) *Client {
	return newClient(c.transport, token, c.retryTimeout)
}

// Close closes the connections that have no call in progress.
func (c *Client) Close() {
	c.transport.closeIdleConnections(c.transport.shared)
	c.transport.closeIdleConnections(c.transport.sharedBulk)
}

// GetError returns the API error that err is or carries, or nil if err is nil.
// A failure to get an answer is UNAVAILABLE, and so is any later failure of the same call
// except the write's verdict. After UNAVAILABLE or INTERNAL a write may or may not have
// applied: repeat it with the same ID to find out.
func GetError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	return contract.DecodeError(err)
}

// authorizingClient adds the bearer token to each request.
type authorizingClient struct {
	transport *failoverTransport
	token     atomic.Pointer[string]
}

// maxTokenBytes is a gateway's limit on all headers of a request.
const maxTokenBytes = 16 << 10

func (c *authorizingClient) getToken() string { return *c.token.Load() }

// isRenewed reports whether err refuses usedToken, which has since been replaced.
func (c *authorizingClient) isRenewed(err *pb.Error, usedToken string) bool {
	return err.Code == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED && c.getToken() != usedToken
}

func (c *authorizingClient) Do(request *http.Request) (*http.Response, error) {
	// Connect would report these refusals like a lost connection, which is retried.
	token := c.getToken()
	if len(token) > maxTokenBytes || strings.ContainsFunc(token, unicode.IsControl) {
		return nil, errors.Join(request.Body.Close(), pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			"the token has a control character, or more than %d bytes", maxTokenBytes))
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.transport.sendRequest(request)
	if err == nil && (response.StatusCode == http.StatusNotFound ||
		response.StatusCode == http.StatusRequestHeaderFieldsTooLarge) {
		// INVALID_ARGUMENT would pass for the verdict of a write that an earlier attempt has applied.
		return nil, errors.Join(response.Body.Close(), pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL,
			"path=%s has HTTP status %q, expected a gateway that serves it", request.URL.Path, response.Status))
	}
	return response, err
}
