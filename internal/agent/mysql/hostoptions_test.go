package mysql

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// requestPlainDump requests the binary log as mysqlbinlog does by default, and returns once the server sends it.
func (r *testReplica) requestPlainDump() {
	connection, err := r.server.Load().logIn(r.getContext())
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = connection.Close() })
	_, err = connection.Write(mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, "SET @source_binlog_checksum = 'NONE'"))
	require.NoError(r.t, err)
	_, err = mysqlwire.ReadResult(connection, mysqlwire.BaseCapabilities)
	require.NoError(r.t, err)
	const offsetFlagsAndServerID = "\x04\x00\x00\x00" + "\x00\x00" + "\x01\x00\x00\x00"
	_, err = connection.Write(mysqlwire.AppendCommand(nil, mysqlwire.CommandBinlogDump, offsetFlagsAndServerID))
	require.NoError(r.t, err)
	payload, _, err := mysqlwire.ReadMessage(connection, mysqlwire.MaxMessageSize)
	require.NoError(r.t, err)
	require.EqualValues(r.t, mysqlwire.ReplyOK, payload[0], "%s", payload)
}

func TestACopyOfAServerWithUnusualOptionsServesAndKeepsItsTimeZoneAndCertificate(t *testing.T) {
	directory := t.TempDir()
	certificatePath, keyPath, importDirectory := filepath.Join(directory, "own.crt"), filepath.Join(directory, "own.key"), filepath.Join(directory, "import")
	first, second := startPreparedAdoption(t, func(plain *testReplica) {
		plain.runStatements(plain.connect(toolchain.MySQLSuperuser), `INSTALL COMPONENT 'file://component_validate_password';
			INSERT INTO mysql.time_zone VALUES (1, 'N'); INSERT INTO mysql.time_zone_name VALUES ('Test/Zone', 1);
			INSERT INTO mysql.time_zone_transition_type VALUES (1, 0, 3600, 0, 'T')`)
		require.NoError(t, errors.Join(os.Rename(plain.getPath("server-cert.pem"), certificatePath), os.Rename(plain.getPath("server-key.pem"), keyPath), os.Mkdir(importDirectory, 0o700)))
		require.NoError(t, os.WriteFile(plain.getPath(optionFileName), []byte("["+zoneGroup+"]\nrule = XST5\n[mysqld]\n"+
			"ssl-cert = "+certificatePath+"\nssl-key = "+keyPath+"\nsecure-file-priv = "+importDirectory+`
			auto-generate-certs = OFF
			caching-sha2-password-auto-generate-rsa-keys = OFF
			replica-compressed-protocol = ON
			max-allowed-packet = 1M
			max-prepared-stmt-count = 0
			loose-validate_password.special_char_count = 3
			`), 0o600))
	}, "SET GLOBAL time_zone = 'Test/Zone'")
	require.NoError(t, os.Remove(importDirectory))
	first.attach(second)
	first.AssumeEpoch(3)
	first.lead(3, second)
	first.requestPlainDump()
	first.runStatements(first.connect("shop"), "INSERT INTO items (id) VALUES (2)")
	require.Equal(t, "1,2", first.requireEqualValue(second, listItems))
	require.Equal(t, "XST Test/Zone 1048576", first.requireEqualValue(second, "SELECT CONCAT_WS(' ', @@system_time_zone, @@global.time_zone, @@global.max_allowed_packet)"))
	require.NoError(t, first.CheckFindings(first.getContext()))
	for _, name := range []string{"Ssl_server_not_after", "Caching_sha2_password_rsa_public_key"} {
		value, err := second.server.Load().readStatus(second.getContext(), name)
		require.NoError(t, err)
		require.NotEmpty(t, value, name)
	}

	second.lead(4, first)
	second.release(true)
	require.Equal(t, certificatePath+" XST", second.readValue("SELECT CONCAT_WS(' ', @@ssl_cert, @@system_time_zone)"))
	require.NoError(t, os.Remove(keyPath))
	_, missingPaths, err := second.readKeyOptions()
	require.NoError(t, err)
	require.Equal(t, []string{"ssl-key = " + keyPath}, missingPaths)
}

func TestAZoneWithoutAFileOnThisHostKeepsItsRule(t *testing.T) {
	path := filepath.Join(t.TempDir(), "localtime")
	require.NoError(t, os.WriteFile(path, []byte("TZif2\x00\n\x01\nWET0WEST,M3.5.0/1,M10.5.0\n"), 0o600))
	for value, expected := range map[string]string{":" + path: "WET0WEST,M3.5.0/1,M10.5.0", "<+09>-9": "<+09>-9", "": "UTC0"} {
		name, rule, err := describeZone([]string{"LANG=C", "TZ=" + value})
		require.NoError(t, err)
		require.Equal(t, []string{"", expected}, []string{name, rule})
		require.Equal(t, []string{"TZ=" + expected}, buildEnvironment("["+zoneGroup+"]\nname = Missing/Zone\n"+formatOption("rule", rule)))
	}
}
