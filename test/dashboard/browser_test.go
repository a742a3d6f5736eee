// Package dashboard drives the dashboard in headless Chromium, against labs and a full-size status.
package dashboard

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots to this directory")

func TestMain(m *testing.M) { labtest.RunTests(m) }

type page struct {
	t   *testing.T
	ctx context.Context
}

// openPage starts a browser. An exception or a violation of the content security policy fails the test.
func openPage(t *testing.T, url string) page {
	// By default, the browser has only 20 s to start.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WSURLReadTimeout(labtest.Timeout))
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocator)
	var console sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		console.Wait()
	})
	require.NoError(t, chromedp.Do(ctx))
	messages := chromedp.Console(ctx)
	console.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			// Some tests make the calls of the page fail.
			if message.Type != "debug" && (message.Source != "network" || !strings.Contains(message.URL, "/api/")) {
				t.Errorf("console message from %s:%d: %s", message.URL, message.Line+1, message.Text)
			}
		}
	})
	p := page{t, ctx}
	p.runActions(chromedp.EmulateViewport(1360, 860), chromedp.Navigate(url))
	return p
}

func (p page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, labtest.Timeout)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, actions...))
}

func evaluateScript[Result any](p page, format string, values ...any) Result {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[Result](fmt.Sprintf(format, values...), chromedp.EvalAwaitPromise))
	require.NoError(p.t, err)
	return result
}

// readText joins the words of every element that matches selector.
func (p page) readText(selector string) string {
	return strings.Join(strings.Fields(evaluateScript[string](p, `[...document.querySelectorAll(%q)].map((element) => element.innerText).join(" ")`, selector)),
		" ")
}

func (p page) countElements(selector string) int {
	return evaluateScript[int](p, `document.querySelectorAll(%q).length`, selector)
}

func (p page) waitForText(selector, pattern string) {
	p.t.Helper()
	labtest.WaitUntil(p.t, func() error {
		if text := p.readText(selector); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("%s has the text %.2000q, expected a match of %s", selector, text, pattern)
		}
		return nil
	})
}

// requireWithinViewport fails if an element that matches selector needs horizontal scrolling.
func (p page) requireWithinViewport(selector string) {
	p.t.Helper()
	require.Positive(p.t, p.countElements(selector))
	require.Zero(p.t, evaluateScript[int](p, `[...document.querySelectorAll(%q)].map((element) => element.getBoundingClientRect())
		.filter((box) => box.width === 0 || box.left < 0 || box.right > innerWidth).length`, selector), "elements of %s outside the viewport", selector)
}

// clickElement clicks with the mouse. It repeats a click that misses because an update has moved the element.
func (p page) clickElement(selector string) {
	p.t.Helper()
	labtest.WaitUntil(p.t, func() error {
		point := evaluateScript[[]float64](p, `(() => {
			const element = document.querySelector(%q);
			if (!element || element.disabled) return [];
			window.wasClicked = false;
			window.addEventListener("click", (event) => {
				window.wasClicked = element.contains(event.target);
				if (!window.wasClicked) { event.preventDefault(); event.stopPropagation(); }
			}, { capture: true, once: true });
			element.scrollIntoView({ block: "center" });
			const box = element.getBoundingClientRect();
			return [box.x + box.width / 2, box.y + box.height / 2];
		})()`, selector)
		if len(point) == 0 {
			return fmt.Errorf("%s is absent or disabled", selector)
		}
		p.runActions(chromedp.MouseClickXY(point[0], point[1]))
		if !evaluateScript[bool](p, "window.wasClicked") {
			return fmt.Errorf("the click missed %s", selector)
		}
		return nil
	})
}

func (p page) typeText(selector, text string) {
	p.clickElement(selector)
	p.runActions(chromedp.KeyEvent(text))
}

func (p page) openView(name string) {
	selector := `nav a[href="#"]`
	if name != "" {
		selector = fmt.Sprintf(`nav a[href="#view=%s"]`, name)
	}
	p.clickElement(selector)
	p.waitForText(selector+"[aria-current]", ".")
}

func (p page) openDialog(kind, batch string, weight int, reason string) {
	p.clickElement(fmt.Sprintf(`button[data-command=%q][data-batch=%q]`, kind, batch))
	p.clickElement(fmt.Sprintf(`dialog input[value="%d"]`, weight))
	p.typeText("dialog input[name=reason]", reason)
}

// confirmDialog confirms, waits for a result that matches pattern, and closes the dialog.
func (p page) confirmDialog(pattern string) {
	p.t.Helper()
	p.clickElement("dialog button[name=confirm]")
	p.waitForText("dialog .result", ".")
	require.Regexp(p.t, pattern, p.readText("dialog .result"))
	p.saveScreenshot("result")
	p.clickElement("dialog button[name=close]")
}

func (p page) saveScreenshot(name string) {
	if *screenshotDirectory == "" {
		return
	}
	evaluateScript[bool](p, "window.scrollTo(0, 0), true")
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
}

func selectRow(name string) string { return fmt.Sprintf("tr[data-key=%q]", name) }
