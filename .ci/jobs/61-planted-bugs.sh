# The checker must find each planted bug in the rung that docs/planted-bugs.md records.
#: lane computing
#: least 8
#: packages ./internal/lab/plant ./cmd/plant/checker
#: files docs/planted-bugs.md
# Many bugs are built and searched for at once. With a thread for every core, each would
# spend a fifth of its time on threads that wait for the others. GOGC is for the compiler.
GOMAXPROCS=4 GOGC=400 go test ./internal/lab/plant -tags long -timeout 50m -parallel 8 -v -run TestEveryBugIsFoundInItsRung
