package client

import (
	"context"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// KeepTokenRenewed replaces the client's token whenever half of its remaining
// validity has passed. Streams of the Follow methods move to the new token by
// themselves. onRenewal, which may be nil, receives each new token; a program
// saves it there, because the token that it started with expires. The call
// returns nil once the token cannot be renewed further, and otherwise when ctx
// ends or a gateway refuses the token.
func (c *Client) KeepTokenRenewed(ctx context.Context, onRenewal func(token string)) error {
	var delays backoff
	for {
		renewed, err := c.RenewToken(ctx, &pb.RenewTokenRequest{})
		if err != nil {
			// A proxy's error or an untrusted certificate says nothing about the token.
			apiError := GetError(err)
			isRefused := !apiError.Retryable && !isUncertain(apiError) && !strings.HasPrefix(apiError.Message, untrustedGatewayMessage)
			if isRefused && ctx.Err() == nil {
				return apiError
			}
			if err := delays.waitForRetry(ctx); err != nil {
				return err
			}
			continue
		}
		delays = backoff{}
		if *c.httpClient.token.Swap(&renewed.Token) != renewed.Token && onRenewal != nil {
			onRenewal(renewed.Token)
		}
		if renewed.Identity.ExpiresAtMs >= renewed.Identity.RenewableUntilMs {
			return nil
		}
		if !wait.SleepUnlessDone(ctx, time.Until(time.UnixMilli(renewed.Identity.ExpiresAtMs))/2) {
			return ctx.Err()
		}
	}
}
