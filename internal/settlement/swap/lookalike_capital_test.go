package swap_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/test/knownissue"
)

func TestLookalikesOfCapitalIShareAKey(t *testing.T) {
	for name, lookalike := range map[string]string{
		"IBM": "\u0406\u0412\u041c", "ING": "\u0399\u039dG", "CITI": "\u0421\u0406\u0422\u0406",
		"Investec": "\ua4f2nvestec",
	} {
		if keys := swap.GetLookalikeKeys(lookalike); !slices.Contains(keys, swap.GetLookalikeKeys(name)[0]) {
			t.Errorf("%+q has keys=%+q, expected that of %q", lookalike, keys, name)
		}
	}
}

func TestKnownIssueLookalikeOfBothCapitalIAndSmallLSharesAKey(t *testing.T) {
	var err error
	if !slices.Contains(swap.GetLookalikeKeys("\u0406nte\u0406"), swap.GetLookalikeKeys("Intel")[0]) {
		err = errors.New("the names share no key")
	}
	knownissue.ExpectFailure(t, "share no key", err)
}
