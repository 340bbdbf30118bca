package dayfile

import "testing"

func TestSplitCellIsRefusedWhenTheLastCellIsOmitted(t *testing.T) {
	const nameHeader = "id,ledger,amount,debtor,creditor,note\n"
	const splitNumber, splitName = "the number may continue", "the name may continue"
	for content, expectedError := range map[string]string{
		commaHeader + ",at_ms\n1,a,b,1,1,250\n":                   splitNumber,
		commaHeader + ",at_ms\n1,a,b,1,5,000\n2,a,b,1,7,0\n":      splitNumber,
		commaHeader + ",units\n1,a,b,1,5,000\n2,a,b,1,7000,3\n":   splitNumber,
		nameHeader + "1,1,5,Acme, Inc,b\n":                        splitName,
		nameHeader + "1,1,5,a,Smith, John\n":                      splitName,
		nameHeader + "1,1,5,a,Acme,Inc.\n":                        splitName,
		nameHeader + "1, 1, 5, a, Acme, Ltd\n":                    splitName,
		commaHeader + ",at_ms\n1,a,b,1,1,250\n2,a,b,1,7,0\n":      "",
		commaHeader + ",code\n1,a,b,1,5,007\n2,a,b,1,7000,0012\n": splitNumber,
		nameHeader + "1,1,5,\"Acme, Inc\",b,\n":                   "",
		nameHeader + "1,1,5,a,\"Acme\", Inc\n":                    "",
		nameHeader + "1, 1, 5, a, b, rent\n":                      "",
		nameHeader + "1,1,5,a,b,\"rent, May\"\n":                  "",
		commaHeader + "\n1,a, b,1,5\n":                            "",
	} {
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{HasAttributes: true}, content)
		if expectedError != "" {
			requireErrorContaining(t, err, expectedError)
		} else if err != nil {
			t.Errorf("LoadObligations(%q) = %v, expected no error", content, err)
		}
	}
}

func TestSplitMemberNameIsRefused(t *testing.T) {
	for _, content := range []string{"participant,city\nSmith, John\n", "participant,city,cap\nAcme, Inc,\n"} {
		_, err := mixedFormat.NewReader(ReadOptions{IgnoredHeaders: []string{"city"}}).LoadMembers(writeFile(t, content))
		requireErrorContaining(t, err, "the name may continue")
	}
}
