"""
An identity's certificate leaks, and the operator revokes the identity as security.md says: "delete it from access.yaml". The service is
then given a new credential with 'verdict certs --client' under its name, which it must keep for its wins (and which an import
demands: "make the identity first"). The revoked certificate decides slots again. Neither the command nor the page warns of it.

Cause: a certificate is bound only to the name; Authority.grant (internal/cluster/access/authority.go) adds a missing
identity without revoking the client-NAME.pem that it then overwrites, which also destroys the directory's only record of that serial number.

CONTROL=1 gives the new credential another name.
"""
import os, shutil
from toolslib import CONTROL, Site, main, need, say, show, wait_for
import yaml

def scene():
    with Site(9100, names="abc", tls=True) as c:
        c.up(); shutil.copy(c.path("certs/client-billing.pem"), c.path("certs/client-leaked.pem"))
        policy = yaml.safe_load(open(c.path("certs/access.yaml"))); del policy["identities"]["billing"]
        with open(c.path("new.yaml"), "w") as f: yaml.safe_dump(policy, f)
        os.rename(c.path("new.yaml"), c.path("certs/access.yaml"))
        need(wait_for(lambda: c.get("a", "x", who="leaked")[0] in (401, 403), 10), "the revocation")
        name = "billing2" if CONTROL else "billing"
        say(show(c.must("certs", "--client", name, "--propose", "", bare=True)))
        need(wait_for(lambda: c.get("a", "x", who=name)[0] == 404, 10), "the new credential")
        got = c.put("a", "x", b"old", who="leaked"); say("the revoked certificate gets", got)
        return int(got[0] == 201)

main(scene)
