package labtest

import (
	"fmt"
	"testing"
)

// WipeRidgeReplicas empties every replica of resource at ridge, so that a copy must cross the link.
func (l *Lab) WipeRidgeReplicas(t testing.TB, resource string) {
	for _, command := range []string{"pause", "wipe", "resume"} {
		for number := 1; number <= 3; number++ {
			name := fmt.Sprintf("ridge-agent-%d", number)
			if command == "wipe" {
				name = fmt.Sprintf("ridge-%s-%d", resource, number)
			}
			l.MustRunCommand(t, "lab", command, "--directory", l.GetDirectory(), name)
		}
	}
}
