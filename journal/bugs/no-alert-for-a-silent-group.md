# The critical alert ended when a group's last replica died

**Found by** a model-run test of the operator's tools.

**How it showed.** With three of a group's five nodes down, `VerdictGroupsStopped` fired. With all five down it was resolved, and `min(verdict_spare_voters)` was 2.

**Cause.** A node reports only its own groups, and no rule looked for a group that nobody reports.

**Fix.** Nodes name their groups in `verdict_group_voters`, and count the cluster's in `verdict_groups`. A rule records a `verdict_spare_voters` of -1 while a group is unreported, or all are. The nodes cannot do that: they watch only their neighbours, and none may be left.

**Test.** The first two cases of `deploy/testdata/alerts_test.yaml`.

**Cost.** One more series for each replica.
