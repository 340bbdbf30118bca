package console_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkClosedDays follows checkStatement, on the home page of mill.
func (c *consoleTest) checkClosedDays(t *testing.T) {
	for _, date := range []string{"2026-03-02", "2026-03-03"} {
		requireSuccess(t)(c.api.CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: date}))
	}
	c.waitForText(t, `(?s)Closed days.*2026-03-03[^\n]*\s+final\s+2026-03-02[^\n]*\s+final`)
	c.saveScreenshot(t, "closed-days")
	for _, download := range []struct{ fromDate, extension, expected string }{
		{"2026-03-03", "csv",
			`^statement-mill-2026-03-03\.csv date,.*\n2026-03-03,mill,1,\w+,,OPENING_BALANCE,,0.00,0.00,440.00,`},
		{"2026-03-01", "xml",
			`(?s)^statement-mill-2026-03-01-to-2026-03-03\.xml <\?xml.*rent-0.*2026-03-03-1.*</Document>\n$`},
	} {
		evaluateScript[string](t, c.browser, fmt.Sprintf(`document.querySelector('[name=fromDate]').value = '%s';
			document.querySelector('[name=format]').value = '%s'`, download.fromDate, download.extension))
		c.runSteps(t, chromedp.Click(chromedp.CSS("button[name=days]")))
		expected := regexp.MustCompile(download.expected)
		clustertest.WaitUntil(t, func() error {
			text := evaluateScript[string](t, c.browser, "`${window.fileName} ${window.csv}`")
			if !expected.MatchString(text) {
				return fmt.Errorf("download = %q, expected a match of %s", text, expected)
			}
			return nil
		})
	}
}
