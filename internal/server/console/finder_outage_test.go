package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/lab/fault"
)

func TestConsoleNamesTheFindersWhileTheyAreDown(t *testing.T) {
	test := startConsoleTest(t, "replica_count=1")
	postRing(t, test.api, "unfunded", false, []string{"alice", "bob"}, 1, 2)
	test.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder/all"})
	test.runSteps(t, chromedp.Navigate(test.baseURL))
	test.signInAsOperator(t)
	test.openRoute(t, "/participant?id=alice")
	test.waitForText(t, `The cycle finder cannot answer`)
}
