package dayfile

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

const monthPattern = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`

// monthSpellings has one line for each month, which starts with its abbreviation in monthPattern. The languages are
// English, German, French, Spanish, Italian, Portuguese, Dutch and Swedish.
const monthSpellings = `jan january januar jänner janvier janv enero ene gennaio gen janeiro januari
feb february februar février fevrier févr febrero febbraio fevereiro fev februari
mar march märz maerz mär mrz mars marzo março maart mrt
apr april avril avr abril abr aprile
may mai mayo maggio mag maio mei maj
jun june juni juin junio giugno giu junho
jul july juli juillet juil julio luglio lug julho
aug august août aout agosto ago augustus augusti
sep sept september septembre septiembre settembre setembro
oct october oktober okt octobre octubre ottobre ott outubro
nov november novembre noviembre novembro
dec december dezember dez décembre déc diciembre dic dicembre dezembro`

// These months count only in forms that ordinary text has with any other word. Each is read as December.
const (
	// phraseMonths are Spanish, Portuguese, Catalan, Galician and Maltese.
	phraseMonths = `setiembre set out gener febrer març maig juny juliol agost setembre desembre
xaneiro febreiro xuño xullo decembro
jannar frar marzu mejju ġunju lulju awwissu settembru ottubru novembru diċembru`
	// abbreviatedMonths are Turkish and Polish.
	abbreviatedMonths = `oca şub nis haz tem ağu eyl eki kas ara sty lut kwi cze lip sie wrz paź lis gru`
	hungarianMonths   = `január febr február márc március ápr április máj május jún június júl július augusztus
szept szeptember október`
)

// weekdaySpellings has the weekdays of the languages of monthSpellings that are not in ignoredWords.
const weekdaySpellings = `tues weds thur thurs montag dienstag mittwoch donnerstag freitag samstag sonntag
lundi mardi mercredi jeudi vendredi samedi dimanche lun mar mer jeu ven sam dim
lunes martes miércoles miercoles jueves viernes sábado sabado domingo mié mie jue vie sáb sab dom
lunedì martedì mercoledì giovedì venerdì sabato domenica gio
segunda-feira terça-feira quarta-feira quinta-feira sexta-feira seg ter qua qui sex
maandag dinsdag woensdag donderdag vrijdag zaterdag zondag ma wo vr za zo
måndag tisdag onsdag torsdag fredag lördag söndag mån tis ons tor tors fre lör sön`

// ignoredWords may occur within a date, or between it and a match of dueWord.
const ignoredWords = `st nd rd th er of de the on is date am zum le el il г r
mon tue wed thu fri sat sun monday tuesday wednesday thursday friday saturday sunday mo di mi do fr sa so`

const dueStems = `due|payable|pay ?by|matur|deadline|f(?:ä|ae)llig|zahlbar|[ée]ch[ée]ance|venc|scad|verval|förfall|` +
	`zahlungs(?:ziel|termin)|betaldag`

var (
	// dueWord matches a normalized word that announces a due date.
	dueWord = regexp.MustCompile(`^(?:(?:` + dueStems + `)\pL*|pay|by|before|bis)\PL*$`)
	// dateHeader matches the header of a column of dates.
	dateHeader = regexp.MustCompile(`(?i)(?:^|\PL)(?:` + dueStems + `|date|fecha|valuta|termin(?:e|\PL|$)|data\PL|` +
		`(?:pay|payment|settle|settlement)\PL*(?:on|by|day|date)(?:\PL|$))|datum|` +
		`(?-i:\p{Ll}(?:Date|Due))`)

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

// buildAlternation returns a pattern without a group that matches any of words, which white space separates.
func buildAlternation(words string) string {
	return `(?:` + strings.Join(strings.Fields(words), "|") + `)`
}

// normalizeCharacter returns the lower case of a letter, a hyphen for any dash or connector, a slash for a backslash,
// and a space for any other punctuation or symbol that occurs in no date. It keeps "%", because "1 net 30"
// has the form of a date.
func normalizeCharacter(character rune) rune {
	switch {
	case unicode.In(character, unicode.Dash, unicode.Pc):
		return '-'
	case character == '\\':
		return '/'
	case unicode.In(character, unicode.P, unicode.S) && !strings.ContainsRune("./%", character):
		return ' '
	}
	return unicode.ToLower(character)
}

// normalizeWords returns text in lower case, with wordReplacements applied and one space between its words.
func normalizeWords(text string) string {
	var replaced strings.Builder
	for text = strings.Map(normalizeCharacter, norm.NFC.String(text)); text != ""; {
		tail := strings.TrimLeftFunc(text, unicode.IsLetter)
		letters := text[:len(text)-len(tail)]
		if replacement, found := wordReplacements[letters]; found {
			letters = replacement
		}
		text = strings.TrimLeftFunc(tail, func(character rune) bool { return !unicode.IsLetter(character) })
		replaced.WriteString(letters)
		separator := tail[:len(tail)-len(text)]
		if separator != "" && separator[0] != ' ' && dueWord.MatchString(letters) {
			separator = " " + strings.TrimLeft(separator, "-.")
		}
		replaced.WriteString(separator)
	}
	isPunctuation := func(word string) bool { return strings.Trim(word, "-.") == "" }
	return strings.Join(slices.DeleteFunc(strings.Fields(replaced.String()), isPunctuation), " ")
}
