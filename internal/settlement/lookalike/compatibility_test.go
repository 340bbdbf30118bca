package lookalike_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/lookalike"
)

func hasSharedKey(left, right string) bool {
	rightKeys := lookalike.GetKeys(right)
	var index lookalike.WildcardIndex
	for _, key := range rightKeys {
		index.AddKey(key)
	}
	leftKeys := index.ExpandKeys(lookalike.GetKeys(left))
	return slices.ContainsFunc(leftKeys, func(key string) bool { return slices.Contains(rightKeys, key) })
}

func TestCompatibilityCharacterSharesAKeyWithItsConfusable(t *testing.T) {
	for similarName, name := range map[string]string{
		"App\u2160e": "Apple", "App\U0001d5a8e": "Apple", "App\uff29e": "Apple", "\u2160BM": "IBM",
		"\u2160nte\u2160": "Intel", "\u0406nte\uff29": "Intel", "\u217cBM": "IBM", "Be\u2161": "Bell",
		"\u2161ya": "Ilya", "Si\u2163er": "Silver", "\u017ford": "ford", "G\U0001d7ceogle": "Google",
	} {
		if err := lookalike.ValidateNewName("name", similarName); err != nil || !hasSharedKey(similarName, name) {
			t.Errorf("%+q has error=%v and keys=%+q, expected a valid name with the key of %q",
				similarName, err, lookalike.GetKeys(similarName), name)
		}
	}
	if name := "\u2160\u2160\uff29inois \U0001d5a8nc"; lookalike.ValidateNewName("name", name) == nil {
		t.Errorf("%+q is valid, expected an error for its 4 look-alikes of I and l", name)
	}
}

func TestOrdinaryNameWithCompatibilityCharactersIsValidAndDistinct(t *testing.T) {
	names := []string{
		"ＮＩＰＰＯＮ ＩＮＤＵＳＴＲＩＡＬ ＩＮＩＴＩＡＴＩＶＥ", "株式会社ＩＨＩ", "Ｉｌｌｉｎｏｉｓ Ｉｎｃ", "Fund Ⅰ", "Fund Ⅱ", "Fund Ⅲ", "Fund Ⅳ",
		"Fund Ⅲ Series Ⅲ", "Instaŀlacions Metaŀlúrgiques Coŀlectives Iŀluminació", "ÍÍÍÍ Ltd", "ｆｉｒｍ－１０", "firm-lo",
	}
	for index, name := range names {
		if err := lookalike.ValidateNewName("name", name); err != nil {
			t.Errorf("%q has error=%v, expected none", name, err)
		}
		for _, other := range names[:index] {
			if hasSharedKey(name, other) {
				t.Errorf("%q shares a key with %q, expected none", name, other)
			}
		}
	}
}

func TestCapitalizedNameWithManyLookalikesOfISharesAKey(t *testing.T) {
	for similarName, name := range map[string]string{
		"\u0412\u0456\u04c0\u04c0 \u0406\u04c0\u04c0": "Bill Ill",
		"\u0412\u0456\u04cf\u04cf \u0406\u04cf\u04cf": "Bill Ill",
		"B\u04cfll": "Bill",
		"\u0406\u0455\u04c0\u0430 \u0406\u04c0\u0435\u0430\u04c0":       "Isla Ileal",
		"\uff29\uff29\uff29\uff49\uff4e\uff4f\uff49\uff53 \uff29\uff4e": "Illinois In",
	} {
		if !hasSharedKey(similarName, name) {
			t.Errorf("%+q has keys=%+q, expected the key of %q", similarName, lookalike.GetKeys(similarName), name)
		}
	}
}

func TestEveryReadingOfManyLookalikesOfISharesAKey(t *testing.T) {
	// The look-alike is Cyrillic, and one of its capitals does not begin a word.
	const similarName = "\u041c\u0441\u0406\u04cf\u04cf \u041d\u0430\u04cf\u04cf"
	names := []string{"McIll Hall", "Mc\u0406ll HaIl", "\u041c\u0441\u0456\u04c0\u04c0 \u041d\u0430\u04c0\u04c0"}
	for mask := range 1 << 5 {
		name := []byte("Mc??? Ha??")
		for bit, offset := range []int{2, 3, 4, 8, 9} {
			name[offset] = "Il"[mask>>bit&1]
		}
		names = append(names, string(name))
	}
	for _, name := range names {
		if !hasSharedKey(similarName, name) || !hasSharedKey(name, similarName) {
			t.Errorf("%+q has keys=%+q, expected the key of %+q", similarName, lookalike.GetKeys(similarName), name)
		}
	}
}

func TestWildcardsEquateNoASCIILetters(t *testing.T) {
	names := []string{
		"Mill Hail", "Mill Hall", "Mail Fund Ⅲ Series Ⅱ", "Mall Fund Ⅲ Series Ⅱ", "Mall Fund Ⅱ Series Ⅲ",
		"ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ Mail", "ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ Mall", "ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ", "ΒΙΟΤΕΧΝΙΚΗ ΕΤΑΙΡΕΙΑ",
	}
	for _, left := range names {
		for _, right := range names {
			if left != right && hasSharedKey(left, right) {
				t.Errorf("%q shares a key with %q, expected none", left, right)
			}
		}
	}
}
