package dayfile

import (
	"reflect"
	"strings"
	"testing"
)

func TestOrdinaryFormsOfAFileGiveTheSameObligations(t *testing.T) {
	const header = commaHeader + ",reference\n"
	const plain = header + "1,a,b,1,1250.50,\"rent, May\"\n2,b,\"c, Inc\",1,0.50,parts\n"
	loadContent := func(content string) ([]Obligation, error) {
		book, err := mixedFormat.NewReader(ReadOptions{HasAttributes: true}).LoadObligations(writeFile(t, content))
		if err != nil {
			return nil, err
		}
		return book.Obligations, nil
	}
	expected, err := loadContent(plain)
	if err != nil || len(expected) != 2 {
		t.Fatalf("obligations=%+v error=%v, expected two obligations", expected, err)
	}
	for name, content := range map[string]string{
		"bare CR":  strings.ReplaceAll(plain, "\n", "\r"),
		"exponent": strings.NewReplacer("1250.50", "1.25050E+03", "0.50", "5.0e-1").Replace(plain),
		"space except before a quote": strings.ReplaceAll(header, ",", ", ") +
			"1, a, b, 1, 1250.50,\"rent, May\"\n2, b,\"c, Inc\", 1, 0.50, parts\n",
		"space except in a quoted amount": strings.ReplaceAll(header, ",", ", ") +
			"1, a, b, 1, \"1,250.50\", \"rent, May\"\n2, b, \"c, Inc\", 1, 0.50, parts\n",
	} {
		if actual, err := loadContent(content); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: obligations=%+v error=%v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestAmbiguousFormsOfAFileAreRefusedWithTheCause(t *testing.T) {
	for content, expectedError := range map[string]string{
		commaHeader + "\r1,a,b,1,5\r2,a,b,1,5\n":                                 "mix a bare carriage return with LF",
		commaHeader + ",reference\n1,a,b,1,1,25050E+03\n":                        "the number may continue",
		commaHeader + "\n1,a,b,1,1.2505E+03\n":                                   "scientific notation may have lost digits",
		commaHeader + "\n1,a,b,1,1.250505E+03\n":                                 "too many decimal places",
		"id,ledger,amount,debtor,creditor,note\n\"1\",1,5,Smith, John,\"b\"\n":   "the name may continue",
		"id, ledger, amount, debtor, creditor, note\n1, 1, 5,\"a\", Acme, Inc\n": "the name may continue",
	} {
		_, err := mixedFormat.NewReader(ReadOptions{HasAttributes: true}).LoadObligations(writeFile(t, content))
		requireErrorContaining(t, err, expectedError)
	}
}
