# Like the job "planted-bugs", but each hunt starts at the foot of the ladder, as a plain "verdict check" does.
#: lane computing
#: least 8
#: only-in-all
GOMAXPROCS=8 GOGC=400 go test ./internal/lab/plant -tags long -timeout 70m -parallel 12 -v -run TestAPlainCheckFindsEveryBug
