# The checker must find each planted bug in the rung that internal/lab/plant/bugs/README.md records.
#: lane computing
#: least 8
#: packages ./internal/lab/plant ./cmd/plant/checker
#: files internal/lab/plant/bugs/README.md
# Many bugs are built and searched for at once. With a thread for every core, each would
# spend a fifth of its time on threads that wait for the others. GOGC is for the compiler.
GOMAXPROCS=4 GOGC=400 go test ./internal/lab/plant -tags long -timeout 50m -parallel 8 -v -run TestEveryBugIsFoundInItsRung
