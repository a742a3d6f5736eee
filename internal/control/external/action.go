package external

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/processgroup"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// maxHookOutputSize is the end of a failed command's stderr that its error quotes.
	maxHookOutputSize = 200
	// outputTimeout limits the wait for descendants that keep a command's stderr open.
	outputTimeout = 100 * time.Millisecond
)

// ExecuteAction runs the command of a hook, or posts to its URL. ctx must have a deadline.
func ExecuteAction(ctx context.Context, action inventory.Action, call rollout.HookCall) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if action.URL == "" {
		return runHookCommand(ctx, action.Command, call)
	}
	return PostWebhook(ctx, inventory.Webhook{URL: action.URL, TokenFile: action.TokenFile}, call.IdempotencyKey, call)
}

func runHookCommand(ctx context.Context, arguments []string, call rollout.HookCall) error {
	var stderr tailBuffer
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr, command.WaitDelay = &stderr, outputTimeout
	command.Env = append(os.Environ(),
		"SITESHIFT_HOOK="+call.Hook, "SITESHIFT_BATCH="+call.Batch, "SITESHIFT_STAGE="+call.Stage, "SITESHIFT_IDEMPOTENCY_KEY="+call.IdempotencyKey,
		fmt.Sprint("SITESHIFT_WEIGHT=", call.Weight), fmt.Sprint("SITESHIFT_UNDO=", call.IsUndo), fmt.Sprint("SITESHIFT_SEQUENCE=", call.Sequence),
	)
	if call.From != "" {
		command.Env = append(command.Env,
			"SITESHIFT_RESOURCE="+call.Resource, fmt.Sprint("SITESHIFT_FROM=", call.From), fmt.Sprint("SITESHIFT_TO=", call.To), fmt.Sprint("SITESHIFT_EPOCH=", call.Epoch))
	}
	// A new leader repeats the call after its timeout, so the command must end then even if this node is paused.
	deadline, _ := ctx.Deadline()
	group, err := processgroup.Start(command, deadline)
	if err != nil {
		return err
	}
	select {
	case <-group.Exited:
		err = group.Release()
		if err != nil && time.Now().After(deadline) {
			<-ctx.Done()
			err = context.Cause(ctx)
		}
	case <-ctx.Done():
		_ = group.Kill() // The cause explains the kill.
		err = context.Cause(ctx)
	}
	if output := strings.Join(strings.Fields(strings.ToValidUTF8(string(stderr), "")), " "); err != nil && output != "" {
		return errors.New(err.Error() + ": " + output)
	}
	return err
}

// tailBuffer keeps the last maxHookOutputSize bytes that are written to it.
type tailBuffer []byte

func (b *tailBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	*b = (*b)[max(0, len(*b)-maxHookOutputSize):]
	return len(data), nil
}
