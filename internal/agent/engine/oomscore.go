package engine

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
)

// ResetOOMScore removes the protection from the OOM killer that the server has inherited from the agent. It is for a server whose
// main process grows with its data.
func (p *Process) ResetOOMScore() {
	path := fmt.Sprintf("/proc/%d/oom_score_adj", p.GetPID())
	if score, _ := os.ReadFile(path); strings.HasPrefix(string(score), "-") {
		if err := os.WriteFile(path, []byte("0"), 0); err != nil {
			slog.Warn("the server keeps the agent's oom_score_adj", "error", err)
		}
	}
}
