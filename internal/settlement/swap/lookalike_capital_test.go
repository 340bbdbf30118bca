package swap_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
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
