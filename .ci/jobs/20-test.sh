# What a developer runs. The tests of web pages and alerts would be skipped without their programs.
#: lane clusters
#: cores 8
#: needs chromium prometheus rsync
go test -timeout 15m ./...
