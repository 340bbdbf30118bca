package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	webhookTimeout = 30 * time.Second
	// maxResponseBytes of a response are read, so that its connection can be reused.
	maxResponseBytes = 64 << 10
)

// webhookSink posts one event at a time, signed as the Standard Webhooks specification says.
type webhookSink struct {
	address string
	signer  *standardwebhooks.Webhook
	client  *http.Client
}

// NewWebhookSink takes a secret in base64, with or without the prefix "whsec_".
func NewWebhookSink(address, secret string) (Sink, error) {
	if parsed, err := url.Parse(address); err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Host == "" {
		return nil, errors.New("the webhook's address is malformed, expected an https or http URL")
	}
	signer, err := standardwebhooks.NewWebhook(secret)
	if err != nil {
		return nil, fmt.Errorf("the webhook's secret must be base64: %w", err)
	}
	// A redirect would turn the POST into a GET, whose success would drop the event.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &webhookSink{address, signer, &http.Client{Timeout: webhookTimeout, CheckRedirect: refuseRedirect}}, nil
}

func (s *webhookSink) DeliverEvents(ctx context.Context, events []*pb.FlatEvent) (int, error) {
	for index, event := range events {
		if err := s.postEvent(ctx, event); err != nil {
			return index, err
		}
	}
	return len(events), nil
}

func (s *webhookSink) postEvent(ctx context.Context, event *pb.FlatEvent) error {
	body, err := encodeEvent(event)
	if err != nil {
		return err
	}
	now := time.Now()
	signature, err := s.signer.Sign(event.Id, now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, event.Id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := s.client.Do(request)
	if err != nil {
		// The *url.Error quotes the path and the query, which can hold a key.
		return fmt.Errorf("post to host=%s: %w", request.URL.Host, errors.Unwrap(err))
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)
	if response.StatusCode/100 != 2 {
		err := fmt.Errorf("the webhook answered with status=%d, expected 2xx", response.StatusCode)
		return &delayedRetryError{err, parseRetryAfter(response.Header.Get("Retry-After"))}
	}
	return nil
}

// parseRetryAfter takes the seconds or the date of RFC 9110, section 10.2.3. It returns 0 for any other value.
func parseRetryAfter(value string) time.Duration {
	if date, err := http.ParseTime(value); err == nil {
		return time.Until(date)
	}
	// A number out of range gives the largest one.
	seconds, _ := strconv.ParseUint(value, 10, 32)
	return time.Duration(seconds) * time.Second
}

func (s *webhookSink) Close() { s.client.CloseIdleConnections() }
