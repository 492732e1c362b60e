# docs/operations/kubernetes.md has the steps, and docs/operations/sizing.md the sizes for a number of keys.

image:
  # Built from deploy/container/Containerfile.
  repository: quarry-meta
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

clusterDomain: cluster.local

# The id that 'quarry-meta bootstrap' or 'quarry-meta seeds' prints after "history=". Listeners and
# billing then follow no other history. Every 'helm upgrade' needs it.
history: ""

# The node label that names a zone. Voters and listeners are spread evenly over the zones.
# Set it to "" if your nodes have no such label.
zoneLabel: topology.kubernetes.io/zone

voters:
  # As many as 'quarry-meta init' was given. Changing this adds or removes pods, and not voters:
  # follow "Add or remove a voter" in the manual.
  count: 5
  storage: {size: 300Gi, className: ""}
  # A second, tiny volume, by which a voter notices a data volume that has been emptied or restored
  # from a snapshot. Leave it out of your backups.
  watermarkStorage: {size: 1Gi, className: ""}
  resources:
    requests: {cpu: 8, memory: 16Gi}
    limits: {cpu: 8, memory: 16Gi}
  javaOptions: ""
  nodeSelector: {}
  tolerations: []

listeners:
  count: 3
  autoscaling:
    # Scales between count and maxCount. It is off by default, because a new listener must copy the
    # whole namespace before it serves. Turn it on if your load changes over hours, and not seconds.
    enabled: false
    maxCount: 20
    cpuPercent: 50
  maxUnavailable: 10%
  # Use a local SSD.
  storage: {size: 300Gi, className: ""}
  # Whole cores, with requests equal to limits, let Kubernetes give a listener cores of its own.
  resources:
    requests: {cpu: 2, memory: 16Gi}
    limits: {cpu: 2, memory: 16Gi}
  # More options for 'quarry-meta listener'.
  args: []
  javaOptions: ""
  nodeSelector: {}
  tolerations: []

# One pod runs the archiver and Ledgerview, which reads the archive.
billing:
  enabled: true
  nodeSelector: {}
  tolerations: []
  archiveBucket:
    # s3://BUCKET/PREFIX keeps the archive there, so that it outlasts the archiver's volume.
    url: ""
    # The name of a Secret with AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and, for a server
    # other than Amazon's, AWS_ENDPOINT_URL. It is required with a url.
    secret: ""
  archiver:
    # Holds the archive or, with a bucket, only the base that is being made.
    storage: {size: 500Gi, className: ""}
    resources:
      requests: {cpu: 1, memory: 2Gi}
      limits: {memory: 2Gi}
    # More options for 'quarry-meta archive'.
    args: []
    javaOptions: ""
  ledgerview:
    # The name of a Secret whose key 'url' is a PostgreSQL JDBC URL. Default: SQLite, on this volume.
    databaseSecret: ""
    storage: {size: 50Gi, className: ""}
    resources:
      requests: {cpu: 2, memory: 2Gi}
      limits: {memory: 2Gi}
    # More options for 'quarry-meta ledgerview run'.
    args: []
    javaOptions: ""
