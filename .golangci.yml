# Run with scripts/lint. Each linter here finds mistakes, or holds a rule of CONTRIBUTING.md.
version: "2"

run:
  allow-parallel-runners: true

linters:
  default: none
  enable:
    - asasalint # a []any passed where ...any was meant
    - bidichk # invisible characters that reorder source text
    - bodyclose # an HTTP response that is never closed
    - copyloopvar # copies of loop variables, which Go no longer needs
    - errcheck # an error that is dropped without saying so
    - gocheckcompilerdirectives # a misspelt //go: line, which would be ignored
    - govet
    - ineffassign # a value that is never read
    - makezero # appending to a slice that was made with a length
    - nilnesserr # returning an error that is known to be nil
    - reassign # assigning to another package's variable
    - sloglint # log calls whose keys and values do not pair up
    - staticcheck
    - unconvert # a conversion that does nothing
    - unused
  settings:
    staticcheck:
      checks: [all, -QF*] # the QF checks are matters of taste
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
    rules:
      - path: _test\.go
        linters: [errcheck, bodyclose]
      - source: ^\s*<- # waiting for a goroutine to end
        linters: [errcheck]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
