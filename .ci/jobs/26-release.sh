# Builds a release for every system, and runs the Helm chart's pods as processes, which takes root.
#: lane clusters
#: cores 8
#: least 8
#: needs modules
go -C deploy/release test -timeout 20m .
