// Package knownbug marks a test as an expected failure of a bug in docs/known-issues.md.
package knownbug

import "testing"

// Expect fails the test unless hasSymptom is true, so that the fix of bugID has to turn the test into a regression test.
// The test's other assertions must hold as usual.
func Expect(t testing.TB, bugID string, hasSymptom bool, symptom string) {
	t.Helper()
	if !hasSymptom {
		t.Fatalf("bug %s no longer shows (%s): assert the right result, and remove it from docs/known-issues.md", bugID, symptom)
	}
	t.Logf("expected failure %s: %s", bugID, symptom)
}
