package subscriptions

import (
	"context"
	"errors"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// relayMarker begins the parameters that the relay has appended. The next hostaddr overrides it.
const relayMarker = "hostaddr=siteshift"

// validSuffixPattern matches only what addRelay appends.
const validSuffixPattern = `[ ?&]` + relayMarker + `[ &]hostaddr=127\.255\.[0-9.]+((,|%2C)127\.255\.[0-9.]+)*([ &]port=[0-9,%C]+)?([ &]sslmode=disable)?$`

var relayPattern = regexp.MustCompile(`[ ?&]` + relayMarker + `[ &].*$`)

// endpoint is one host of a connection string, or the directory of a Unix socket.
type endpoint struct {
	host string
	port uint16
}

func (e endpoint) dialServer(ctx context.Context) (net.Conn, error) {
	network, address := pgconn.NetworkAddress(e.host, e.port)
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
}

// appendParameters overrides parameters, each of the form name=value, in either format of connection string.
func appendParameters(connectionString string, parameters ...string) string {
	isURI := strings.HasPrefix(connectionString, "postgres://") || strings.HasPrefix(connectionString, "postgresql://")
	for _, parameter := range parameters {
		switch name, value, _ := strings.Cut(parameter, "="); {
		case isURI && strings.Contains(connectionString, "?"):
			connectionString += "&" + name + "=" + url.QueryEscape(value)
		case isURI:
			connectionString += "?" + name + "=" + url.QueryEscape(value)
		case value == "":
			connectionString += " " + name + "=''"
		default:
			connectionString += " " + parameter
		}
	}
	return connectionString
}

// completeLastValue quotes an empty value at the end of a connection string, which would take the next parameter for its own.
func completeLastValue(connectionString string) string {
	if !strings.HasSuffix(strings.TrimSpace(connectionString), "=") {
		return connectionString
	}
	if _, _, err := parseEndpoints(connectionString); err == nil {
		return connectionString
	}
	return connectionString + "''"
}

// parseEndpoints returns the servers that libpq would try, and the password, which may come from a file.
func parseEndpoints(connectionString string) (endpoints []endpoint, password string, err error) {
	// The worker reads the TLS files, by paths that may be relative to the data directory.
	config, err := pgconn.ParseConfig(appendParameters(connectionString, "probe=on", "sslmode=disable", "sslrootcert=", "sslcert=", "sslkey=", "sslnegotiation=postgres"))
	// A string that ends in an empty value would take the next parameter for that. The parser's error can quote the password.
	if err != nil || config.RuntimeParams["probe"] != "on" {
		return nil, "", errors.New("the agent cannot parse its connection string, or find its service")
	}
	endpoints = []endpoint{{config.Host, config.Port}}
	for _, fallback := range config.Fallbacks {
		endpoints = append(endpoints, endpoint{fallback.Host, fallback.Port})
	}
	for index, address := range strings.Split(config.RuntimeParams["hostaddr"], ",") {
		if index == len(endpoints) {
			endpoints = append(endpoints, endpoints[0])
		}
		if address != "" {
			endpoints[index].host = address
		}
	}
	return endpoints, config.Password, nil
}

func addRelay(connectionString string, routes []route) string {
	var addresses, ports []string
	hasOtherPort, isLocal := false, true
	for _, added := range routes {
		addresses, ports = append(addresses, added.relay.Addr().String()), append(ports, strconv.Itoa(int(added.relay.Port())))
		hasOtherPort = hasOtherPort || added.relay.Port() != added.publisher.port
		isLocal = isLocal && strings.HasPrefix(added.publisher.host, "/")
	}
	parameters := []string{relayMarker, "hostaddr=" + strings.Join(addresses, ",")}
	if hasOtherPort {
		parameters = append(parameters, "port="+strings.Join(ports, ","))
	}
	if isLocal { // libpq ignores sslmode on a Unix socket.
		parameters = append(parameters, "sslmode=disable")
	}
	return appendParameters(connectionString, parameters...)
}

func removeRelay(connectionString string) string {
	return relayPattern.ReplaceAllString(connectionString, "")
}
