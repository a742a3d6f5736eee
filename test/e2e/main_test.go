// Package e2e tests the siteshift binary on running labs, as an operator and a client see it.
package e2e

import (
	"testing"

	"siteshift.example/siteshift/test/labtest"
)

// The exit codes of the command-line contract.
const (
	exitDone       = 0
	exitError      = 1
	exitUsage      = 2
	exitDeclined   = 3
	exitAborted    = 4
	exitIncomplete = 5
)

func TestMain(m *testing.M) { labtest.RunTests(m) }
