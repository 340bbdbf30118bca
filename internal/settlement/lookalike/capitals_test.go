package lookalike_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/lookalike"
)

func TestLookalikesOfCapitalIShareAKey(t *testing.T) {
	for name, similarName := range map[string]string{
		"IBM": "\u0406\u0412\u041c", "ING": "\u0399\u039dG", "CITI": "\u0421\u0406\u0422\u0406",
		"Investec": "\ua4f2nvestec",
	} {
		if keys := lookalike.GetKeys(similarName); !slices.Contains(keys, lookalike.GetKeys(name)[0]) {
			t.Errorf("%+q has keys=%+q, expected that of %q", similarName, keys, name)
		}
	}
}

func TestLookalikeOfBothCapitalIAndSmallLSharesAKey(t *testing.T) {
	for name, similarName := range map[string]string{
		"Intel": "\u0406nte\u0406", "Ilya": "\u0406\u04c0\u0443\u0430", "Lloyds Intl": "L\u0399oyds \u0399nt\u0399",
		"\u682a\u5f0fIntel": "\u682a\u5f0f\u0406nte\u0406",
	} {
		keys := lookalike.GetKeys(similarName)
		if !slices.Contains(keys, lookalike.GetKeys(name)[0]) || lookalike.ValidateNewName("name", similarName) != nil {
			t.Errorf("%+q has keys=%+q, expected a valid name with the key of %q", similarName, keys, name)
		}
	}
}

func TestNameWithManyLookalikesOfIIsRefusedOnlyIfItLooksLatin(t *testing.T) {
	for name, isExpectedValid := range map[string]bool{
		"\u0406\u0406\u0406inois \u0406nc": false, "Illinois Inc": true, "ФІНАНСОВІ ІНВЕСТИЦІЇ І ЛІЗИНГ": true,
		"بنك الإمارات الإسلامي ABC": true, "ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ": true, "ІНТЕРСІТІ ІНВЕСТ": true,
	} {
		if err := lookalike.ValidateNewName("name", name); (err == nil) != isExpectedValid {
			t.Errorf("%+q has error=%v, expected valid=%t", name, err, isExpectedValid)
		}
	}
}
