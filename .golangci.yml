version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nilerr
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      # Imports point one way: base < settlement, netting < replication < migration < server < operator < lab.
      # replication/machine is the contract that settlement implements. Tests may import any layer.
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - {pkg: github.com/cervane/cervane/internal/settlement, desc: a higher layer}
            - {pkg: github.com/cervane/cervane/internal/netting, desc: a higher layer}
            - {pkg: github.com/cervane/cervane/internal/replication, desc: a higher layer}
            - {pkg: github.com/cervane/cervane/internal/api, desc: a higher layer}
            - {pkg: github.com/cervane/cervane/client, desc: a higher layer}
        without-io:
          files: ["**/internal/settlement/**", "**/internal/netting/**", "**/internal/replication/machine/**", "!$test"]
          deny:
            - {pkg: os, desc: performs I/O}
            - {pkg: net, desc: performs I/O}
            - {pkg: syscall, desc: performs I/O}
            - {pkg: io/fs, desc: performs I/O}
            - {pkg: io/ioutil, desc: performs I/O}
            - {pkg: path/filepath, desc: performs I/O}
            - {pkg: encoding/csv, desc: performs I/O}
            - {pkg: log, desc: performs I/O}
            - {pkg: runtime/debug, desc: performs I/O}
            - {pkg: google.golang.org/grpc, desc: performs I/O}
            - {pkg: github.com/cervane/cervane/client, desc: performs I/O}
            - {pkg: github.com/cervane/cervane/internal/base/atomicfile, desc: performs I/O}
            - {pkg: github.com/cervane/cervane/internal/base/heap, desc: performs I/O}
            - {pkg: github.com/cervane/cervane/internal/replication/replica, desc: performs I/O}
            - {pkg: github.com/cervane/cervane/internal/replication/storage, desc: performs I/O}
        below-migration:
          files: ["**/internal/base/**", "**/internal/settlement/**", "**/internal/netting/**", "**/internal/replication/**", "**/internal/api/**", "**/client/**", "!$test"]
          deny:
            - {pkg: github.com/cervane/cervane/internal/migration, desc: a higher layer}
        below-server:
          files: ["**/internal/base/**", "**/internal/settlement/**", "**/internal/netting/**", "**/internal/replication/**", "**/internal/migration/**", "**/internal/api/**", "**/client/**", "**/proto/**", "!$test"]
          deny:
            - {pkg: github.com/cervane/cervane/internal/server, desc: a higher layer}
        below-operator:
          files: ["**/internal/base/**", "**/internal/settlement/**", "**/internal/netting/**", "**/internal/replication/**", "**/internal/migration/**", "**/internal/api/**", "**/internal/server/**", "**/client/**", "**/proto/**", "!$test"]
          deny:
            - {pkg: github.com/cervane/cervane/internal/operator, desc: a higher layer}
        below-lab:
          files: ["**/internal/**", "**/client/**", "**/proto/**", "!**/internal/lab/**", "!**/clustertest/**", "!$test"]
          deny:
            - {pkg: github.com/cervane/cervane/internal/lab, desc: a higher layer}
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
run:
  allow-parallel-runners: true
