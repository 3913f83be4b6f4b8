# `?dry_run=true` removed a node

**Found by** a model-run test of the front door.

**How it showed.** `POST /v1/members?dry_run=true` carried the change out, since that field belongs in the body.

**Cause.** Each handler decided for itself whether to look at the query. Those for members, drains, `lost`, `vouch` and permits did not. Some also ignored a body, text after
the JSON, or the first of two fields with one name.

**Fix.** The table of routes says what each administrator's route takes, and `server/command.go` refuses anything else.

**Test.** `TestNoCommandIgnoresAnArgument`.

**Cost.** A script that sends such an argument now gets `400`.
