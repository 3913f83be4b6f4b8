# The heavy tests of the packages that start clusters.
#: lane clusters
#: cores 8
#: needs chromium prometheus rsync
.ci/heavy clusters -timeout 15m
