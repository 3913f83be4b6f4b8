# The race detector, on all but the packages that would starve the others' clusters.
.ci/race $(go list ./... | grep -v -E -f .ci/computing)
