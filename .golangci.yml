version: "2"

run:
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - funlen
    - gocognit
    - gocritic
    - intrange
    - misspell
    - modernize
    - nolintlint
    - predeclared
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    errcheck:
      exclude-functions: ["(*quorate/client.Lock).Unlock"]
    funlen:
      lines: 90
      statements: 60
    gocognit:
      min-complexity: 35
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{ allowTypesBefore: "*testing.T,testing.TB" }]
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: file-length-limit
          arguments: [{ max: 600 }]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(time\.(Now|Since|Until)|(unix|syscall)\.(Gettimeofday|Time|ClockGettime|CLOCK_REALTIME\w*))$
          msg: wall time decides nothing; use internal/platform/clock
        - pattern: ^(time\.(Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|rand\.(Int|IntN|Int64|Int64N|Uint32|Uint64|Uint64N|Float64|N|Perm|Shuffle))$
          msg: deterministic packages take time and randomness as inputs
    depguard:
      rules:
        deterministic:
          files:
            - "**/internal/raft/**"
            - "**/internal/state/fsm/**"
            - "**/internal/state/command/**"
            - "**/internal/state/coord/**"
            - "**/internal/state/mvcc/**"
            - "**/internal/state/lease/**"
            - "**/internal/state/auth/**"
            - "!$test"
          deny:
            - { pkg: os, desc: deterministic packages do no I/O }
            - { pkg: net, desc: deterministic packages do no I/O }
            - { pkg: syscall, desc: deterministic packages do no I/O }
            - { pkg: quorate/internal/storage/vfs, desc: deterministic packages do no I/O }
            - { pkg: quorate/internal/platform/clock, desc: deterministic packages take time as an input }
            - { pkg: quorate/internal/replica, desc: imports point from replica to fsm to mvcc }
            - { pkg: quorate/internal/service/api, desc: imports point from api to replica to fsm }
        own-consensus:
          files: ["**/internal/**", "**/cmd/**"]
          deny:
            - { pkg: go.etcd.io/raft, desc: Quorate has its own Raft core }
            - { pkg: go.etcd.io/etcd/server/v3/storage, desc: Quorate links no etcd server logic }
            - { pkg: go.etcd.io/etcd/server/v3/embed, desc: Quorate links no etcd server logic }
  exclusions:
    presets:
      - std-error-handling
    rules:
      # Tests, the load generator and the command line are not part of a replica's decisions.
      - path: (_test\.go$|^test/|^tools/|^cmd/|^internal/(platform/clock|cli|supervisor|bench|testutil)/)
        linters: [forbidigo]
      - path-except: ^internal/(raft|state)/
        linters: [forbidigo]
        text: deterministic packages
      - path: _test\.go$
        linters: [funlen, gocognit, unparam]
    paths:
      - journal/experiments

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [quorate]
