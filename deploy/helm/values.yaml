# docs/kubernetes.md has the steps.

image:
  # Required: where you have pushed the image of `make dist`.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Required: the StatefulSets, by name. `zone` is the machines' label topology.kubernetes.io/zone.
# If they stand in several regions, give each a `region` too.
#   a: {zone: eu-west-1a, nodes: 1}
#   b: {zone: eu-west-1b, nodes: 1}
#   c: {zone: eu-west-1c, nodes: 1}
sets: {}

storage:
  # Required: a class of local SSDs with ext4 or xfs. A volume that changes machines counts as rebooted.
  className: ""
  size: 100Gi

# `helm install` founds the cluster with a Job. `helm upgrade` never does.
init:
  enabled: true
  # Flags of `tessera init`.
  args: [--ranges=64]

# A node sizes its caches by the limit on memory. Set none on CPU, since throttling delays commits.
resources:
  requests: {cpu: 2, memory: 8Gi}
  limits: {memory: 8Gi}

# Further flags of `tessera serve`.
args: []

# These go into each node's pod as they are, and the first five into the Job's too.
env: []
volumes: []
volumeMounts: []
nodeSelector: {}
tolerations: []
podAnnotations: {}
priorityClassName: ""

clusterDomain: cluster.local
