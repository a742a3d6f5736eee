package handoffbench

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/bench/internal/peer"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

const (
	applicationName = "shop"
	memberCount     = 3
	// leaderNumber is the member that leads each cluster throughout.
	leaderNumber = 1
)

// The ports. Each member has its own address.
const (
	postgresPort = 21000 + iota
	restPort
	etcdClientPort
	etcdPeerPort
	// linkPort leads to the leader's PostgreSQL through the link emulator.
	linkPort
	poolerPort
)

// patroniSystem is a Patroni cluster at each site, one of them a standby cluster, behind PgBouncer at north.
type patroniSystem struct {
	peer.ProcessSet
	options      options
	binDirectory string
	password     string
	loopback     toolchain.LoopbackRange
	owner        domain.Site
	pooler       *pooler
	stopLink     func() error
}

func startPatroni(ctx context.Context, o options, directory string) (system, error) {
	binDirectory, err := toolchain.FindPostgres()
	if err != nil {
		return nil, err
	}
	account, err := toolchain.SelectAccount(directory+"/.", binDirectory+"/postgres")
	if err != nil {
		return nil, err
	}
	// Go has raised its own limit, and passes it on only after Setrlimit. PgBouncer needs a file for each client.
	var fileLimit syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &fileLimit)); err != nil {
		return nil, err
	}
	s := &patroniSystem{
		ProcessSet: peer.ProcessSet{Directory: directory, Account: account}, options: o, binDirectory: binDirectory, password: rand.Text(), owner: lab.North,
	}
	if err := s.startLink(); err != nil {
		return nil, err
	}
	if err := s.startClusters(ctx); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// getAddress returns an address of a member of site. Number 0 is the host of the site's etcd and link endpoint.
func (s *patroniSystem) getAddress(site domain.Site, number, port int) string {
	return s.loopback.GetAddress(map[domain.Site]int{lab.North: 10, lab.Ridge: 110}[site]+number, port)
}

func formatMemberName(site domain.Site, number int) string { return fmt.Sprintf("%s%d", site, number) }

func formatURL(user, password, address, database string) string {
	return fmt.Sprintf("postgres://%s:%s@%s/%s?sslmode=disable", user, password, address, database)
}

func (s *patroniSystem) startLink() error {
	loopback, claim, err := toolchain.ClaimLoopbackRange()
	if err != nil {
		return err
	}
	s.loopback = loopback
	config := linkemulator.Config{Sites: [2]domain.Site{lab.North, lab.Ridge}, RTT: lab.DefaultRTT, Bandwidth: lab.DefaultBandwidth}
	for _, site := range config.Sites {
		config.Routes = append(config.Routes, linkemulator.Route{
			Name: string(site), Path: linkemulator.PathPrimary, ClientSite: getOtherSite(site),
			ListenAddress: s.getAddress(site, 0, linkPort), ServerAddress: s.getAddress(site, leaderNumber, postgresPort),
		})
	}
	// The link outlives an interrupt, because a primary's shutdown waits for its standbys.
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() {
		err = linkemulator.Serve(ctx, claim, identitytest.NewNode(identity.RoleControl, "link", lab.North), config)
	})
	s.stopLink = func() error {
		cancel()
		server.Wait()
		return err
	}
	return nil
}

