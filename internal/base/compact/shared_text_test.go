package compact_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

func TestTextViewsIgnoreLaterChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var texts compact.SharedText
	var handles []compact.Text
	expected := map[compact.Text]string{{}: ""}
	checkTexts := func(get func(compact.Text) []byte, expected map[compact.Text]string) {
		t.Helper()
		for handle, value := range expected {
			if actual := string(get(handle)); actual != value {
				t.Fatalf("text=%.20q of %d bytes, expected %.20q of %d", actual, len(actual), value, len(value))
			}
		}
	}
	for range 20 {
		view, captured := texts.Capture(), maps.Clone(expected)
		for range 300 {
			length := 1 + random.IntN(compact.MaxTextBytes>>random.IntN(12))
			value := strings.Repeat(string(rune('a'+random.IntN(26))), length)
			added := texts.AddString(value)
			handles, expected[added] = append(handles, added), value
			if position := random.IntN(2 * len(handles)); position < len(handles) {
				texts.Remove(handles[position])
				delete(expected, handles[position])
				handles = append(handles[:position], handles[position+1:]...)
			}
		}
		checkTexts(view.Get, captured)
		checkTexts(texts.Get, expected)
		view.Release()
	}
}

func TestTextBlocksAreReusedAfterTheirViewsEnd(t *testing.T) {
	const roundCount, replacementCount = 20, 100
	testCases := map[string]func(view compact.TextView){
		"released": compact.TextView.Release,
		"dropped":  func(compact.TextView) { runtime.GC() },
	}
	for name, endView := range testCases {
		t.Run(name, func(t *testing.T) {
			var texts compact.SharedText
			text, isUsed := texts.AddString("text"), map[compact.Text]bool{}
			// A view is open at all times.
			for round, older := 0, texts.Capture(); round < roundCount; round++ {
				newer, captured := texts.Capture(), text
				expected := string(texts.Get(text))
				endView(older)
				for step := range replacementCount {
					texts.Remove(text)
					text = texts.AddString(fmt.Sprintf("%02d%02d", round, step))
					isUsed[text] = true
				}
				if actual := string(newer.Get(captured)); actual != expected {
					t.Fatalf("text=%q in round=%d, expected %q", actual, round, expected)
				}
				older = newer
			}
			if len(isUsed) > 4*replacementCount {
				t.Errorf("block_count=%d, expected at most %d", len(isUsed), 4*replacementCount)
			}
		})
	}
}
