version: "2"
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, forbidigo, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    forbidigo:
      forbid:
        - {pattern: '^domain\.Kind[A-Z][a-z]+(SQL)?$', msg: read a field of the kind's descriptor}
    depguard:
      rules:
        engines:
          list-mode: lax
          files:
            - "**/internal/agent/**"
            - "!$test"
            - "!**/agent/{mysql,postgres,redis}/**"
            - "!**/agent/{mysql,postgres,redis}*.go"
            # The features that only PostgreSQL has.
            - "!**/agent/{directaccess,patroni,patronicontrol,readonly,verify}.go"
          deny:
            - {pkg: "siteshift.example/siteshift/internal/agent/mysql", desc: only a kind's binding imports its engine}
            - {pkg: "siteshift.example/siteshift/internal/agent/postgres", desc: only a kind's binding imports its engine}
            - {pkg: "siteshift.example/siteshift/internal/agent/redis", desc: only a kind's binding imports its engine}
        product:
          list-mode: lax
          files: ["**/internal/**", "!**/internal/lab/**", "!**/internal/cli/**", "!**/instancetest/**", "!**/bench/**", "!**/test/**", "!$test"]
          deny:
            - {pkg: "siteshift.example/siteshift/internal/lab", desc: only the command line imports the lab}
        pure-cores:
          list-mode: lax
          files: ["**/api/*.go", "**/internal/planner/*.go", "**/internal/agent/{health,liveness,supervision}/**", "**/internal/agent/postgres/repair/**", "**/internal/ownership/**", "**/internal/rollout/**", "**/internal/domain/**", "!$test"]
          deny:
            - {pkg: "os", desc: messages and pure cores perform no I/O}
            - {pkg: "net", desc: messages and pure cores perform no I/O}
            - {pkg: "syscall", desc: messages and pure cores perform no I/O}
            - {pkg: "log/slog", desc: messages and pure cores perform no I/O}
            - {pkg: "siteshift.example/siteshift/internal/transport", desc: messages and pure cores perform no I/O}
            - {pkg: "siteshift.example/siteshift/internal/platform", desc: messages and pure cores perform no I/O}
            - {pkg: "siteshift.example/siteshift/internal/monitoring", desc: messages and pure cores perform no I/O}
        shared-layers:
          list-mode: lax
          files: ["**/api/*.go", "**/internal/ownership/**", "**/internal/rollout/**", "**/internal/planner/**", "**/internal/domain/**", "**/internal/protocol/**", "**/internal/transport/**", "**/internal/identity/**", "**/internal/inventory/**", "**/internal/monitoring/**", "**/internal/platform/**", "!$test"]
          deny:
            - {pkg: "siteshift.example/siteshift/internal/agent", desc: a shared layer imports no role}
            - {pkg: "siteshift.example/siteshift/internal/control", desc: a shared layer imports no role}
            - {pkg: "siteshift.example/siteshift/internal/proxy", desc: a shared layer imports no role}
            - {pkg: "siteshift.example/siteshift/internal/cli", desc: a shared layer imports no role}
        agent:
          list-mode: lax
          files: ["**/internal/agent/**", "!$test"]
          deny:
            - {pkg: "siteshift.example/siteshift/internal/control", desc: a role imports no other role}
            - {pkg: "siteshift.example/siteshift/internal/proxy", desc: a role imports no other role}
            - {pkg: "siteshift.example/siteshift/internal/cli", desc: a role imports no other role}
        control:
          list-mode: lax
          files: ["**/internal/control/**", "!$test"]
          deny:
            - {pkg: "siteshift.example/siteshift/internal/agent", desc: a role imports no other role}
            - {pkg: "siteshift.example/siteshift/internal/proxy", desc: a role imports no other role}
            - {pkg: "siteshift.example/siteshift/internal/cli", desc: a role imports no other role}
        proxy:
          list-mode: lax
          files: ["**/internal/proxy/**", "!$test"]
          allow: [siteshift.example/siteshift/internal/control/client]
          deny:
            - {pkg: "siteshift.example/siteshift/internal/agent", desc: a role imports no other role}
            - {pkg: "siteshift.example/siteshift/internal/control", desc: a role imports no other role}
            - {pkg: "siteshift.example/siteshift/internal/cli", desc: a role imports no other role}
  exclusions:
    presets: [std-error-handling]
    rules:
      - {linters: [forbidigo], path: '_test\.go$|^(bench|test|internal/lab|internal/agent/(mysql|postgres|redis))/|^internal/(agent/engines|proxy/kinds)\.go$'}
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [siteshift.example/siteshift]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
