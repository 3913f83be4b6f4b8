# The known issues about deadlines. Each test takes twelve cores.
#: lane deadlines
#: least 12
go test ./test/deadlines -tags known -timeout 15m -v