func (s *patroniSystem) startClusters(ctx context.Context) error {
	if err := errors.Join(os.Mkdir(s.GetPath("archive"), 0o700),
		syscall.Mkfifo(s.GetPath(approvalFile), 0o600), s.Account.GrantOwnership(s.Directory)); err != nil {
		return err
	}
	for _, site := range []domain.Site{lab.North, lab.Ridge} {
		name, clientURL, peerURL := string(site)+"-etcd", "http://"+s.getAddress(site, 0, etcdClientPort), "http://"+s.getAddress(site, 0, etcdPeerPort)
		if err := s.StartProcess(name, "etcd", "--name", name, "--data-dir", s.GetPath(name),
			"--enable-v2", "--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", name+"="+peerURL); err != nil {
			return err
		}
		if err := waitUntil(ctx, slowPollInterval, func(ctx context.Context) error { return sendRequest(ctx, http.MethodGet, clientURL+"/health", "") }); err != nil {
			return err
		}
		for number := 1; number <= memberCount; number++ {
			if err := s.startMember(ctx, site, number); err != nil {
				return err
			}
		}
	}
	waitForFollower := s.waitUntilHealthy
	if s.options.systemName == logicalSystemName {
		waitForFollower = func(ctx context.Context) error { return s.createDatabase(ctx, lab.Ridge) }
	}
	if err := errors.Join(waitForFollower(ctx), s.createDatabase(ctx, s.owner)); err != nil {
		return err
	}
	clientCount := s.options.workload.connectionCount
	s.pooler = &pooler{ProcessSet: &s.ProcessSet, address: s.getAddress(lab.North, 0,
		poolerPort), password: s.password, clientCount: clientCount, poolSize: min(clientCount, maxPoolSize)}
	return s.pooler.start(ctx, map[domain.Site]string{
		lab.North: s.getAddress(lab.North, leaderNumber, postgresPort), lab.Ridge: s.getAddress(lab.Ridge, 0, linkPort),
	})
}

type object = map[string]any

// buildStandbyConfig returns the standby_cluster section that makes site follow the other site.
func (s *patroniSystem) buildStandbyConfig(site domain.Site) object {
	host, _, _ := net.SplitHostPort(s.getAddress(getOtherSite(site), 0, linkPort))
	return object{"host": host, "port": linkPort}
}

// startMember waits for the leader only, so that no other member takes the leader lock.
func (s *patroniSystem) startMember(ctx context.Context, site domain.Site, number int) error {
	name, address, restAddress := formatMemberName(site, number), s.getAddress(site, number, postgresPort), s.getAddress(site, number, restPort)
	settings := buildServerSettings(s.options, s.GetPath("archive"))
	// siteshift's agents set these too.
	settings["wal_retrieve_retry_interval"], settings["wal_receiver_status_interval"], settings["unix_socket_directories"] = "5ms", "1s", ""
	// Without pg_rewind, a server that has diverged fails the run.
	cluster := object{
		"loop_wait": 1, "synchronous_mode": true, "synchronous_mode_strict": true, "postgresql": object{"use_pg_rewind": false, "parameters": settings},
	}
	if s.options.systemName == logicalSystemName {
		settings["wal_level"], cluster["ignore_slots"] = "logical", []object{{"type": "logical"}}
	} else if site != s.owner {
		cluster["standby_cluster"] = s.buildStandbyConfig(site)
	}
	server := object{
		"listen": address, "connect_address": address, "data_dir": s.GetPath(name), "bin_dir": s.binDirectory, "pgpass": s.GetPath(name + ".pgpass"),
		"authentication": object{"superuser": object{
			"username": toolchain.PostgresSuperuser, "password": s.password,
		}, "replication": object{"username": "replicator", "password": s.password}},
		"pg_hba":     []string{"host all all 127.0.0.0/8 scram-sha-256", "host replication all 127.0.0.0/8 scram-sha-256"},
		"basebackup": object{"checkpoint": "fast"},
	}
	if s.options.usesPrePromote {
		server["pre_promote"] = fmt.Sprintf(`sh -c 'read -r line < "$0"' '%s'`, s.GetPath(approvalFile))
	}
	// JSON is YAML.
	content, err := json.Marshal(object{
		"scope": site, "name": name, "restapi": object{
			"listen": restAddress, "connect_address": restAddress,
		}, "etcd": object{"host": s.getAddress(site, 0, etcdClientPort)},
		"bootstrap":  object{"dcs": cluster, "initdb": []any{"data-checksums", object{"encoding": "UTF8"}, object{"locale": "C"}}},
		"postgresql": server, "watchdog": object{"mode": "off"},
	})
	if err := errors.Join(err, s.WriteFile(name+".yaml", string(content))); err != nil {
		return err
	}
	if err := s.StartProcess(name, "patroni", s.GetPath(name+".yaml")); err != nil || number != leaderNumber {
		return err
	}
	return waitUntil(ctx, slowPollInterval, func(ctx context.Context) error { return s.checkRole(ctx, site, number) })
}

