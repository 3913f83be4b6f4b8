# docs/deploy.md explains the choices made here.

# The output of `verdict init`, and later of `verdict node map`: --set-file clusterFile=cluster.yaml.
# It says which pods there are. There is no other count of replicas.
clusterFile: ""

# With true the chart never founds the cluster, even if its record of the founding has been deleted, as with the whole namespace.
# It is off since the first install has to found the cluster. Turn it on after that (journal/founding.md).
founded: false

image:
  repository: verdict
  tag: "" # the chart's appVersion
  pullSecrets: []

# Identities and their rights, as in access.yaml. Each gets a Secret RELEASE-client-NAME with its certificate.
#   billing: {propose: [payment/], rate: 500}
#   viewer: {observe: true}
clients: {}
revoked: [] # serial numbers of certificates

proxy:
  # Each of these clients gets a ConfigMap RELEASE-proxy-NAME, with a patch that adds the sidecar to a caller's pods.
  # It gives a caller in any language the Go client's retries, and hides a failing node; docs/performance.md has the figures. It is
  # off since it is one more process in each pod. Name the clients whose language has no package (journal/client-packages.md).
  clients: []

tls:
  # With false, make the Secrets yourself, each with tls.crt, tls.key and ca.crt.
  certManager: true
  # By default the chart makes an authority for this cluster alone. Another must fill in ca.crt,
  # and whoever may ask it for a certificate can be any node or client.
  # Name one only if your rules require a common authority. There is no gain to measure (journal/who-may-decide.md).
  issuerRef: {}

data:
  size: 100Gi
  storageClass: ""

# The lasting counter, which names the data volume that a node last voted on. Keep it out of backups.
state:
  storageClass: "" # that of the data

# The rollback counter, which shows that a node's data is not an old copy. Choose before installing.
rollbackCounter:
  # false: it is in the pod's memory. Every new pod catches up before it votes, whatever was done to its volume.
  # true: it has a volume, and a new pod votes at once. RESTORING ALL ITS VOLUMES BLOCK FOR BLOCK CAN THEN DECIDE A SLOT TWICE.
  # It is off since backup tools restore a namespace's claims together, and it costs a second fsync with each flush. Turn it
  # on only if no such tool can reach that volume. The catch-up that it spares was not timed (journal/releasing.md).
  ownVolume: false
  storageClass: ""

# No zone gets more pods than an even share of this many zones. 0 turns that off, for a trial.
zones: 3
onePodPerMachine: true

# A node divides its limit among requests, connections and its store's filters. Without one it would count on the whole machine.
resources:
  requests: {cpu: 2, memory: 2Gi}
  limits: {memory: 2Gi}
# For the jobs and the administrator's pod. Give them limits too if a quota asks for those.
adminResources:
  requests: {cpu: 10m, memory: 32Mi}
# A pod with the administrator's key, for `kubectl exec`. It is off since whoever may exec into it owns the cluster.
# Turn it on while you have commands to run (journal/a-pod-holds-one-key.md).
adminPod: false
extraArgs: [] # for verdict serve
podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
