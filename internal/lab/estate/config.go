package estate

import (
	"os"
	"slices"
	"strings"
)

// Config is the configuration of one service process.
type Config struct {
	Service       string
	Site          string
	ListenAddress string
	// ProxyURL is the HTTP proxy through which the service calls http://SERVICE/path.
	ProxyURL string
	// OTLPEndpoint is the base URL of an OTLP/HTTP receiver. If it is empty, nothing is traced.
	OTLPEndpoint string
	// StoreURLs maps a store name to its postgres:// or redis:// URL. A service ignores the stores
	// that it does not use.
	StoreURLs map[string]string
}

func (c *Config) mapVariablesToFields() map[string]*string {
	return map[string]*string{
		"SHOP_SERVICE":                &c.Service,
		"SHOP_SITE":                   &c.Site,
		"SHOP_LISTEN_ADDRESS":         &c.ListenAddress,
		"HTTP_PROXY":                  &c.ProxyURL,
		"OTEL_EXPORTER_OTLP_ENDPOINT": &c.OTLPEndpoint,
	}
}

// formatStoreVariable returns the environment variable for store, such as SHOP_ORDERS_DB_URL.
func formatStoreVariable(store string) string {
	return "SHOP_" + strings.ToUpper(strings.ReplaceAll(store, "-", "_")) + "_URL"
}

// BuildEnvironment returns the NAME=value pairs from which ReadEnvironment reproduces c.
func (c Config) BuildEnvironment() []string {
	var environment []string
	for variable, field := range c.mapVariablesToFields() {
		environment = append(environment, variable+"="+*field)
	}
	for store, url := range c.StoreURLs {
		environment = append(environment, formatStoreVariable(store)+"="+url)
	}
	slices.Sort(environment)
	return environment
}

// ReadEnvironment returns the configuration in the environment of this process.
func ReadEnvironment() Config {
	config := Config{StoreURLs: map[string]string{}}
	for variable, field := range config.mapVariablesToFields() {
		*field = os.Getenv(variable)
	}
	for _, service := range ListServices() {
		for _, store := range service.Stores {
			if url := os.Getenv(formatStoreVariable(store)); url != "" {
				config.StoreURLs[store] = url
			}
		}
	}
	return config
}
