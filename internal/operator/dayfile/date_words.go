package dayfile

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const monthPattern = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`

// monthSpellings has one line for each month, which starts with its abbreviation in monthPattern. The languages are
// English, German, French, Spanish, Italian, Portuguese, Dutch and Swedish.
const monthSpellings = `jan january januar jänner janvier janv enero ene gennaio janeiro januari
feb february februar février fevrier févr febrero febbraio fevereiro fev februari
mar march märz maerz mär mrz mars marzo março maart mrt
apr april avril avr abril abr aprile
may mai mayo maggio maio mei maj
jun june juni juin junio giugno junho
jul july juli juillet juil julio luglio julho
aug august août aout agosto augustus augusti
sep sept september septembre septiembre settembre setembro
oct october oktober okt octobre octubre ottobre outubro
nov november novembre noviembre novembro
dec december dezember dez décembre déc diciembre dic dicembre dezembro`

// ignoredWords may occur within a date, or between it and a match of dueWord.
const ignoredWords = `st nd rd th er of de the on is date am zum le el il г
mon tue wed thu fri sat sun monday tuesday wednesday thursday friday saturday sunday`

const dueStems = `due|payable|pay ?by|matur|deadline|f(?:ä|ae)llig|zahlbar|[ée]ch[ée]ance|venc|scad|verval|förfall`

var (
	// dueWord matches a normalized word that announces a due date.
	dueWord = regexp.MustCompile(`^(?:(?:` + dueStems + `)\pL*|pay|by|before|bis)\PL*$`)
	// dateHeader matches the header of a column of dates.
	dateHeader = regexp.MustCompile(`(?i)(?:^|\PL)(?:` + dueStems + `|date|fecha)|datum|(?-i:\p{Ll}(?:Date|Due))`)

	wordReplacements = buildWordReplacements()
)

func buildWordReplacements() map[string]string {
	replacements := map[string]string{}
	for line := range strings.Lines(monthSpellings) {
		spellings := strings.Fields(line)
		for _, spelling := range spellings {
			replacements[spelling] = spellings[0]
		}
	}
	for word := range strings.FieldsSeq(ignoredWords) {
		replacements[word] = ""
	}
	return replacements
}

// normalizeWords returns text in lower case, with wordReplacements applied and one space between its words.
func normalizeWords(text string) string {
	var replaced strings.Builder
	for text = strings.ToLower(text); text != ""; {
		tail := strings.TrimLeftFunc(text, unicode.IsLetter)
		letters := text[:len(text)-len(tail)]
		if replacement, found := wordReplacements[letters]; found {
			letters = replacement
		}
		text = strings.TrimLeftFunc(tail, func(character rune) bool { return !unicode.IsLetter(character) })
		replaced.WriteString(letters)
		replaced.WriteString(tail[:len(tail)-len(text)])
	}
	isSeparator := func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(`()[]:;,="`, character)
	}
	isPunctuation := func(word string) bool { return strings.Trim(word, "-.") == "" }
	return strings.Join(slices.DeleteFunc(strings.FieldsFunc(replaced.String(), isSeparator), isPunctuation), " ")
}
