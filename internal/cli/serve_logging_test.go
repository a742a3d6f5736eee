package cli

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestLogFlagsSelectFormatAndLevel(t *testing.T) {
	var options logOptions
	command := &cobra.Command{}
	options.addFlags(command)
	require.ErrorContains(t, command.ParseFlags([]string{"--log-format", "xml"}), "expected text or json")
	require.ErrorContains(t, command.ParseFlags([]string{"--log-level", "loud"}), "expected debug, info, warn or error")
	require.NoError(t, command.ParseFlags([]string{"--log-format", "JSON", "--log-level", "Warn"}))

	var output bytes.Buffer
	logger := options.newLogger(&output, "agent", "north-1")
	logger.Info("omitted")
	logger.Warn("kept", "resource", "a\nb")
	var record map[string]any
	require.NoError(t, json.Unmarshal(output.Bytes(), &record))
	delete(record, "time")
	require.Equal(t, map[string]any{"level": "WARN", "msg": "kept", "node_role": "agent", "node_name": "north-1", "resource": "a\nb"}, record)
}
