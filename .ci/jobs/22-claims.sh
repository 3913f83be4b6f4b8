# The manual's claims, on real processes. Some of them fill a node to its limits, so no other package shares their cores.
# Some would be skipped without their programs.
#: lane clusters
#: cores 8
#: least 8
#: needs strace curl ip
.ci/test-long test/claims