func (s *patroniSystem) createDatabase(ctx context.Context, site domain.Site) error {
	primary, err := s.connectToMember(ctx, site, leaderNumber)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	// The password is base32 text.
	_, roleError := primary.Exec(ctx, fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD '%s'", applicationName, s.password))
	_, databaseError := primary.Exec(ctx, fmt.Sprintf("CREATE DATABASE %[1]s OWNER %[1]s", applicationName))
	return cmp.Or(roleError, databaseError)
}

// connectToMember bypasses the link, as all control calls do.
func (s *patroniSystem) connectToMember(ctx context.Context, site domain.Site, number int) (*pgx.Conn, error) {
	return pgx.Connect(ctx, formatURL(toolchain.PostgresSuperuser, s.password, s.getAddress(site, number, postgresPort), "postgres"))
}

// checkRole returns nil if Patroni reports the role that the member should have.
func (s *patroniSystem) checkRole(ctx context.Context, site domain.Site, number int) error {
	role := "replica"
	if number == leaderNumber {
		role = map[bool]string{true: "primary", false: "standby-leader"}[site == s.owner || s.options.systemName == logicalSystemName]
	}
	return sendRequest(ctx, http.MethodGet, fmt.Sprintf("http://%s/%s", s.getAddress(site, number, restPort), role), "")
}

func sendRequest(ctx context.Context, method, url, body string) error {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return nil
}

// listURLs selects unnamed statements, because PgBouncer before 1.21 cannot pool named ones. Each write still takes one round trip.
func (s *patroniSystem) listURLs() [][]string {
	return [][]string{{formatURL(applicationName, s.password, s.pooler.address, applicationName) + "&default_query_exec_mode=cache_describe"}}
}

func (s *patroniSystem) getDestination(context.Context) (domain.Site, error) {
	return getOtherSite(s.owner), nil
}

// countFailovers returns the number of sites whose first member no longer leads.
func (s *patroniSystem) countFailovers(ctx context.Context, _ time.Time) (count int, err error) {
	for _, site := range sites {
		if s.checkRole(ctx, site, leaderNumber) != nil {
			count++
		}
	}
	return count, ctx.Err()
}

// waitUntilHealthy also requires that the synchronous standby is at the owner's site, and that every member replays new WAL.
func (s *patroniSystem) waitUntilHealthy(ctx context.Context) error {
	var position string
	if err := waitUntil(ctx, slowPollInterval, func(ctx context.Context) error {
		const query = `SELECT pg_current_wal_flush_lsn()::text FROM pg_stat_replication
			WHERE sync_state = 'sync' AND starts_with(application_name, $1) AND current_setting('synchronous_standby_names') <> '*'`
		return s.queryMember(ctx, s.owner, leaderNumber, query, string(s.owner), &position)
	}); err != nil {
		return fmt.Errorf("site %s has no synchronous standby: %w", s.owner, err)
	}
	for _, site := range []domain.Site{s.owner, getOtherSite(s.owner)} {
		for number := 1; number <= memberCount; number++ {
			if err := waitUntil(ctx, slowPollInterval, func(ctx context.Context) error {
				if err := s.checkRole(ctx, site, number); err != nil || site == s.owner && number == leaderNumber {
					return err
				}
				return s.queryMember(ctx, site, number,
					`SELECT status FROM pg_stat_wal_receiver WHERE status = 'streaming' AND pg_last_wal_replay_lsn() >= $1::text::pg_lsn`, position, nil)
			}); err != nil {
				return fmt.Errorf("%s does not stream and replay position %s: %w", formatMemberName(site, number), position, err)
			}
		}
	}
	return nil
}

// queryMember fails if query returns no row.
func (s *patroniSystem) queryMember(ctx context.Context, site domain.Site, number int, query, argument string, result any) error {
	connection, err := s.connectToMember(ctx, site, number)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return connection.QueryRow(ctx, query, argument).Scan(result)
}

func (s *patroniSystem) close() error { return errors.Join(s.StopProcesses(), s.stopLink()) }
