package labtest

import (
	"database/sql"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// CheckMySQL returns the reason to skip a test of MySQL. In CI, a missing server fails the test.
func CheckMySQL(t testing.TB) error {
	_, err := toolchain.FindMySQL()
	if os.Getenv("CI") != "" {
		require.NoError(t, err)
	}
	return err
}

// BuildMySQLConfig converts a lab's URL of a MySQL.
func BuildMySQLConfig(address string) (*mysql.Config, error) {
	parsed, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	config := mysql.NewConfig()
	config.Net, config.Addr, config.User, config.DBName = "tcp", parsed.Host, parsed.User.Username(), strings.TrimPrefix(parsed.Path, "/")
	config.Passwd, _ = parsed.User.Password()
	config.Logger = &mysql.NopLogger{}
	return config, nil
}

// OpenMySQL returns a pool for a lab's URL, with the driver's defaults.
func OpenMySQL(address string) (*sql.DB, error) {
	config, err := BuildMySQLConfig(address)
	if err != nil {
		return nil, err
	}
	connector, err := mysql.NewConnector(config)
	return sql.OpenDB(connector), err
}
