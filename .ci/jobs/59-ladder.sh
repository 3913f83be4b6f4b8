# The whole ladder, of which a plain "verdict check" is a part, must end on the real code, and find nothing. The job "checker" shows that these are all its inputs.
#: lane computing
#: least 8
#: packages ./internal/model/... ./check/...
#: files cmd/verdict/main.go cmd/verdict/check.go cmd/verdict/verify.go cmd/verdict/exit.go cmd/verdict/output.go
go build -o "$VERDICT_CI_SCRATCH/ladder" ./cmd/verdict
GOMAXPROCS=16 "$VERDICT_CI_SCRATCH/ladder" check --whole-ladder --verbose --budget 80m --trace "$(dirname "$VERDICT_CI_NOTES")/ladder.trace"
