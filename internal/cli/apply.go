package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/planner"
)

// maxPlanFileSize is the largest plan file in bytes, the planner's explanations included.
const maxPlanFileSize = 32 << 20

func newApplyCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "apply PLAN",
		Short: "Check a plan against the inventory and make it the current plan",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			plan, err := readPlanFile(arguments[0])
			if err != nil {
				return nil, err
			}
			return output.runOperatorCommand(ctx, controls, api.Command{Kind: api.CommandApply, Plan: &plan.Plan})
		}),
	}
}

// readPlanFile refuses a key that the planner does not write.
func readPlanFile(path string) (*planner.Plan, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxPlanFileSize+1))
	switch {
	case err != nil:
		return nil, err
	case len(content) > maxPlanFileSize:
		return nil, fmt.Errorf("%s: the file is larger than %d bytes", path, maxPlanFileSize)
	case !utf8.Valid(content):
		return nil, fmt.Errorf("%s: the file is compressed or not UTF-8, expected a plan in JSON", path)
	}
	var plan planner.Plan
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	// Unlike a Decoder, Unmarshal refuses what follows the first value.
	if err = json.Unmarshal(content, &plan); err == nil {
		decoder := json.NewDecoder(bytes.NewReader(content))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(new(planner.Plan))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: expected a plan in JSON: %w", path, err)
	}
	return &plan, nil
}
