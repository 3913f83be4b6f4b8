# The race detector, on all but the packages that would starve the others' clusters.
#: lane clusters
#: cores 8
#: needs gcc
go list ./... | grep -v -E -f .ci/computing | xargs .ci/race
