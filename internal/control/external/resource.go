package external

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

// CheckHookFiles returns an error for each program or token file of a resource's hooks that this host cannot use.
// That of a missing one wraps fs.ErrNotExist.
func CheckHookFiles(service inventory.Service) (problems []error) {
	for _, action := range service.External.ListActions() {
		var err error
		if len(action.Command) > 0 {
			_, err = exec.LookPath(action.Command[0])
		} else if action.TokenFile != "" {
			_, err = os.ReadFile(action.TokenFile)
		}
		if errors.Is(err, exec.ErrNotFound) {
			err = fmt.Errorf("%q is not on the search path: %w", action.Command[0], fs.ErrNotExist)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("external.%s of service %q: %w", action.Name, service.Name, err))
		}
	}
	return problems
}

// ExecuteResourceHook makes a call of rollout.Machine.ListExternalCalls. The check also fails if a later hook could not start.
func ExecuteResourceHook(ctx context.Context, inv *inventory.Inventory, call rollout.HookCall) error {
	service, _ := inv.FindService(call.Resource)
	if service.External == nil {
		return errors.New("it was removed from the inventory")
	}
	for index, action := range service.External.ListActions() {
		if action.Name != call.Hook {
			continue
		}
		if isCheck := index == 0; isCheck {
			if problems := CheckHookFiles(service); len(problems) > 0 {
				return problems[0]
			}
		}
		return ExecuteAction(ctx, action.Action, call)
	}
	return fmt.Errorf("an external resource has no hook %q", call.Hook)
}
