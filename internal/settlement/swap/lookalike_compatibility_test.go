package swap_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
)

func hasSharedKey(left, right string) bool {
	rightKeys := swap.GetLookalikeKeys(right)
	return slices.ContainsFunc(swap.GetLookalikeKeys(left), func(key string) bool { return slices.Contains(rightKeys, key) })
}

func TestCompatibilityCharacterSharesAKeyWithItsConfusable(t *testing.T) {
	for lookalike, name := range map[string]string{
		"App\u2160e": "Apple", "App\U0001d5a8e": "Apple", "App\uff29e": "Apple", "\u2160BM": "IBM",
		"\u2160nte\u2160": "Intel", "\u0406nte\uff29": "Intel", "\u217cBM": "IBM", "Be\u2161": "Bell",
		"\u2161ya": "Ilya", "Si\u2163er": "Silver", "\u017ford": "ford", "G\U0001d7ceogle": "Google",
	} {
		if err := swap.ValidateNewName("name", lookalike); err != nil || !hasSharedKey(lookalike, name) {
			t.Errorf("%+q has error=%v and keys=%+q, expected a valid name with the key of %q",
				lookalike, err, swap.GetLookalikeKeys(lookalike), name)
		}
	}
	if name := "\u2160\u2160\uff29inois \U0001d5a8nc"; swap.ValidateNewName("name", name) == nil {
		t.Errorf("%+q is valid, expected an error for its 4 look-alikes of I and l", name)
	}
}

func TestOrdinaryNameWithCompatibilityCharactersIsValidAndDistinct(t *testing.T) {
	names := []string{
		"ＮＩＰＰＯＮ ＩＮＤＵＳＴＲＩＡＬ ＩＮＩＴＩＡＴＩＶＥ", "株式会社ＩＨＩ", "Ｉｌｌｉｎｏｉｓ Ｉｎｃ", "Fund Ⅰ", "Fund Ⅱ", "Fund Ⅲ", "Fund Ⅳ",
		"Fund Ⅲ Series Ⅲ", "Instaŀlacions Metaŀlúrgiques Coŀlectives Iŀluminació", "ÍÍÍÍ Ltd", "ｆｉｒｍ－１０", "firm-lo",
	}
	for index, name := range names {
		if err := swap.ValidateNewName("name", name); err != nil {
			t.Errorf("%q has error=%v, expected none", name, err)
		}
		for _, other := range names[:index] {
			if hasSharedKey(name, other) {
				t.Errorf("%q shares a key with %q, expected none", name, other)
			}
		}
	}
}
