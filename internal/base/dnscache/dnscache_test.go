package dnscache_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/dnscache"
)

func TestLookupOutlastsItsCallerAndServesLaterOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		type answer struct {
			delay     time.Duration
			addresses []string
			err       error
		}
		first, second := []string{"192.0.2.1"}, []string{"192.0.2.2"}
		answers := make(chan answer, 1)
		cache := dnscache.New(func(context.Context, string) ([]string, error) {
			next := <-answers
			time.Sleep(next.delay)
			return next.addresses, next.err
		})
		for _, step := range []struct {
			name     string
			answer   answer
			expected []string
		}{
			{name: "a slow first lookup", answer: answer{delay: 5 * time.Second, addresses: first}},
			{name: "a slow later lookup", answer: answer{delay: 5 * time.Second, addresses: first}, expected: first},
			{name: "a failed lookup", answer: answer{err: errors.New("no nameserver answers")}, expected: first},
			{name: "a changed record", answer: answer{delay: time.Millisecond, addresses: second}, expected: second},
		} {
			answers <- step.answer
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			addresses, err := cache.LookupHost(ctx, "node.test")
			cancel()
			if !slices.Equal(addresses, step.expected) || (err == nil) != (step.expected != nil) {
				t.Errorf("%s has addresses=%v and error=%v, expected %v", step.name, addresses, err, step.expected)
			}
			time.Sleep(time.Minute)
		}
	})
}
