package console_test

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

var screenshotDirectory = flag.String("screenshots", "", "save a screenshot of each tested page in this `directory`")

// browser is one tab of headless Chromium.
type browser struct {
	ctx     context.Context
	baseURL string

	mutex sync.Mutex
	// problems holds uncaught exceptions and violations of the content security policy.
	problems []string
}

func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome", "google-chrome-stable"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("the console's browser tests need chromium or google-chrome on PATH")
	return ""
}

func startBrowser(t *testing.T, executable, address string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executable),
		chromedp.WindowSize(1440, 900),
		chromedp.IgnoreCertErrors, // The cluster has its own authority.
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-quic", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.WSURLReadTimeout(clustertest.WaitTimeout),
	)
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	b := &browser{ctx: ctx, baseURL: "https://" + address + "/"}
	t.Cleanup(func() {
		closeTab()
		stopAllocator()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, problem := range b.problems {
			t.Errorf("browser: %s", problem)
		}
	})
	if err := chromedp.Do(ctx); err != nil {
		t.Fatalf("start %s: %v", executable, err)
	}
	go b.collectProblems(chromedp.Console(ctx))
	return b
}

// collectProblems ignores failed requests, which are routine while nodes are down.
func (b *browser) collectProblems(messages iter.Seq2[chromedp.ConsoleMessage, error]) {
	for message, err := range messages {
		if err == nil && message.Source != "network" && (message.IsException() || message.Type == "error") {
			b.mutex.Lock()
			b.problems = append(b.problems, message.String())
			b.mutex.Unlock()
		}
	}
}

func (b *browser) runSteps(t *testing.T, steps ...chromedp.Action[chromedp.Void]) {
	t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, clustertest.WaitTimeout)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		t.Fatal(err)
	}
}

func evaluateScript[Result any](t *testing.T, b *browser, expression string) Result {
	t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](expression))
	if err != nil {
		t.Fatalf("evaluate %s: %v", expression, err)
	}
	return result
}

func (b *browser) openRoute(t *testing.T, fragment string) {
	t.Helper()
	evaluateScript[string](t, b, fmt.Sprintf("location.hash = %q", fragment))
}

func (b *browser) searchID(t *testing.T, id string) {
	t.Helper()
	evaluateScript[bool](t, b, fmt.Sprintf(
		"document.querySelector('[role=search] input').value = %q; "+
			"document.querySelector('[role=search]').requestSubmit(); true", id))
}

// waitForText waits until the page's visible text matches every pattern.
func (b *browser) waitForText(t *testing.T, patterns ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		if err != nil {
			return err // The page is reloading.
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(text) {
				return fmt.Errorf("no text matches %q in:\n%s", pattern, text)
			}
		}
		return nil
	})
}

// waitForScript waits until expression is true.
func (b *browser) waitForScript(t *testing.T, expression string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if err == nil && !isTrue {
			return fmt.Errorf("%s is false, expected true", expression)
		}
		return err
	})
}

// requireNoText fails if the page's visible text matches pattern.
func (b *browser) requireNoText(t *testing.T, pattern string) {
	t.Helper()
	if text := evaluateScript[string](t, b, "document.body.innerText"); regexp.MustCompile(pattern).MatchString(text) {
		t.Errorf("expected no match of %q in:\n%s", pattern, text)
	}
}

func (b *browser) saveScreenshot(t *testing.T, name string) {
	t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
}
