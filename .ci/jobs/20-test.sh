# What a developer runs. The tests of web pages, alerts and S3 would be skipped without their programs.
#: lane clusters
#: cores 8
#: needs chromium prometheus rsync seaweedfs
export PATH=$PATH:$VERDICT_CI_SCRATCH/seaweedfs/bin VERDICT_NEEDS_S3=1
go test -timeout 15m ./...
