# The race detector, on all but the packages that would starve the others' clusters.
# Each package runs its own tests side by side, so it is given two cores.
#: lane clusters
#: cores 8
#: needs gcc
go list ./... | grep -v -E -f .ci/computing | xargs .ci/race -p $((($(nproc) + 1) / 2))
