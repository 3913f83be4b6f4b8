# A client knows its cluster and its identity

**The problem.** Two reproductions on real processes gave wrong answers at `d01b7dfa`.

- A slot was won, and the cluster's addresses passed to another cluster. The same command won the slot again. With TLS it did too, if the
  authority and the access file were reused, since a token named no cluster.
- A proxy's token was replaced by another identity's. Old connections kept the old identity, so a hedged call went out under both, and a slot's only proposal was told that it lost.

## The cluster

| option | what came of it |
|---|---|
| The endpoints elect it, as before | It had been mended [again](bugs/two-clusters-one-client.md) and [again](bugs/left-over-map-chose-the-cluster.md), and kept two known issues. A first call waited up to 250 ms, or failed while half of the list was silent. No election helps once every address has moved. |
| Remember the first cluster in a file | Not built. A new container has no file, and is the usual new client. |
| **The credential or a setting names it** | Chosen. One endpoint that answers is enough, and both known issues are gone. Callers without TLS must set one variable. |

A certificate already had the id in its URI. A token is now `verdict_CLUSTER_IDENTITY_SECRET`, and nodes refuse one that names another cluster, which also protects `curl`.
If the setting and the credential disagree, the client is not made: either could be the stale one.

Three things still take the first cluster that answers, and then keep to it. A client with no endpoints does, since `verdict dev` must work with no settings.
`status`, `inspect`, `node map` and `home list` do, with a warning, since they are how an operator learns what runs at an address. `bench` and `chaos` do, since they use slots of their own.

## The identity

| option | what came of it |
|---|---|
| Each call keeps the identity with which it began | Not built. It needs connections for each identity, and a proxy's caller who retries with the same key makes a new call, which would still lose to the first. |
| **A client keeps one identity for life** | Chosen. A file with another identity's credential is ignored, with a warning. To change identity takes a restart. |

A program may supply tokens through a function, and older tokens name nobody. So the node also says whom it takes the client for, as each stream opens, and the client uses no stream of
another identity. After the change, none of 14,825 single proposals in the reproduction lost.

## Certificates of other authorities

A proxy went on showing a revoked certificate although it read the renewed file for each connection. It resumed its TLS sessions, and a resumed session carries the old certificate.
A client whose certificate can change now resumes none.

To take a certificate's common name as its identity would need no setting. But a firm's authority signs for many services, and any `CN=admin` would be Verdict's administrator. So such a name counts only if
the access file lists it.

For a name with several addresses, racing the TCP connections looked sufficient, as it is between nodes. It is not: a frozen node's kernel still accepts. The client races `GET /livez` instead, which costs one
more connection, and only for such names.
